package org.ruvale.engine.harness;

import com.google.common.collect.Maps;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.ruvale.config.Committee;
import org.ruvale.config.LinkageSettings;
import org.ruvale.config.NetworkConfig;
import org.ruvale.config.NodeDescriptor;
import org.ruvale.config.Role;
import org.ruvale.engine.CachePolicy;
import org.ruvale.engine.GatewayLink;
import org.ruvale.engine.LoadedQuery;
import org.ruvale.engine.QueryAttempt;
import org.ruvale.engine.Worker;
import org.ruvale.engine.WorkerLoad;
import org.ruvale.engine.column.SliceShareCache;
import org.ruvale.engine.harness.SimulatedNetwork.Path;
import org.ruvale.engine.schedule.Scheduler;
import org.ruvale.mpc.party.PairKeys;
import org.ruvale.mpc.party.Peer;
import org.ruvale.query.CompiledQuery;
import org.ruvale.query.QueryCompiler;
import org.ruvale.query.QuerySettings;
import org.ruvale.query.schema.DataDictionary;
import org.ruvale.trace.Span;
import org.ruvale.trace.SpanLog;
import org.ruvale.transport.LinkDelays;
import org.ruvale.transport.SessionFailure;
import org.ruvale.wire.AggregatorCommittee;
import org.ruvale.wire.AggregatorEvaluateRequest;
import org.ruvale.wire.AggregatorFailure.Kind;
import org.ruvale.wire.ControlQuery;

/** The real workers of several triples in one JVM, on generated shares and simulated links. */
public final class SimulatedCluster {
  public static final Scheduler.Limits DEFAULT_LIMITS = new Scheduler.Limits(1 << 30, 12, 512);

  private static final List<String> OPERATORS = List.of("a", "b", "c", "d");

  /** Runs the queries unless a test names another committee. */
  private static final List<String> FIRST_COMMITTEE = OPERATORS.subList(0, 3);

  private static final int CACHE_BYTES = 1 << 30;
  private static final Executor COMPUTE_THREADS =
      Executors.newCachedThreadPool(Thread.ofPlatform().daemon().factory());

  private final GeneratedLayout layout;
  private final Path path;
  private final SimulatedNetwork network;
  private final NetworkConfig config;
  private final Map<NodeDescriptor, Worker> workers;
  private final Set<String> debitedQueryIds = ConcurrentHashMap.newKeySet();
  private final MeterRegistry metrics = new SimpleMeterRegistry();

  public SimulatedCluster(
      GeneratedLayout layout, int tripleCount, Path path, Scheduler.Limits limits) {
    this.layout = layout;
    this.path = path;
    network = new SimulatedNetwork(path);
    List<NodeDescriptor> nodes =
        IntStream.range(0, tripleCount)
            .boxed()
            .flatMap(index -> OPERATORS.stream().map(operator -> getWorker(operator, index)))
            .toList();
    config =
        new NetworkConfig(
            NetworkConfig.FORMAT_VERSION,
            1,
            "",
            List.of(),
            null,
            List.of(),
            List.of(GeneratedLayout.SITE),
            OPERATORS,
            Map.of("d", 2),
            null,
            nodes,
            DataDictionary.DEFAULT,
            null,
            LinkageSettings.DEFAULT,
            Map.of());
    workers = Maps.toMap(nodes, node -> createWorker(node, limits));
  }

  /** Returns the workers with these indexes in their operators. */
  public static List<NodeDescriptor> getTriple(int... workerIndexes) {
    return IntStream.range(0, FIRST_COMMITTEE.size())
        .mapToObj(party -> getWorker(FIRST_COMMITTEE.get(party), workerIndexes[party]))
        .toList();
  }

  public static NodeDescriptor getWorker(String operator, int index) {
    return new NodeDescriptor(operator + "-" + index, Role.AGGREGATOR, operator, "localhost", 0);
  }

  public List<Committee> listCommittees() {
    return config.getOperators().listCommittees();
  }

