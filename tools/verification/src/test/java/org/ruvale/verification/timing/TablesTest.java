package org.ruvale.verification.timing;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.ruvale.config.NodeDescriptor;
import org.ruvale.config.Role;
import org.ruvale.trace.KernelCounters;
import org.ruvale.trace.Span;
import org.ruvale.trace.SpanLog;
import org.ruvale.verification.timing.SpanCollector.Response;

/** Each node has a machine of 10 cores, and a clock with an offset of its own. */
class TablesTest {
  private static final NodeDescriptor GATEWAY = createNode("gateway", Role.GATEWAY, "g");
  private static final NodeDescriptor A1 = createNode("a-1", Role.AGGREGATOR, "a");
  private static final NodeDescriptor A2 = createNode("a-2", Role.AGGREGATOR, "a");
  private static final NodeDescriptor B1 = createNode("b-1", Role.AGGREGATOR, "b");

  private final Map<NodeDescriptor, List<Span>> spans = new LinkedHashMap<>();
  private final List<TimedQuery> queries = new ArrayList<>();

  @Test
  void queryTablesSeparateTheTypicalFromTheSlowest() {
    for (int index = 0; index < 19; index++) {
      addQuery("light" + index, index, 1);
    }
    addQuery("heavy", 20, 10);
    var tables = new QueryTables(createRecording(), queries);

    String markdown = tables.formatTables("test", new Limits(), 42e6, 2, 29);

    assertThat(tables.computeMeanRounds()).isEqualTo(50);
    assertThat(tables.computeHeavyMegabytes()).isEqualTo(200);
    assertThat(markdown)
        .contains("4 nodes on 4 machines with 40 cores")
        .contains("| median wait, s | 3 | 0.009 |")
        .contains(
            "| aggregator evaluate | 1.5 | 2.5 | 2.5 | 1.33 | 0.267 | 0.133 | 0.133 | 0.533 | 0.267 | 50 | 20 |")
        .contains("| aggregator evaluate | 10.5 | 20.5 | 20.5 | 13.3 |")
        .contains(
            "| until 90% were answered | 0 to 20 | 50% | 10% | 5% | 0% | 35% | 4 | 0 | aggregator 6, gateway 2 |")
        .contains(
            "| heavy | 20 | 21 | 200 | 50 | b-1 | more work: 6.9 times the mean CPU time; 13.3 s in evaluate, mostly waiting for peers |")
        .contains("| b-1 | 100% |")
        .doesNotContain("derive");
  }

  @Test
  void refusedQueriesCountInTheWaitAndInTheHeaviestBytes() {
    addQuery("released", 0, 1);
    addSpan(A1, "refused", Span.FAILED_PHASE, 1, 2, 70);
    queries.add(new TimedQuery("", "refused", 1, 1));
    var tables = new QueryTables(createRecording(), queries);

    assertThat(tables.computeHeavyMegabytes()).isEqualTo(70);
    assertThat(tables.formatTables("test", new Limits(), 42e6, 2, 29))
        .contains("Of 2 submitted queries, 1 were refused and 1 have spans")
        .contains("| p99 wait, s | infinite |");
  }

  @Test
  void roundsOfConcurrentLeasesCountOnce() {
    addQuery("query", 0, 1);
    addSpan(A1, "query", "evaluate", 0.75, 1.25, 0);
    addSpan(A1, "query", "release", 1.5, 2, 0);

    assertThat(new QueryTables(createRecording(), queries).computeMeanRounds()).isEqualTo(100);
  }

  @Test
  void loadTablesNameTheLastSite() {
    List<LoadTables.Upload> uploads = new ArrayList<>();
    for (int index = 1; index <= 3; index++) {
      addSpan(
          createNode("n" + index, Role.SITE, "site" + index), "upload", "parse", 0, 10 * index, 0);
      uploads.add(new LoadTables.Upload("site" + index, index * 1_000_000L, 50));
    }
    addSpan(createNode("s", Role.SHUFFLER, "s"), "epoch", "link", 30, 50, 0);

    assertThat(new LoadTables(createRecording(), 0, uploads, 400).formatTables())
        .contains("| seconds | 50 | 5.4 |")
        .contains("| site parse | 3 | 20 | 30 | 30 | 20 |")
        .contains("| shuffler link | 30 to 50 | 50% |")
        .contains(
            "| site3 | 30 | 50 | 1.5 times the median site's rows at 1 times its rate; then 20 s");
  }

  /** Worker b-1 takes twice as long as the others, and a-1 builds a matrix after the answer. */
  private void addQuery(String id, double start, double seconds) {
    double end = start + 0.5 + 2 * seconds;
    addSpan(GATEWAY, id, "output", start + 0.5, end, 0);
    addSpan(GATEWAY, id, "store", end, end + 0.5, 0);
    addSpan(A1, id, "evaluate", start + 0.5, end - seconds, 10 * seconds);
    addSpan(A2, id, "evaluate", start + 0.5, end - seconds, 10 * seconds);
    addSpan(B1, id, "evaluate", start + 0.5, end, 15 * seconds);
    addSpan(A1, id, "derive", end, end + 1, 0);
    queries.add(new TimedQuery(id, id, start, end + 0.5 - start));
  }

  /** Threads run for 80% of the span: a quarter computing, and half of the time blocked. */
  private void addSpan(
      NodeDescriptor node, String job, String phase, double start, double end, double megabytes) {
    long nanos = convertSeconds(end - start);
    var work = new Span.Work(2 * nanos, nanos, nanos, 4 * nanos, (long) (megabytes * 1e6));
    spans
        .computeIfAbsent(node, _ -> new ArrayList<>())
        .add(
            new Span(
                job, phase, readClock(node, start), readClock(node, end), nanos * 4 / 5, 50, work));
  }

  private Recording createRecording() {
    Map<NodeDescriptor, List<Response>> responses = new LinkedHashMap<>();
    spans.forEach((node, nodeSpans) ->
        responses.put(
            node,
            List.of(createResponse(node, 0, List.of()), createResponse(node, 100, nodeSpans))));
    return SpanCollector.createRecording(0, responses);
  }

  private static Response createResponse(NodeDescriptor node, int seconds, List<Span> nodeSpans) {
    var machine =
        new KernelCounters(
            node.name(),
            10,
            500L * seconds,
            100L * seconds,
            50L * seconds,
            0,
            350L * seconds,
            1_000_000L * seconds,
            0,
            0);
    return new Response(
        convertSeconds(seconds - 0.01),
        convertSeconds(seconds + 0.01),
        new SpanLog.Page(
            1, readClock(node, seconds), 0, convertSeconds(2.0 * seconds), machine, nodeSpans));
  }

  private static long readClock(NodeDescriptor node, double seconds) {
    return convertSeconds(seconds) + 1_000_000_000L * node.name().hashCode();
  }

  private static long convertSeconds(double seconds) {
    return Math.round(seconds * 1e9);
  }

  private static NodeDescriptor createNode(String name, Role role, String organization) {
    return new NodeDescriptor(name, role, organization, name, 1000);
  }
}
