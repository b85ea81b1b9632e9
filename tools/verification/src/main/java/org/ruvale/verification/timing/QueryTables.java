package org.ruvale.verification.timing;

import static java.util.Comparator.comparingDouble;
import static java.util.stream.Collectors.groupingBy;
import static org.ruvale.verification.timing.MarkdownTable.formatNumber;
import static org.ruvale.verification.timing.QueryTrace.averageNodes;
import static org.ruvale.verification.timing.Samples.computeMean;
import static org.ruvale.verification.timing.Samples.computePercentile;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Stream;
import org.ruvale.config.Role;

/** Shows where the time of one timed phase's queries went. */
public final class QueryTables {
  private final Recording recording;
  private final List<TimedQuery> queries;
  private final Map<String, List<NodeSpan>> spansByJob;

  /** By ascending wait. */
  private final List<QueryTrace> traces;

  /** {@code queries} are all that were submitted during the recording. */
  public QueryTables(Recording recording, List<TimedQuery> queries) {
    this.recording = recording;
    this.queries = queries;
    spansByJob = recording.getSpans().stream().collect(groupingBy(span -> span.span().job()));
    traces =
        queries.stream()
            .filter(query -> listSpans(query).stream().anyMatch(x -> x.hasRole(Role.GATEWAY)))
            .map(query -> QueryTrace.createTrace(query, listSpans(query)))
            .sorted(comparingDouble(trace -> trace.query().seconds()))
            .toList();
  }

  /** Returns whether any query has spans, which the nodes of release 0.3.0 lack. */
  public boolean hasTraces() {
    return !traces.isEmpty();
  }

  /** Returns the mean of the released queries' rounds in sequence. */
  public double computeMeanRounds() {
    return computeMean(traces, trace -> QueryTrace.countRounds(trace.workerSpans()));
  }

  /** Returns the mean of the heaviest 5% of submitted queries, with failed and refused work. */
  public double computeHeavyMegabytes() {
    int count = Math.ceilDiv(queries.size(), 20);
    return spansByJob.values().stream()
            .map(QueryTrace::countOperatorMegabytes)
            .sorted(Comparator.reverseOrder())
            .limit(count)
            .reduce(0.0, Double::sum)
        / count;
  }

  /**
   * Returns the Markdown.
   *
   * @param coreSeconds of all nodes, for each submitted query
   * @param megabytes of the busiest operator, for each submitted query
   */
  public String formatTables(
      String title, Limits limits, double recordCount, double coreSeconds, double megabytes) {
    MachineTable machines = new MachineTable(recording);
    double start = queries.stream().mapToDouble(TimedQuery::start).min().orElseThrow();
    double mostAnswered = computePercentile(queries, TimedQuery::getEnd, 90);
    machines
        .addInterval("until 90% were answered", start, mostAnswered)
        .addInterval("the rest", mostAnswered, computePercentile(queries, TimedQuery::getEnd, 100));
    int count = traces.size();
    List<QueryTrace> slowest = traces.subList(count - Math.ceilDiv(count, 100), count);
    return String.join(
        "\n",
        "### Queries: %s\n".formatted(title),
        "%s. Of %d submitted queries, %d were refused and %d have spans.\n"
            .formatted(
                machines.describeMachines(),
                queries.size(),
                queries.stream().filter(query -> !query.isReleased()).count(),
                count),
        formatLimits(limits, recordCount, machines.countCores(), coreSeconds, megabytes),
        formatPhases(
            "typical: the middle fifth", traces.subList(2 * count / 5, Math.ceilDiv(3 * count, 5))),
        formatPhases("slowest 1%", slowest),
        machines.toString(),
        Stragglers.formatQueries(slowest.reversed(), traces),
        Stragglers.formatWorkers(traces));
  }

