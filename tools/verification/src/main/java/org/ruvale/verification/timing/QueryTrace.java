package org.ruvale.verification.timing;

import static java.util.Comparator.comparingDouble;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.summingDouble;
import static java.util.stream.Collectors.toMap;

import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.ToDoubleFunction;
import java.util.stream.Stream;
import org.ruvale.config.NodeDescriptor;
import org.ruvale.config.Role;
import org.ruvale.trace.Span;

/** A released query with the spans of all nodes, but for the work that follows its answer. */
record QueryTrace(TimedQuery query, List<NodeSpan> gatewaySpans, List<NodeSpan> workerSpans) {
  /** {@code spans} has at least one of a gateway. */
  static QueryTrace createTrace(TimedQuery query, List<NodeSpan> spans) {
    List<NodeSpan> gatewaySpans =
        spans.stream()
            .filter(span -> span.hasRole(Role.GATEWAY))
            .sorted(comparingDouble(NodeSpan::start))
            .toList();
    // The gateway's last phase stores the output. The midpoint tolerates an offset of the clocks.
    double outputTime = gatewaySpans.getLast().start();
    return new QueryTrace(
        query,
        gatewaySpans,
        spans.stream()
            .filter(
                span -> span.hasRole(Role.AGGREGATOR) && span.start() + span.end() < 2 * outputTime)
            .toList());
  }

  /** Returns what the busiest operator sent in {@code spans}. */
  static double countOperatorMegabytes(List<NodeSpan> spans) {
    return spans.stream()
        .collect(
            groupingBy(span -> span.node().organization(), summingDouble(NodeSpan::getMegabytes)))
        .values()
        .stream()
        .reduce(0.0, Math::max);
  }

  /** Returns the rounds in sequence on the worker that has the most. */
  static double countRounds(List<NodeSpan> spans) {
    return spans.stream().collect(groupingBy(NodeSpan::node)).values().stream()
        .mapToLong(QueryTrace::countChainRounds)
        .max()
        .orElse(0);
  }

  /** A worker runs several leases of a query at once, so only spans that do not overlap add up. */
  private static long countChainRounds(List<NodeSpan> spans) {
    var roundCountsByEnd = new TreeMap<>(Map.of(Double.NEGATIVE_INFINITY, 0L));
    for (NodeSpan span : spans.stream().sorted(comparingDouble(NodeSpan::end)).toList()) {
      long earlierCount = roundCountsByEnd.headMap(span.start(), true).lastEntry().getValue();
      roundCountsByEnd.put(
          span.end(),
          Math.max(
              roundCountsByEnd.lastEntry().getValue(), earlierCount + span.span().roundCount()));
    }
    return roundCountsByEnd.lastEntry().getValue();
  }

  /** Returns when each node had finished {@code spans}. */
  static Map<NodeDescriptor, Double> findEndTimes(List<NodeSpan> spans) {
    return spans.stream().collect(toMap(NodeSpan::node, NodeSpan::end, Math::max));
  }

  /** Returns the mean, over the nodes of {@code spans}, of their sums of {@code value}. */
  static double averageNodes(List<NodeSpan> spans, ToDoubleFunction<NodeSpan> value) {
    return spans.stream().mapToDouble(value).sum() / Math.max(1, findEndTimes(spans).size());
  }

  List<NodeSpan> listSpans(String label) {
    return Stream.concat(gatewaySpans.stream(), workerSpans.stream())
        .filter(span -> span.getLabel().equals(label))
        .toList();
  }

  /** Returns the time from the scheduled submission to the start of the evaluation. */
  double getAdmissionSeconds() {
    return gatewaySpans.getFirst().start() - query.start();
  }

  boolean hasFailedAttempt() {
    return workerSpans.stream().anyMatch(span -> span.span().phase().equals(Span.FAILED_PHASE));
  }

  /** Returns the workers' spans of the phase with the largest sum of {@code value}. */
  List<NodeSpan> findLargestPhase(ToDoubleFunction<NodeSpan> value) {
    Collection<List<NodeSpan>> phases =
        workerSpans.stream().collect(groupingBy(NodeSpan::getLabel)).values();
    return phases.stream()
        .max(comparingDouble(spans -> spans.stream().mapToDouble(value).sum()))
        .orElse(List.of());
  }
}
