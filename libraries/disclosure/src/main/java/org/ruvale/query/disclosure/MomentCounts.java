package org.ruvale.query.disclosure;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.ruvale.query.disclosure.RegressionMoments.Contrast;
import org.ruvale.query.measure.BoundedValue;
import org.ruvale.query.measure.RegressionTerm;

/**
 * Thresholds the counts that the moments of a linear regression's numbers can give. If nearly all
 * units of a level are at a number's bound, the sum of their distances from it counts the others.
 * The aggregators' flag covers the pairs of discrete terms.
 */
public final class MomentCounts {
  private static final Contrast INTERCEPT = new Contrast(0, 0);

  private MomentCounts() {}

  public static boolean provesAllMinimums(RegressionMoments moments, Released released) {
    List<RegressionTerm> terms = moments.getTerms();
    var counts = new ArrayList<Map<Integer, Double>>();
    for (int number = 1; number < terms.size(); number++) {
      if (terms.get(number).isDiscrete()) {
        continue;
      }
      counts.addAll(listValueCounts(moments, number));
      for (int other = 1; other < terms.size(); other++) {
        if (other > number || terms.get(other).isDiscrete()) {
          for (Map<Contrast, Double> left : listMemberships(terms, number)) {
            for (Map<Contrast, Double> right : listMemberships(terms, other)) {
              counts.add(multiplyForms(moments, left, right));
            }
          }
        }
      }
    }
    return counts.stream().allMatch(x -> released.combineStatistics(x).provesMinimum())
        && listExceptionCounts(moments, released).stream()
            .map(released::combineStatistics)
            .allMatch(x -> x.provesMinimum() || released.hidesSmallCount(x.noiseVariance()));
  }

  /**
   * Returns the sums that count the exceptions if a number nearly always has one of two adjacent
   * values, or a constant difference from another term. Each exception adds at least 1, except
   * beside unevenly spaced values. As for a study's counts, a noise of the minimum cell size hides
   * such a sum.
   */
  private static List<Map<Integer, Double>> listExceptionCounts(
      RegressionMoments moments, Released released) {
    List<RegressionTerm> terms = moments.getTerms();
    var counts = new ArrayList<Map<Integer, Double>>();
    for (int number = 1; number < terms.size(); number++) {
      if (terms.get(number).isDiscrete()) {
        continue;
      }
      double mean = estimateMeanSteps(moments, number, released);
      List<Long> values = MeasureStatistics.listCountedValues(terms.get(number).value());
      if (values.isEmpty() || values.size() > MeasureStatistics.MOMENT_COUNT) {
        long floor = (long) Math.floor(mean);
        long lower = values.stream().filter(x -> x <= floor).max(Long::compare).orElse(floor);
        long upper = values.stream().filter(x -> x > floor).min(Long::compare).orElse(floor + 1);
        long gap = upper - lower;
        counts.add(
            multiplyForms(
                moments,
                createRamp(terms, number, lower, upper + gap),
                createRamp(terms, number, upper, upper + gap)));
      }
      for (int other = 1; other < terms.size(); other++) {
        if (!terms.get(other).isMultilevel() && (other > number || terms.get(other).isDiscrete())) {
          long offset = Math.round(mean - estimateMeanSteps(moments, other, released));
          var difference = new HashMap<>(createRamp(terms, number, offset, offset + 1));
          createRamp(terms, other, 0, -1)
              .forEach((contrast, factor) -> difference.merge(contrast, factor, Double::sum));
          counts.add(multiplyForms(moments, difference, difference));
        }
      }
    }
    return counts;
  }

  private static double estimateMeanSteps(RegressionMoments moments, int term, Released released) {
    Map<Integer, Double> sum =
        multiplyForms(moments, createRamp(moments.getTerms(), term, 0, 1), Map.of(INTERCEPT, 1.0));
    return released.combineStatistics(sum).value() / Math.max(1, released.values()[0]);
  }

  /** Returns each level's indicator, or the relative distance from each bound. */
  private static List<Map<Contrast, Double>> listMemberships(List<RegressionTerm> terms, int term) {
    if (terms.get(term).isMultilevel()) {
      return IntStream.range(0, terms.get(term).levels().size())
          .mapToObj(level -> Map.of(new Contrast(term, level), 1.0))
          .toList();
    }
    long range = terms.get(term).value().range();
    return List.of(createRamp(terms, term, 0, range), createRamp(terms, term, range, 0));
  }

  /** The sums of 1, x and x^2 give the count of each of up to three values. */
  private static List<Map<Integer, Double>> listValueCounts(RegressionMoments moments, int term) {
    List<RegressionTerm> terms = moments.getTerms();
    List<Long> values = MeasureStatistics.listCountedValues(terms.get(term).value());
    var counts = new ArrayList<Map<Integer, Double>>();
    for (int index = 0; values.size() == MeasureStatistics.MOMENT_COUNT && index < 3; index++) {
      long value = values.get(index);
      counts.add(
          multiplyForms(
              moments,
              createRamp(terms, term, values.get((index + 1) % 3), value),
              createRamp(terms, term, values.get((index + 2) % 3), value)));
    }
    return counts;
  }

  /**
   * Returns the linear function of a term's steps that is 0 at {@code from} and 1 at {@code to}.
   */
  private static Map<Contrast, Double> createRamp(
      List<RegressionTerm> terms, int term, long from, long to) {
    BoundedValue value = terms.get(term).value();
    double width = (double) value.getSlope() * (to - from);
    return Map.of(
        INTERCEPT,
        (value.getRadius() - value.getSlope() * from) / width,
        new Contrast(term, 0),
        1 / width);
  }

  /** Returns the sum of {@code left * right} over the units, as coefficients of the statistics. */
  private static Map<Integer, Double> multiplyForms(
      RegressionMoments moments, Map<Contrast, Double> left, Map<Contrast, Double> right) {
    var coefficients = new HashMap<Integer, Double>();
    left.forEach((a, leftFactor) ->
        right.forEach((b, rightFactor) ->
            moments
                .expressProduct(a, b)
                .forEach((row, factor) ->
                    coefficients.merge(row, leftFactor * rightFactor * factor, Double::sum))));
    return coefficients;
  }
}
