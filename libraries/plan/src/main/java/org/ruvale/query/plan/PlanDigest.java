package org.ruvale.query.plan;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.HashCode;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.ruvale.query.expression.Expression;

/**
 * The SHA-256 digest of a plan's encoding. Control stores it with the debit, and it seeds the noise
 * and the paddings, so the encoding covers every field and no Java name.
 *
 * <p>A record is its fields in the order below. An integer, a Boolean, the tag of a variant and the
 * IEEE 754 bits of a double are 8 little-endian bytes. A list, an optional value and UTF-8 text
 * start with their length. An expression is its own digest. So no encoding is a prefix of another.
 */
public final class PlanDigest {
  /** Raise it once in a release that changes the encoding below, or the digest of an expression. */
  static final int ENCODING_VERSION = 3;

  /**
   * Raise it once in a release in which an equal plan can open other values: after a change of a
   * site's evaluation, of a circuit's meaning, of a sampler, of the paddings or of a fit's steps. A
   * query that was debited before then ends with {@code plan_changed} and opens nothing again.
   */
  static final int ENGINE_VERSION = 1;

  private final Hasher hasher = Hashing.sha256().newHasher();

  private PlanDigest(String domain) {
    putText(domain);
    putIntegers(ENCODING_VERSION, ENGINE_VERSION);
  }

  /** Returns the digest of {@code canonicalText} and all of {@code plan} but its own digest. */
  public static HashCode hashPlan(String canonicalText, Plan plan) {
    var encoder = new PlanDigest("ruvale plan");
    encoder.putText(canonicalText);
    encoder.putPlan(plan);
    return encoder.hasher.hash();
  }

  public static HashCode hashFitPass(FitPass pass) {
    var encoder = new PlanDigest("ruvale fit pass");
    encoder.putFitPass(pass);
    return encoder.hasher.hash();
  }

  private void putPlan(Plan plan) {
    putList(plan.sites(), this::putText);
    putList(
        plan.columns(),
        column -> {
          putExpressions(column.expression());
          putText(column.text());
        });
    putOptional(plan.selection(), this::putSelection);
    putList(
        plan.episodes(),
        episodes -> {
          putExpressions(episodes.filter(), episodes.start(), episodes.end());
          putIntegers(episodes.maxGap());
        });
    putOptional(plan.index(), this::putIndex);
    putList(plan.variables(), this::putVariable);
    putTabulation(plan.tabulation());
    putList(plan.releases(), this::putRelease);
    putIntegers(plan.maxPersonCount());
  }

  private void putSelection(Plan.Selection selection) {
    putList(selection.conditions(), this::putExpressions);
    CapacityNoise noise = selection.capacityNoise();
    putDoubles(noise.scale(), noise.overflowProbability());
    putIntegers(noise.offset(), noise.width());
  }

  private void putIndex(Plan.Index index) {
    putExpressions(index.filter(), index.orderKey());
    putBoolean(index.last());
    putIntegers(index.limit());
    putList(index.values(), this::putExpressions);
  }

  private void putVariable(Plan.Variable variable) {
    putIntegers(
        switch (variable.aggregate()) {
          case EXISTS -> 0;
          case COUNT -> 1;
          case SUM -> 2;
          case MIN -> 3;
          case MAX -> 4;
          case FIRST -> 5;
          case LAST -> 6;
          case MIN_SPAN -> 7;
        });
    putExpressions(variable.filter(), variable.value(), variable.orderKey());
    putBoolean(variable.excludeIndex());
    putIntegers(variable.range().min(), variable.range().max(), variable.spanCount());
  }

  private void putTabulation(Tabulation tabulation) {
    putExpressions(tabulation.filter());
    putList(tabulation.groups(), this::putFactor);
    putList(tabulation.tallies(), this::putTally);
    putList(tabulation.fits(), this::putFit);
    putList(tabulation.periods(), this::putTabulation);
  }

  private void putFactor(Tabulation.Factor factor) {
    putExpressions(factor.level());
    putIntegers(factor.levelCount());
  }

  private void putTally(Tabulation.Tally tally) {
    switch (tally) {
      case Tabulation.Histogram histogram -> {
        putIntegers(0);
        putList(histogram.factors(), this::putFactor);
        putBoolean(histogram.countsPersons());
      }
      case Tabulation.ProductSum sum -> {
        putIntegers(1);
        putExpressions(sum.left(), sum.right());
      }
    }
  }

  private void putFit(ModelFit fit) {
    putDesign(fit.design());
    putDoubles(fit.rho(), fit.levelDelta());
    putIntegers(fit.releaseIndex(), fit.unitLimit(), fit.minCellSize(), fit.tableIndex());
  }

  private void putDesign(ModelFit.Design design) {
    putExpressions(design.included(), design.event(), design.time());
    putList(
        design.terms(),
        term -> {
          putExpressions(term.steps());
          putIntegers(term.range());
          putBoolean(term.isNumber());
          putDoubles(term.origin(), term.stepSize());
        });
    putIntegers(design.horizon());
    putDoubles(design.yearsPerStep());
    putBoolean(design.showsIntercept());
  }

  private void putRelease(Release release) {
    putList(
        release.statistics(),
        statistic -> {
          putTerms(statistic.terms());
          putNoise(statistic.noise());
        });
    putList(
        release.thresholds(),
        threshold -> {
          putTerms(threshold.exactValue());
          putIntegerList(threshold.statisticIndexes());
          putIntegerList(threshold.subtractedIndexes());
          putIntegers(threshold.exactThreshold(), threshold.noisyThreshold());
        });
    putBoolean(release.pooled());
    putOptional(release.secretNoiseScale(), this::putDoubles);
  }

  private void putNoise(Noise noise) {
    putIntegers(
        switch (noise.distribution()) {
          case LAPLACE -> 0;
          case GAUSSIAN -> 1;
        });
    putDoubles(noise.scale());
  }

  private void putFitPass(FitPass pass) {
    putIntegerList(pass.position());
    putTabulation(pass.tabulation());
    putList(pass.whitening(), this::putIntegerList);
    putList(
        pass.vectors(),
        vector -> {
          putIntegers(
              switch (vector.shape()) {
                case PLAIN -> 0;
                case VECTOR -> 1;
                case MATRIX -> 2;
              });
          putList(vector.sums(), this::putTerms);
          putDoubles(vector.sensitivity(), vector.sigma());
        });
  }

  private void putTerms(List<Release.Term> terms) {
    putList(terms, term -> putIntegers(term.totalIndex(), term.coefficient()));
  }

  private <T> void putList(List<T> elements, Consumer<T> putElement) {
    putIntegers(elements.size());
    elements.forEach(putElement);
  }

  private <T> void putOptional(@Nullable T value, Consumer<T> putValue) {
    putList(Stream.ofNullable(value).toList(), putValue);
  }

  private void putIntegerList(List<? extends Number> values) {
    putList(values, value -> putIntegers(value.longValue()));
  }

  private void putExpressions(Expression... expressions) {
    for (Expression expression : expressions) {
      hasher.putBytes(expression.getDigest().asBytes());
    }
  }

  private void putText(String text) {
    byte[] bytes = text.getBytes(UTF_8);
    putIntegers(bytes.length);
    hasher.putBytes(bytes);
  }

  private void putBoolean(boolean value) {
    putIntegers(value ? 1 : 0);
  }

  private void putDoubles(double... values) {
    for (double value : values) {
      hasher.putDouble(value);
    }
  }

  private void putIntegers(long... values) {
    for (long value : values) {
      hasher.putLong(value);
    }
  }
}
