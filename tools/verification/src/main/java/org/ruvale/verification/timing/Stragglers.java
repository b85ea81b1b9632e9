package org.ruvale.verification.timing;

import static java.util.Comparator.comparingDouble;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;
import static org.ruvale.verification.timing.MarkdownTable.formatNumber;
import static org.ruvale.verification.timing.MarkdownTable.formatPercent;
import static org.ruvale.verification.timing.QueryTrace.averageNodes;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.ToDoubleFunction;

/** Shows why the slowest queries and the last workers were last. */
final class Stragglers {
  private static final int MAX_QUERY_COUNT = 5;

  /** From this many times the mean CPU time, a query counts as more work. */
  private static final double HEAVY_FACTOR = 2;

  private Stragglers() {}

  static String formatQueries(List<QueryTrace> slowest, List<QueryTrace> all) {
    double meanCoreSeconds = Samples.computeMean(all, Stragglers::sumCoreSeconds);
    var table =
        new MarkdownTable("slowest queries", "at", "wait", "MB", "rounds", "last worker", "why");
    for (QueryTrace trace : slowest.subList(0, Math.min(MAX_QUERY_COUNT, slowest.size()))) {
      table.addRow(
          trace.query().queryClass(),
          trace.query().start(),
          trace.query().seconds(),
          QueryTrace.countOperatorMegabytes(trace.workerSpans()),
          QueryTrace.countRounds(trace.workerSpans()),
          findLastWorker(trace).orElse(""),
          explainWait(trace, meanCoreSeconds));
    }
    return table.toString();
  }

  /** A slower machine needs more CPU time for a MB, or waits longer for a core. */
  static String formatWorkers(List<QueryTrace> traces) {
    Multiset<String> lastCounts = HashMultiset.create();
    traces.forEach(trace -> findLastWorker(trace).ifPresent(lastCounts::add));
    var table =
        new MarkdownTable(
            "worker",
            "was last",
            "MB a query",
            "core-ms a MB",
            "waiting for a core",
            "waiting for peers");
    traces.stream()
        .flatMap(trace -> trace.workerSpans().stream())
        .collect(groupingBy(span -> span.node().name(), TreeMap::new, toList()))
        .forEach((worker, spans) -> {
          double megabytes = sumSpans(spans, NodeSpan::getMegabytes);
          double seconds = sumSpans(spans, NodeSpan::getSeconds);
          table.addRow(
              worker,
              formatPercent(lastCounts.count(worker), traces.size()),
              megabytes / traces.size(),
              1e3 * sumSpans(spans, NodeSpan::getCoreSeconds) / megabytes,
              formatPercent(sumSpans(spans, x -> x.getSeconds(ThreadState.RUNNABLE)), seconds),
              formatPercent(sumSpans(spans, x -> x.getSeconds(ThreadState.BLOCKED)), seconds));
        });
    return table.toString();
  }

  private static String explainWait(QueryTrace trace, double meanCoreSeconds) {
    List<String> causes = new ArrayList<>();
    if (trace.hasFailedAttempt()) {
      causes.add("a failed attempt");
    }
    double workFactor = sumCoreSeconds(trace) / meanCoreSeconds;
    if (workFactor >= HEAVY_FACTOR) {
      causes.add("more work: %s times the mean CPU time".formatted(formatNumber(workFactor)));
    }
    List<NodeSpan> phase = trace.findLargestPhase(NodeSpan::getSeconds);
    double phaseSeconds = averageNodes(phase, NodeSpan::getSeconds);
    if (phase.isEmpty() || trace.getAdmissionSeconds() > phaseSeconds) {
      causes.add(formatNumber(trace.getAdmissionSeconds()) + " s until its admission");
    } else {
      ThreadState state =
          Arrays.stream(ThreadState.values())
              .max(comparingDouble(x -> sumSpans(phase, span -> span.getSeconds(x))))
              .orElseThrow();
      causes.add(
          "%s s in %s, mostly %s"
              .formatted(
                  formatNumber(phaseSeconds), phase.getFirst().span().phase(), state.getLabel()));
    }
    return String.join("; ", causes);
  }

  /** The phase with the most bytes decides, since only the first shard has work in the last one. */
  private static Optional<String> findLastWorker(QueryTrace trace) {
    return trace.findLargestPhase(NodeSpan::getMegabytes).stream()
        .max(comparingDouble(NodeSpan::end))
        .map(span -> span.node().name());
  }

  private static double sumCoreSeconds(QueryTrace trace) {
    return sumSpans(trace.workerSpans(), NodeSpan::getCoreSeconds);
  }

  private static double sumSpans(List<NodeSpan> spans, ToDoubleFunction<NodeSpan> value) {
    return spans.stream().mapToDouble(value).sum();
  }
}
