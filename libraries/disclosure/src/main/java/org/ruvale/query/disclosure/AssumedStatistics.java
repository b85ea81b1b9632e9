package org.ruvale.query.disclosure;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.ruvale.query.disclosure.RegressionMoments.Contrast;
import org.ruvale.query.disclosure.Section.ThresholdedCount;
import org.ruvale.query.measure.Assumptions;
import org.ruvale.query.measure.BoundedValue;
import org.ruvale.query.measure.FollowUp;
import org.ruvale.query.measure.Measure;
import org.ruvale.query.measure.RegressionTerm;
import org.ruvale.query.plan.Release;
import org.ruvale.query.plan.Tabulation;

/**
 * The statistics of an assumed group without noise, in the layouts of {@link MeasureStatistics}.
 * Its events are spread evenly over the follow-up, and all other persons are followed to the end.
 */
public final class AssumedStatistics {
  private final Assumptions assumptions;
  private final double personCount;
  private final double eventCount;
  private final double nonEventCount;
  private final List<Double> rows = new ArrayList<>();

  private AssumedStatistics(Assumptions assumptions) {
    this.assumptions = assumptions;
    personCount = (double) assumptions.personCount();
    eventCount = (double) assumptions.getEventCount();
    nonEventCount = personCount - eventCount;
  }

  /** Returns the value of each statistic of the {@code release} of {@code measure}. */
  public static long[] computeValues(
      Measure measure, Mechanism.Part part, Release release, Assumptions assumptions) {
    var statistics = new AssumedStatistics(assumptions);
    statistics.addMeasure(measure);
    long[] values = new long[release.statistics().size()];
    // Rounding the running sum keeps the total of many small cells.
    double remainder = 0;
    for (int row = 0; row < statistics.rows.size(); row++) {
      values[row] = Math.round(statistics.rows.get(row) + remainder);
      remainder = Math.clamp(statistics.rows.get(row) + remainder - values[row], -1, 1);
    }
    List<ThresholdedCount> personCounts =
        MeasureStatistics.specifyMeasure(measure)
            .streamAllThresholdedCounts()
            .filter(count -> count.table() != null)
            .toList();
    for (int row = part.statisticCount(); row < values.length; row++) {
      ThresholdedCount count = personCounts.get(row - part.statisticCount());
      values[row] =
          (count.added().stream().mapToLong(x -> values[x]).sum()
                  - count.subtracted().stream().mapToLong(x -> values[x]).sum())
              / count.multiple();
    }
    return values;
  }

  /** Whether the assumptions determine the statistics: they have no weights, entries or strata. */
  public static boolean isDetermined(Measure measure) {
    return !(measure instanceof Measure.WeightedMean
        || measure instanceof Measure.RiskCurve
        || measure instanceof Measure.SegmentRegression);
  }

  /** Whether the statistics of {@code measure} depend on the assumed events. */
  public static boolean needsEvents(Measure measure) {
    return switch (measure) {
      case Measure.Count _, Measure.Quantiles _ -> false;
      case Measure.Mean mean -> MeasureStatistics.listCountedValues(mean.value()).size() == 2;
      case Measure.LinearRegression regression -> regression.outcome().isDiscrete();
      case Measure.WeightedMean mean -> mean.isRate();
      case Measure.Rate _,
          Measure.RiskCurve _,
          Measure.StandardizedRate _,
          Measure.Incidence _,
          Measure.Survival _,
          Measure.EventRegression _ ->
          true;
    };
  }

  private void addMeasure(Measure measure) {
    switch (measure) {
      case Measure.Count _ -> rows.add(personCount);
      case Measure.Rate _ -> addOutcomes(1);
      case Measure.StandardizedRate rate -> rate.weights().forEach(this::addOutcomes);
      case Measure.Mean mean -> addMean(mean.value());
      case Measure.Quantiles quantiles -> {
        long closedCount = quantiles.ranges().stream().filter(x -> !isOpen(x)).count();
        quantiles.ranges().forEach(x -> rows.add(isOpen(x) ? 0 : personCount / closedCount));
      }
      case Measure.Incidence incidence -> {
        addOutcomes(1);
        rows.add(nonEventCount * incidence.days().getRadius());
      }
      case Measure.Survival survival -> addLifeTable(survival.widths());
      case Measure.LinearRegression regression -> addMoments(new RegressionMoments(regression));
      case Measure.PatternRegression regression -> addPatterns(regression);
      case Measure.NewtonRegression regression -> addFitStart(regression);
      case Measure.WeightedMean _, Measure.RiskCurve _, Measure.SegmentRegression _ ->
          throw new IllegalArgumentException("the measure has no assumed statistics");
    }
  }

