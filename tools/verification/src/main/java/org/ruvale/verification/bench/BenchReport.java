package org.ruvale.verification.bench;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.toList;

import com.google.common.collect.Maps;
import java.math.BigDecimal;
import java.math.MathContext;
import java.util.Arrays;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.DoubleStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.ruvale.verification.bench.ResourceUsage.Counters;
import org.ruvale.verification.timing.QueryTables;

/**
 * The output of a run.
 *
 * @param load absent when an earlier run loaded the cluster
 * @param check absent with {@code --defer-check}
 */
record BenchReport(
    long people, int sites, @Nullable Load load, @Nullable Check check, List<PhaseReport> phases) {
  /** Returns one line for each phase, and then the check's verdict. */
  String formatSummary() {
    String verdict =
        check == null
            ? "NOT CHECKED: the next run without --defer-check checks these answers"
            : "%s%n%d answers checked in %.0f s, %d wrong"
                .formatted(
                    check.formatCohorts(),
                    check.checkedAnswers(),
                    check.seconds(),
                    check.wrongAnswers());
    return Stream.concat(phases.stream().map(PhaseReport::formatSummary), Stream.of(verdict))
        .collect(joining(System.lineSeparator()));
  }

  /** From the first byte of CSV to the epoch that contains all of it. */
  record Load(
      long records,
      double seconds,
      double coreSeconds,
      Map<String, Double> coreSecondsByRole,
      FootprintMonitor.Footprint footprint) {}

  /**
   * The comparison with the oracle.
   *
   * @param plaintextSeconds DuckDB's time for one query of each class, on the pooled and linked
   *     records
   * @param cohortPercent the units that the answers describe, as a percentage of all persons
   */
  record Check(
      int checkedAnswers,
      int wrongAnswers,
      int epochs,
      double seconds,
      Map<String, Double> plaintextSeconds,
      Distribution cohortPercent) {
    String formatCohorts() {
      return "cohorts: %.3f%% to %.1f%% of persons, median %.2f%%, mean %.2f%%"
          .formatted(
              cohortPercent.min(), cohortPercent.max(), cohortPercent.p50(), cohortPercent.mean());
    }
  }

  /** The summary of a sample; all zero for an empty one. */
  record Distribution(double min, double p50, double mean, double max) {
    static Distribution summarizeValues(DoubleStream values) {
      double[] sorted = values.sorted().map(BenchReport::roundFigure).toArray();
      return sorted.length == 0
          ? new Distribution(0, 0, 0, 0)
          : new Distribution(
              sorted[0],
              sorted[Math.ceilDiv(sorted.length, 2) - 1],
              roundFigure(Arrays.stream(sorted).sum() / sorted.length),
              sorted[sorted.length - 1]);
    }

    static Distribution summarizeMegabytes(List<Answer> answers) {
      return summarizeValues(answers.stream().mapToDouble(answer -> answer.operatorBytes() / 1e6));
    }

    String formatValues() {
      return "%.0f/%.0f/%.0f".formatted(p50, mean, max);
    }
  }

  /** Waits in seconds, by the nearest-rank method. A refusal counts as an infinite wait. */
  record Waits(int count, double p50, double p99, double max) {
    static Waits summarizeWaits(DoubleStream seconds) {
      double[] sorted = seconds.sorted().map(BenchReport::roundFigure).toArray();
      int count = sorted.length;
      return new Waits(
          count,
          sorted[Math.ceilDiv(count, 2) - 1],
          sorted[Math.ceilDiv(99 * count, 100) - 1],
          sorted[count - 1]);
    }
  }

  /**
   * One timed phase. Costs are for one submitted query, and include the ingest during the phase.
   *
   * @param waits all queries but a sweep's, as in {@code outcomes} and {@code waitsByClass}
   * @param waitsByProject the busiest projects, by their rank in popularity
   * @param unmeasuredNodes nodes whose metrics did not answer, and that the costs therefore omit
   * @param operatorBytes what the busiest aggregator operator sent, on average
   * @param operatorMegabytes the same for single queries; only if they ran one at a time
   * @param heavyOperatorMegabytes the mean of the heaviest 5% of queries; absent without spans
   * @param rounds the mean of the rounds in sequence; absent without spans
   * @param siteBytes the shares that all sites sent
   */
  record PhaseReport(
      String phase,
      Waits waits,
      double queriesPerSecond,
      Map<String, Waits> waitsByClass,
      List<String> slowestQueries,
      @Nullable Waits batchWaits,
      Outcomes outcomes,
      @Nullable Outcomes sweep,
      Map<Integer, Waits> waitsByProject,
      FootprintMonitor.Footprint footprint,
      int unmeasuredNodes,
      Map<String, Double> coreSecondsByRole,
      double coreSeconds,
      long operatorBytes,
      @Nullable Distribution operatorMegabytes,
      Map<String, Distribution> operatorMegabytesByClass,
      @Nullable Double heavyOperatorMegabytes,
      @Nullable Double rounds,
      long siteBytes) {

    private static final int SLOWEST_QUERY_COUNT = 6;
    private static final int REPORTED_PROJECT_COUNT = 10;

    static PhaseReport createReport(
        Phase phase,
        List<Answer> allAnswers,
        List<Double> batchSeconds,
        FootprintMonitor.Footprint footprint,
        ResourceUsage usage,
        int nodeCount,
        QueryTables tables) {
      List<Answer> answers = allAnswers.stream().filter(answer -> !answer.isInSweep()).toList();
      int count = allAnswers.size();
      Map<String, List<Answer>> answersByClass =
          answers.stream()
              .collect(
                  groupingBy(
                      answer -> answer.request().queryClass().getLabel(), TreeMap::new, toList()));
      boolean sequential = phase.sequentialCount > 0;
      return new PhaseReport(
          phase.getDescription(),
          Waits.summarizeWaits(answers.stream().mapToDouble(Answer::getWaitSeconds)),
          computeThroughput(phase, allAnswers),
          Maps.transformValues(
              answersByClass,
              group -> Waits.summarizeWaits(group.stream().mapToDouble(Answer::getWaitSeconds))),
          answers.stream()
              .sorted(Comparator.comparingDouble(Answer::getWaitSeconds).reversed())
              .limit(SLOWEST_QUERY_COUNT)
              .map(Answer::formatWait)
              .toList(),
          batchSeconds.isEmpty()
              ? null
              : Waits.summarizeWaits(batchSeconds.stream().mapToDouble(seconds -> seconds)),
          Outcomes.summarizeAnswers(answers),
          phase.sweepSize == 0
              ? null
              : Outcomes.summarizeAnswers(allAnswers.stream().filter(Answer::isInSweep).toList()),
          summarizeProjects(answers),
          footprint,
          nodeCount - usage.nodes().size(),
          usage.sumCounterBy(node -> node.role().getLabel(), Counters::cpuSeconds, count),
          roundFigure(usage.sumCounter(Counters::cpuSeconds) / count),
          (long) roundFigure(usage.getOperatorBytes() / count),
          sequential ? Distribution.summarizeMegabytes(answers) : null,
          sequential
              ? Maps.transformValues(answersByClass, Distribution::summarizeMegabytes)
              : Map.of(),
          tables.hasTraces() ? roundFigure(tables.computeHeavyMegabytes()) : null,
          tables.hasTraces() ? roundFigure(tables.computeMeanRounds()) : null,
          (long) roundFigure(usage.sumCounter(Counters::fetchedBytes) / count));
    }

    private static Map<Integer, Waits> summarizeProjects(List<Answer> answers) {
      Map<Integer, Waits> waitsByProject = new LinkedHashMap<>();
      answers.stream()
          .collect(groupingBy(answer -> answer.request().projectIndex() + 1))
          .entrySet()
          .stream()
          .sorted(Comparator.comparingInt(project -> -project.getValue().size()))
          .limit(REPORTED_PROJECT_COUNT)
          .forEach(project ->
              waitsByProject.put(
                  project.getKey(),
                  Waits.summarizeWaits(
                      project.getValue().stream().mapToDouble(Answer::getWaitSeconds))));
      return waitsByProject;
    }

    /** Returns the released answers a second, from the first submission to the last answer. */
    private static double computeThroughput(Phase phase, List<Answer> answers) {
      List<Answer> released = answers.stream().filter(Answer::isReleased).toList();
      double seconds =
          phase.sequentialCount > 0
              ? released.stream().mapToDouble(Answer::getWaitSeconds).sum()
              : released.stream()
                      .mapToDouble(answer -> answer.getOffsetSeconds() + answer.seconds())
                      .max()
                      .orElse(0)
                  - answers.getFirst().getOffsetSeconds();
      return released.isEmpty() ? 0 : roundFigure(released.size() / seconds);
    }

    /** Returns where the time and the CPU went. */
    String formatDetails() {
      return "  median waits %s%n  MB (median/mean/largest) %s%n  slowest %s%n  %.1f GB, %.2f queries/s%n  core-s %s"
          .formatted(
              Maps.transformValues(waitsByClass, Waits::p50),
              Maps.transformValues(operatorMegabytesByClass, Distribution::formatValues),
              slowestQueries,
              footprint.peakMemoryGb(),
              queriesPerSecond,
              Maps.transformValues(coreSecondsByRole, "%.2f"::formatted));
    }

    /** Returns a single line. */
    String formatSummary() {
      return "%s: %d queries, %d refused, p50 %.3f s, p99 %.3f s, %.3f core-s and %.2f MB a query%s%s"
              .formatted(
                  phase,
                  waits.count(),
                  outcomes.countRefusals(),
                  waits.p50(),
                  waits.p99(),
                  coreSeconds,
                  operatorBytes / 1e6,
                  operatorMegabytes == null
                      ? ""
                      : " (median %.1f, largest %.1f)"
                          .formatted(operatorMegabytes.p50(), operatorMegabytes.max()),
                  unmeasuredNodes == 0
                      ? ""
                      : " (without " + unmeasuredNodes + " nodes that did not answer)")
          + (rounds == null
              ? ""
              : ", heaviest 5%% %.1f MB, %.0f rounds".formatted(heavyOperatorMegabytes, rounds))
          + (outcomes.countRefusals() == 0
              ? ""
              : "; %.2f answers/s: %s".formatted(queriesPerSecond, outcomes.formatOutcomes()))
          + (sweep == null ? "" : "; sweep: " + sweep.formatOutcomes());
    }
  }

  /** Rounds to four significant digits. */
  static double roundFigure(double value) {
    return Double.isFinite(value)
        ? BigDecimal.valueOf(value).round(new MathContext(4)).doubleValue()
        : value;
  }

  static double getSecondsSince(long startNanos) {
    return (System.nanoTime() - startNanos) / 1e9;
  }
}