  public static CompiledQuery compileQuery(String text) {
    return new QueryCompiler(
            new QuerySettings(
                DataDictionary.DEFAULT,
                List.of(GeneratedLayout.SITE),
                new BigDecimal("1e15"),
                new BigDecimal("1e-9"),
                10))
        .compile(text);
  }

  public static AggregatorEvaluateRequest.Builder createRequest(String text) {
    long attemptId = SimulatedAttempt.createId();
    return AggregatorEvaluateRequest.newBuilder()
        .setProject("study")
        .setCommittee(AggregatorCommittee.newBuilder().addAllOperators(FIRST_COMMITTEE))
        .setQueryId("query-" + attemptId)
        .setQuery(text)
        .setAttemptId(attemptId)
        .setStartMillis(System.currentTimeMillis());
  }

  public SimulatedAttempt startAttempt(AggregatorEvaluateRequest.Builder request) {
    return new SimulatedAttempt(this, request.build());
  }

  /** Divides a query evenly among {@code triples}, and returns its output. */
  public long[] runQuery(
      AggregatorEvaluateRequest.Builder request, List<List<NodeDescriptor>> triples) {
    try (SimulatedAttempt attempt = startAttempt(request)) {
      List<SimulatedAttempt.Part> leases = attempt.grantLeases(triples);
      SimulatedAttempt.Part release = attempt.startRelease(leases);
      leases.forEach(attempt::awaitFetch);
      attempt.debitQuery();
      return attempt.awaitOutput(release);
    }
  }

  public SimulatedNetwork getNetwork() {
    return network;
  }

  /** Returns the sum of all workers' counters with {@code name} and {@code tags}. */
  public double sumCounters(String name, String... tags) {
    return metrics.find(name).tags(tags).counters().stream().mapToDouble(Counter::count).sum();
  }

  /** Returns the rounds of the longest lease and of the release of a finished query. */
  public static long countRounds(String queryId) {
    return SpanLog.readPage(0).spans().stream()
        .filter(span -> span.job().equals(queryId) && !span.phase().equals("derive"))
        .collect(Collectors.toMap(Span::phase, Span::roundCount, Math::max))
        .values()
        .stream()
        .reduce(0L, Long::sum);
  }

  void recordDebit(String queryId) {
    debitedQueryIds.add(queryId);
  }

  QueryAttempt openAttempt(
      NodeDescriptor node, AggregatorEvaluateRequest request, GatewayLink gateway) {
    int partyIndex = request.getCommittee().getOperatorsList().indexOf(node.organization());
    return new QueryAttempt(
        workers.get(node),
        request,
        CompletableFuture.supplyAsync(
            () ->
                LoadedQuery.create(
                    request, compileQuery(request.getQuery()), layout.getEpoch(), config, node),
            COMPUTE_THREADS),
        new GeneratedShares(partyIndex),
        gateway);
  }

  private Worker createWorker(NodeDescriptor node, Scheduler.Limits limits) {
    return new Worker(
        node,
        () -> config,
        (sessionId, peers) -> network.openSession(node, sessionId, peers),
        layout,
        new Scheduler(limits, () -> new LinkDelays(path.roundTrip(), Duration.ZERO)),
        new SliceShareCache(CACHE_BYTES),
        new CachePolicy(),
        new WorkerLoad(),
        this::verifyDebit,
        COMPUTE_THREADS,
        () -> createNoiseKeys(config.getOperators().getShareIndex(node.organization())),
        metrics);
  }

  private static PairKeys createNoiseKeys(int shareIndex) {
    return new PairKeys(
        createNoiseKey(shareIndex), createNoiseKey(Peer.PREVIOUS.getIndex(shareIndex)));
  }

  private static byte[] createNoiseKey(int keyIndex) {
    return OPERATORS.get(keyIndex).repeat(PairKeys.KEY_BYTES).getBytes(StandardCharsets.UTF_8);
  }

  private ControlQuery verifyDebit(LoadedQuery query) {
    if (!debitedQueryIds.contains(query.request().getQueryId())) {
      throw new SessionFailure(Kind.NOT_DEBITED, "The ledger has no debit");
    }
    return ControlQuery.getDefaultInstance();
  }
}
