package org.ruvale.query.measure;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Splitter;
import com.google.common.primitives.Doubles;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The group for which a dry run predicts a release. It has no nulls, no clamped values, no early
 * censoring and no effects, and each person is one unit.
 *
 * @param levelShare of the persons in each level of a covariate but its reference; null for equal
 *     levels
 * @param standardDeviation of a mean's value or a linear outcome, in its own unit
 */
public record Assumptions(
    long personCount,
    @Nullable Long eventCount,
    @Nullable Double levelShare,
    @Nullable Double standardDeviation) {
  /** By default, a number's bounds are three standard deviations from its mean. */
  public static final double DEFAULT_RELATIVE_DEVIATION = 1.0 / 6;

  private static final long MAX_PERSON_COUNT = 1_000_000_000;
  private static final List<String> NAMES =
      List.of("persons", "events", "level_share", "standard_deviation");

  /**
   * Parses text such as {@code persons=10000,events=500}.
   *
   * @throws IllegalArgumentException with a message for the user
   */
  public static Assumptions parseText(String text) {
    var values = new HashMap<String, Double>();
    for (String entry : Splitter.on(',').trimResults().omitEmptyStrings().split(text)) {
      List<String> parts = Splitter.on('=').trimResults().limit(2).splitToList(entry);
      String name = parts.getFirst();
      checkArgument(
          parts.size() == 2 && NAMES.contains(name),
          "assume has '%s'; expected NAME=NUMBER, without thousands separators, for the names %s",
          entry,
          String.join(", ", NAMES));
      Double value = Doubles.tryParse(parts.getLast());
      checkArgument(
          value != null && Double.isFinite(value) && value >= 0,
          "assume has '%s'; expected a number that is not negative",
          entry);
      checkArgument(values.put(name, value) == null, "assume has %s twice", name);
    }
    checkArgument(values.containsKey("persons"), "assume needs persons, as in persons=10000");
    long personCount = readCount(values, "persons", MAX_PERSON_COUNT);
    Double levelShare = values.get("level_share");
    checkArgument(
        levelShare == null || (levelShare > 0 && levelShare < 1),
        "assume: level_share must be between 0 and 1");
    return new Assumptions(
        personCount,
        values.containsKey("events") ? readCount(values, "events", personCount) : null,
        levelShare,
        values.get("standard_deviation"));
  }

  /** Returns 0 if no events are assumed. */
  public long getEventCount() {
    return eventCount == null ? 0 : eventCount;
  }

  /** Returns the share of one level of a term. A share that leaves no reference is not used. */
  public double getLevelShare(RegressionTerm term, int level) {
    long otherCount = term.value().range();
    if (levelShare == null || term.isNumber() || levelShare * otherCount >= 1) {
      return 1.0 / (otherCount + 1);
    }
    return level == 0 ? 1 - levelShare * otherCount : levelShare;
  }

  /** Returns the standard deviation of a mean's value or a linear outcome, over its range. */
  public double getRelativeDeviation(BoundedValue value) {
    return standardDeviation == null
        ? DEFAULT_RELATIVE_DEVIATION
        : Math.min(0.5, standardDeviation / (value.range() * value.getStepSize()));
  }

  private static long readCount(Map<String, Double> values, String name, long max) {
    double value = values.getOrDefault(name, 0.0);
    checkArgument(
        value == Math.rint(value) && value <= max,
        "assume: %s must be an integer from 0 to %s",
        name,
        max);
    return (long) value;
  }
}
