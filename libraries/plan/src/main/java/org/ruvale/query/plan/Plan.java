package org.ruvale.query.plan;

import com.google.common.hash.HashCode;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.ruvale.query.expression.Expression;
import org.ruvale.query.expression.Interval;
import org.ruvale.query.expression.RecordExpression;

/**
 * What the aggregators compute for a query, free of nulls, types and statistics.
 *
 * <p>A <i>record</i> is a live row at one of {@code sites}; padding and other sites' rows pass no
 * filter. A <i>unit</i> is an index record, or, without an index, a person with at least one
 * record. If {@code tabulation} has periods, it is a unit of each of them. Records of equal order
 * key are ordered by slot. An order key, or the value of a {@code MIN} or {@code MAX}, may be a
 * {@code WRAP} only if it equals its operand on the records that pass the filter.
 *
 * <p>Evaluation order: sites share {@code columns}; {@code episodes} merge records; {@code index}
 * selects units; {@code variables} reduce each unit's records; {@code tabulation} sums over units;
 * {@code releases} add noise and apply thresholds.
 *
 * <p>The output is a {@code long[]}: for each group, for each release, 1 and its noisy statistics
 * if it passed, else zeros. Then, for each group, the output of each {@link ModelFit}.
 *
 * @param digest SHA-256 of everything that determines the output and its noise, without the epoch
 * @param sites the required sites, in configuration order
 * @param columns the inputs {@code SharedColumn(i)}; none is constant
 * @param selection null if every circuit runs on all persons
 * @param episodes the inputs {@code StartsEpisode(i)} and {@code EpisodeEnd(i)}
 * @param variables the inputs {@code VariableValue(i)}
 * @param releases the same list applies to each group
 * @param maxPersonCount a population for which no statistic overflows 64 bits; a larger epoch must
 *     be refused
 */
public record Plan(
    HashCode digest,
    List<String> sites,
    List<RecordExpression> columns,
    @Nullable Selection selection,
    List<Episodes> episodes,
    @Nullable Index index,
    List<Variable> variables,
    Tabulation tabulation,
    List<Release> releases,
    long maxPersonCount) {

  /** The number of records of one person that the ranges of counts and sums allow for. */
  public static final int MAX_RECORDS_PER_PERSON = (1 << 20) - 1;

  /** Returns the plan of these components, with its {@link PlanDigest}. */
  public static Plan create(
      String canonicalText,
      List<String> sites,
      List<RecordExpression> columns,
      @Nullable Selection selection,
      List<Episodes> episodes,
      @Nullable Index index,
      List<Variable> variables,
      Tabulation tabulation,
      List<Release> releases,
      long maxPersonCount) {
    Function<HashCode, Plan> withDigest =
        digest ->
            new Plan(
                digest,
                sites,
                columns,
                selection,
                episodes,
                index,
                variables,
                tabulation,
                releases,
                maxPersonCount);
    return withDigest.apply(
        PlanDigest.hashPlan(canonicalText, withDigest.apply(HashCode.fromInt(0))));
  }

  public int getOutputLength() {
    return getReleasesLength()
        + tabulation.getGroupCount()
            * tabulation.fits().stream().mapToInt(ModelFit::getOutputLength).sum();
  }

  /** Returns the length of the output before the fits. */
  public int getReleasesLength() {
    return tabulation.getGroupCount() * getReleaseOffset(releases.size());
  }

  /** Returns the position of a release in the first group's output. */
  public int getReleaseOffset(int releaseIndex) {
    return releases.stream().limit(releaseIndex).mapToInt(x -> 1 + x.statistics().size()).sum();
  }

  /**
   * The persons on whom the rest of the plan runs. It changes the cost, and never the output.
   *
   * @param conditions over {@code SharedColumn} inputs. A person is selected if each holds for one
   *     of their records. No other person has a unit that counts.
   */
  public record Selection(List<Expression> conditions, CapacityNoise capacityNoise) {}

  /**
   * Merges the records that pass {@code filter}. In the order of {@code start}, a record joins the
   * current episode if it starts at most {@code maxGap} after that episode's greatest {@code end}.
   * The first record represents the episode. All expressions are over {@code SharedColumn} inputs.
   *
   * @param end at least {@code start} where {@code filter} is 1
   */
  public record Episodes(Expression filter, Expression start, Expression end, long maxGap) {}

  /**
   * Selects up to {@code limit} units for each person: the first records, or the last one, among
   * those that pass {@code filter}. All expressions are over {@code SharedColumn} and episode
   * inputs.
   *
   * @param orderKey the record order; arbitrary where {@code filter} is 0
   * @param values the inputs {@code IndexValue(i)}: the index record's values. {@code EpisodeEnd}
   *     is one only if {@code filter} implies its {@code StartsEpisode}.
   */
  public record Index(
      Expression filter, Expression orderKey, boolean last, int limit, List<Expression> values) {}

  /** How a variable reduces the records that pass its filter. */
  public enum Aggregate {
    EXISTS,
    COUNT,
    SUM,
    MIN,
    MAX,
    FIRST,
    LAST,
    /**
     * The least difference between the greatest and the least value of {@code spanCount} records.
     */
    MIN_SPAN
  }

  /**
   * One value for each unit. Expressions are over {@code SharedColumn}, episode and {@code
   * IndexValue} inputs, and the {@code VariableValue} inputs of earlier variables. Without a
   * passing record, {@code EXISTS}, {@code COUNT} and {@code SUM} give 0, and the others give any
   * value in {@code range}: a separate {@code EXISTS} variable is their null flag.
   *
   * @param filter includes the window
   * @param excludeIndex whether the unit's own index record is left out
   * @param value constant 1 for {@code EXISTS} and {@code COUNT}
   * @param orderKey constant 0 except for {@code FIRST} and {@code LAST}
   * @param range the range of the result
   * @param spanCount 0 except for {@code MIN_SPAN}, which gives any value with fewer records
   */
  public record Variable(
      Aggregate aggregate,
      Expression filter,
      boolean excludeIndex,
      Expression value,
      Expression orderKey,
      Interval range,
      int spanCount) {}
}