  private String formatLimits(
      Limits limits, double recordCount, int coreCount, double coreSeconds, double megabytes) {
    double minCoreSeconds = Limits.getQueryCoreSeconds(recordCount);
    double minMegabytes = Limits.getQueryMegabytes(recordCount);
    double sendSeconds = limits.getSendSeconds(recordCount);
    double minSeconds =
        minCoreSeconds / coreCount
            + sendSeconds
            + Limits.QUERY_ROUND_COUNT * limits.getRoundSeconds();
    return new MarkdownTable("a submitted query", "measured", "limit", "how the limit is counted")
        .addRow(
            "median wait, s",
            computePercentile(queries, TimedQuery::getWaitSeconds, 50),
            minSeconds,
            "the limits below: core-s / %d cores + %s s of sending + rounds of %s ms"
                .formatted(
                    coreCount,
                    formatNumber(sendSeconds),
                    formatNumber(1e3 * limits.getRoundSeconds())))
        .addRow("p99 wait, s", computePercentile(queries, TimedQuery::getWaitSeconds, 99))
        .addRow(
            "core-s of all nodes",
            coreSeconds,
            minCoreSeconds,
            "links, masks, scans and gates of a mean standard query, and its RPCs")
        .addRow(
            "MB of the busiest operator",
            megabytes,
            minMegabytes,
            "select, move the members once, 40 gates for each selected slot")
        .addRow(
            "the same, before the answer",
            computeMean(traces, trace -> QueryTrace.countOperatorMegabytes(trace.workerSpans())))
        .addRow("the same, heaviest 5%", computeHeavyMegabytes())
        .addRow(
            "rounds in sequence",
            computeMeanRounds(),
            Limits.QUERY_ROUND_COUNT,
            "the shallowest known circuit of each step")
        .toString();
  }

  /** The times are means over {@code group}. The first three are seconds after the submission. */
  private static String formatPhases(String title, List<QueryTrace> group) {
    MarkdownTable table =
        new MarkdownTable(
            Stream.of(
                    Stream.of(title, "half done", "90%", "last", "seconds"),
                    Arrays.stream(ThreadState.values()).map(ThreadState::getLabel),
                    Stream.of("rounds", "MB"))
                .flatMap(Function.identity())
                .toArray(String[]::new));
    double admission = computeMean(group, QueryTrace::getAdmissionSeconds);
    table.addRow("admission", "", "", admission, admission);
    for (String label : listLabels(group, QueryTrace::workerSpans)) {
      table.addRow(describePhase(label, group, trace -> trace.listSpans(label)).toArray());
    }
    table.addRow(
        describePhase("**all aggregator phases**", group, QueryTrace::workerSpans).toArray());
    for (String label : listLabels(group, QueryTrace::gatewaySpans)) {
      List<Object> cells = describePhase(label, group, trace -> trace.listSpans(label));
      table.addRow(label, "", "", cells.get(3), cells.get(4));
    }
    return table.addRow("answer", "", "", computeMean(group, x -> x.query().seconds())).toString();
  }

  /** Returns the phases in the order of their first ends in each query. */
  private static List<String> listLabels(
      List<QueryTrace> group, Function<QueryTrace, List<NodeSpan>> getSpans) {
    return group.stream()
        .flatMap(trace -> getSpans.apply(trace).stream().sorted(comparingDouble(NodeSpan::end)))
        .map(NodeSpan::getLabel)
        .distinct()
        .toList();
  }

  private static List<Object> describePhase(
      String label, List<QueryTrace> group, Function<QueryTrace, List<NodeSpan>> getSpans) {
    List<QueryTrace> withPhase = group.stream().filter(x -> !getSpans.apply(x).isEmpty()).toList();
    List<Object> cells = new ArrayList<>(List.of(label));
    for (int percent : new int[] {50, 90, 100}) {
      cells.add(
          computeMean(
              withPhase,
              trace ->
                  computePercentile(
                          QueryTrace.findEndTimes(getSpans.apply(trace)).values(),
                          end -> end,
                          percent)
                      - trace.query().start()));
    }
    List<List<NodeSpan>> spans = group.stream().map(getSpans).toList();
    cells.add(computeMean(spans, x -> averageNodes(x, NodeSpan::getSeconds)));
    for (ThreadState state : ThreadState.values()) {
      cells.add(computeMean(spans, x -> averageNodes(x, span -> span.getSeconds(state))));
    }
    cells.add(computeMean(spans, QueryTrace::countRounds));
    cells.add(computeMean(spans, QueryTrace::countOperatorMegabytes));
    return cells;
  }

  private List<NodeSpan> listSpans(TimedQuery query) {
    return spansByJob.getOrDefault(query.id(), List.of());
  }
}