  private static boolean isOpen(Measure.BinRange range) {
    return range.openBelow() || range.openAbove();
  }

  private void addOutcomes(double share) {
    rows.addAll(List.of(share * nonEventCount, share * eventCount));
  }

  private void addMean(BoundedValue value) {
    List<Long> values = MeasureStatistics.listCountedValues(value);
    if (values.size() == 2) {
      addOutcomes(1);
    } else if (!values.isEmpty()) {
      values.forEach(_ -> rows.add(personCount / values.size()));
    } else {
      double mean = value.range() / 2.0;
      double deviation = value.range() * assumptions.getRelativeDeviation(value);
      for (long[] row : MeasureStatistics.getMeanCoefficients(value)) {
        rows.add(
            personCount
                * (row[0] + row[1] * mean + row[2] * (mean * mean + deviation * deviation)));
      }
    }
  }

  private void addLifeTable(List<List<Long>> intervals) {
    long duration = intervals.stream().flatMap(List::stream).mapToLong(x -> x).sum();
    for (List<Long> widths : intervals) {
      widths.forEach(width -> rows.add(eventCount * width / duration));
      IntStream.rangeClosed(0, widths.size()).forEach(_ -> rows.add(0.0));
    }
    rows.add(nonEventCount);
  }

  /** The terms are independent, so the mean of a product is the product of the means. */
  private void addMoments(RegressionMoments moments) {
    List<RegressionTerm> terms = moments.getTerms();
    for (List<Contrast> pair : moments.listRowContrasts()) {
      int index = pair.getFirst().term();
      if (index > 0 && index == pair.getLast().term()) {
        BoundedValue value = terms.get(index).value();
        double relativeDeviation =
            index == terms.size() - 1
                ? assumptions.getRelativeDeviation(value)
                : Assumptions.DEFAULT_RELATIVE_DEVIATION;
        double deviation = 2 * value.getRadius() * relativeDeviation;
        rows.add(personCount * (deviation * deviation - value.getSquareCentre()));
      } else {
        rows.add(
            personCount * computeMean(terms, pair.getFirst()) * computeMean(terms, pair.getLast()));
      }
    }
  }

  private double computeMean(List<RegressionTerm> terms, Contrast contrast) {
    RegressionTerm term = terms.get(contrast.term());
    if (contrast.term() == 0) {
      return 1;
    } else if (term.isMultilevel()) {
      return assumptions.getLevelShare(term, contrast.level());
    } else if (!term.isDiscrete()) {
      return 0;
    }
    boolean isOutcome = contrast.term() == terms.size() - 1;
    return 2
            * (isOutcome
                ? eventCount / Math.max(1, personCount)
                : assumptions.getLevelShare(term, 1))
        - 1;
  }

  private void addPatterns(Measure.PatternRegression regression) {
    List<RegressionTerm> terms = regression.covariates();
    double[] shares =
        Tabulation.listCells(terms.stream().map(RegressionTerm::toFactor).toList()).stream()
            .mapToDouble(levels ->
                IntStream.range(0, levels.length)
                    .mapToDouble(x -> assumptions.getLevelShare(terms.get(x), (int) levels[x]))
                    .reduce(1, (a, b) -> a * b))
            .toArray();
    FollowUp followUp = regression.followUp();
    if (followUp == null) {
      Arrays.stream(shares).forEach(this::addOutcomes);
      return;
    }
    boolean isCox = regression.model() == Measure.Model.COX;
    double weight = (double) followUp.getUnitWeight();
    long duration = followUp.widths().stream().mapToLong(x -> x).sum();
    for (double share : shares) {
      for (int interval = 0; interval < followUp.widths().size(); interval++) {
        long width = followUp.widths().get(interval);
        double elapsed = (double) width * followUp.getStepWeight(interval);
        double censored = isCox ? 0 : share * nonEventCount;
        double events = share * eventCount * width / duration;
        rows.addAll(List.of(censored * (weight - elapsed), censored * elapsed));
        rows.addAll(List.of(events * (weight - elapsed / 2), events * elapsed / 2));
      }
    }
    if (isCox) {
      Arrays.stream(shares).forEach(share -> rows.add(share * nonEventCount * weight));
    }
  }

  /** See {@link FitStatistics#specifyStart}. */
  private void addFitStart(Measure.NewtonRegression regression) {
    FollowUp followUp = regression.followUp();
    addOutcomes(1);
    if (followUp != null && regression.model() == Measure.Model.POISSON) {
      rows.add((nonEventCount + eventCount / 2) * followUp.widths().getFirst());
    }
  }
}
