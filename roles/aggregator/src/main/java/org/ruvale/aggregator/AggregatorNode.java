package org.ruvale.aggregator;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.ruvale.admission.AdmittedPlans;
import org.ruvale.aggregator.column.RowShareStore;
import org.ruvale.aggregator.layout.LayoutStorage;
import org.ruvale.aggregator.session.DebitVerifier;
import org.ruvale.aggregator.session.OpenAttempts;
import org.ruvale.aggregator.session.QueryLoader;
import org.ruvale.aggregator.session.RowClient;
import org.ruvale.aggregator.session.RowService;
import org.ruvale.aggregator.session.RowSources;
import org.ruvale.aggregator.session.SessionService;
import org.ruvale.aggregator.standby.StandbyEvaluator;
import org.ruvale.aggregator.standby.StandbyServices;
import org.ruvale.aggregator.standby.StandbyStore;
import org.ruvale.config.NetworkConfig;
import org.ruvale.config.Role;
import org.ruvale.controlclient.ControlClient;
import org.ruvale.controlclient.LedgerJournal;
import org.ruvale.engine.CachePolicy;
import org.ruvale.engine.Worker;
import org.ruvale.engine.WorkerLoad;
import org.ruvale.engine.column.SliceShareCache;
import org.ruvale.engine.layout.LayoutCache;
import org.ruvale.engine.layout.Shard;
import org.ruvale.engine.schedule.Scheduler;
import org.ruvale.layout.LayoutReader;
import org.ruvale.node.NodeContext;
import org.ruvale.node.RoleServer;
import org.ruvale.scheduling.TaskPlacement;
import org.ruvale.transport.LinkNetwork;
import org.ruvale.transport.LinkWarmUp;

/**
 * One worker of an aggregator operator. Its state is its keys, caches, layouts and standby shares.
 */
public final class AggregatorNode implements RoleServer {

  private final NodeContext context;
  private final ControlClient control;
  private final LinkNetwork network;
  private final RowShareStore rowShares;
  private final EpochFollower follower;
  private final LayoutIndexService layoutIndexService;
  private final LayoutStorage layoutStorage;
  private final CacheEvictor evictor;
  private final StandbyStore standby;
  private final LedgerJournal debits;
  private final QueryLoader queryLoader;
  private final RowSources rowSources;
  private final NoiseKeyExchange noiseKeys;
  private final Worker worker;
  private final WarmUp warmUp;
  private final ExecutorService computeThreads =
      Executors.newCachedThreadPool(Thread.ofPlatform().name("compute-", 0).daemon().factory());

  /**
   * The settings on which all workers of the network must agree.
   *
   * @param batchSlotCount the most persons of a chunk, which also bounds its slots
   */
  public record NetworkSettings(int batchSlotCount) {
    public static final NetworkSettings DEFAULT =
        new NetworkSettings(AdmittedPlans.DEFAULT_BATCH_SLOT_COUNT);

    public NetworkSettings {
      if (batchSlotCount < 64 || batchSlotCount > 1 << 24) {
        throw new IllegalArgumentException("batch_slot_count must be from 64 to 16777216");
      }
    }
  }

  public AggregatorNode(NodeContext context) {
    this.context = context;
    AggregatorSettings settings = context.getSettings(AggregatorSettings.DEFAULT);
    int batchSlotCount =
        context.network().getSettings(Role.AGGREGATOR, NetworkSettings.DEFAULT).batchSlotCount();
    control = ControlClient.create(context);
    try {
      network =
          new LinkNetwork(
              context.getListenAddress(context.self().dataPort()),
              context.tls(),
              Duration.ofMillis(settings.peerTimeoutMillis()),
              context.metrics(),
              context.ticker());
    } catch (IOException e) {
      throw new UncheckedIOException("cannot listen on port " + context.self().dataPort(), e);
    }
    warmUp = new WarmUp(() -> LinkWarmUp.exchangeBytes(network, context.self()));
    layoutStorage = new LayoutStorage(context, control);
    var layouts =
        new LayoutCache(new LayoutReader(layoutStorage.getFiles()), batchSlotCount, computeThreads);
    standby = new StandbyStore(context, control);
    rowShares =
        new RowShareStore(
            context,
            AggregatorSettings.computeHeapBytes(settings.rowCachePercent()),
            standby::hasShares);
    follower = new EpochFollower(control, layouts, this::getHomeShard, this::connectToSites);
    layoutIndexService =
        new LayoutIndexService(
            layouts, layoutStorage.getFiles(), this::getHomeShard, computeThreads);
    context
        .metrics()
        .gauge("ruvale.aggregator.indexed.slots", layouts, LayoutCache::countIndexedSlots);
    var sliceShares =
        new SliceShareCache(AggregatorSettings.computeHeapBytes(settings.sliceCachePercent()));
    evictor = new CacheEvictor(control, layouts, sliceShares);
    debits = LedgerJournal.create(context, control);

    noiseKeys = new NoiseKeyExchange(context, control);
    queryLoader = new QueryLoader(context, control, layouts);
    rowSources =
        new RowSources(rowShares, new RowClient(context), standby, new StandbyEvaluator(standby));
    worker =
        new Worker(
            context.self(),
            context::network,
            network::openSession,
            queryLoader,
            new Scheduler(
                new Scheduler.Limits(
                    AggregatorSettings.computeHeapBytes(settings.queryMemoryPercent()),
                    settings.maxConcurrentBatches(),
                    settings.maxQueuedQueries()),
                () -> network.getDelays(context.self().organization())),
            sliceShares,
            new CachePolicy(),
            new WorkerLoad(),
            new DebitVerifier(context.self().name(), control, debits),
            computeThreads,
            noiseKeys,
            context.metrics());
  }

  @Override
  public void start() {
    OpenAttempts attempts = new OpenAttempts();
    context
        .rpcServer()
        .register(
            new SessionService(context, worker, queryLoader, rowSources, attempts, this::isReady),
            SessionService.createAccessPolicy());
    context
        .rpcServer()
        .register(
            new RowService(context, worker, attempts),
            RowService.createAccessPolicy(context.principal()));
    context.rpcServer().register(layoutIndexService, LayoutIndexService.createAccessPolicy());
    StandbyServices.registerServices(context, standby);
    standby.start();
    noiseKeys.start();
    follower.start();
    evictor.start();
    layoutStorage.start();
  }

  @Override
  public boolean isReady() {
    // Gateways ask ten times a second, so the warm-up also starts during a network's first load.
    boolean loaded = follower.getLoadedEpoch() >= 0 && standby.hasCaughtUp();
    control.findState().ifPresent(warmUp::startIfNeeded);
    return loaded
        && noiseKeys.hasKeys()
        && !context.getDiskProbe().isStalled()
        && warmUp.checkReadiness();
  }

  @Override
  public Map<String, Object> getStatusDetails() {
    return Map.of(
        "has_noise_keys",
        noiseKeys.hasKeys(),
        "loaded_epoch",
        follower.getLoadedEpoch(),
        "missing_layout_files",
        layoutStorage.getMissingFileCount(),
        "standby_rows",
        standby.countStoredRows());
  }

  private Shard getHomeShard() {
    NetworkConfig config = context.network();
    List<String> leaders = config.getOperators().listTripleKeys();
    int position =
        config.getNodes(Role.AGGREGATOR, context.self().organization()).indexOf(context.self());
    return new Shard(
        position < 0 || position >= leaders.size()
            ? new BitSet()
            : new TaskPlacement(leaders).getHomeTasks(leaders.get(position)));
  }

  /** Keeps the TLS handshakes off the first query's path. */
  private void connectToSites() {
    context
        .network()
        .getNodes(Role.SITE)
        .forEach(replica -> context.channels().getChannel(replica).getState(true));
  }

  @Override
  public void close() {
    noiseKeys.close();
    follower.close();
    evictor.close();
    layoutStorage.close();
    standby.close();
    rowShares.close();
    control.close();
    debits.close();
    computeThreads.shutdownNow();
    try {
      network.close();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
