package org.ruvale.site;

import io.javalin.Javalin;
import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Supplier;
import org.ruvale.config.Committee;
import org.ruvale.config.ConfigException;
import org.ruvale.config.Role;
import org.ruvale.controlclient.ControlClient;
import org.ruvale.controlclient.ProjectClient;
import org.ruvale.controlclient.Restores;
import org.ruvale.node.NodeContext;
import org.ruvale.node.RoleServer;
import org.ruvale.rpc.AccessPolicy;
import org.ruvale.rpc.RpcServer;
import org.ruvale.site.audit.AuditApi;
import org.ruvale.site.audit.AuditLog;
import org.ruvale.site.audit.ShareAuthorizer;
import org.ruvale.site.http.OptOutApi;
import org.ruvale.site.http.SiteApi;
import org.ruvale.site.ingest.Ingester;
import org.ruvale.site.ingest.OptOutRequests;
import org.ruvale.site.ingest.RecordSchema;
import org.ruvale.site.input.InputFormat;
import org.ruvale.site.linkage.EncodingSource;
import org.ruvale.site.linkage.LinkageKeys;
import org.ruvale.site.optout.Eraser;
import org.ruvale.site.optout.PatientRecords;
import org.ruvale.site.share.ColumnShareSource;
import org.ruvale.site.share.ShareWarmUp;
import org.ruvale.site.standby.StandbyChunkService;
import org.ruvale.site.standby.StandbyPublisher;
import org.ruvale.site.standby.StandbyShareSource;
import org.ruvale.wire.ControlRestoreReport;
import org.ruvale.wire.SiteServiceGrpc;
import org.ruvale.wire.StandbyChunkServiceGrpc;

/** One replica of a site. All replicas are equal: each takes uploads and serves every pull. */
public final class SiteNode implements RoleServer {
  private static final Duration KEY_CHECK_INTERVAL = Duration.ofMillis(500);
  private static final Duration INDEX_CHECK_INTERVAL = Duration.ofSeconds(1);
  private static final Duration MARKER_CHECK_INTERVAL = Duration.ofMillis(200);
  private static final Duration STATE_CHANGE_TIMEOUT = Duration.ofMinutes(1);
  private static final Duration OPT_OUT_CHECK_INTERVAL = Duration.ofSeconds(5);
  private static final Duration SCRUB_INTERVAL = Duration.ofMinutes(15);

  private final NodeContext context;
  private final String site;
  private final SiteSettings settings;
  private final SiteSecrets secrets;

  private final ControlClient control;

  private final SiteStorage storage;
  private final PublicationMetrics metrics;
  private final LinkageKeys keys;
  private final EncodingSource encodings;
  private final StandbyPublisher standby;
  private final AuditLog auditLog;
  private final ShareAuthorizer authorizer;

  private final Javalin httpsServer;

  private final Ingester ingester;

  private final OptOutRequests optOutRequests;
  private final Eraser eraser;
  private final ShareWarmUp warmUp = new ShareWarmUp();
  private final BackgroundTasks tasks = new BackgroundTasks();
  private final ExecutorService streamExecutor =
      Executors.newCachedThreadPool(Thread.ofPlatform().name("site-stream-", 0).daemon().factory());

  public SiteNode(NodeContext context) {
    this.context = context;
    site = context.self().organization();
    settings = context.getSettings(SiteSettings.DEFAULT);
    InputFormat format = parseSettings(settings::toInputFormat);
    secrets =
        SiteSecrets.derive(
            context.keys()::deriveKey,
            context.network().aggregatorOperators().subList(0, Committee.SIZE));
    storage = new SiteStorage(context, settings, secrets);
    control = storage.control;
    metrics = new PublicationMetrics(context, control, storage.log);
    var linkage = new LinkageSetup(context);
    keys = linkage.createKeys(control);
    encodings = linkage.createEncodingSource(keys, secrets, storage, settings.threadCount());
    standby =
        new StandbyPublisher(
            context,
            parseSettings(settings::toStandbySettings),
            control,
            storage.follower,
            storage::getPeers);
    var tokens = new IngestTokens(site, settings.ingestTokenVersion(), context.keys(), control);
    ingester = createIngester();
    optOutRequests =
        new OptOutRequests(
            ingester,
            storage.optOuts,
            new PatientRecords(storage.log, storage.recordIndex, settings.threadCount()),
            storage.peerCheck,
            secrets);
    eraser =
        new Eraser(
            new Eraser.Parts(
                context.self(),
                context::network,
                context.clock(),
                storage.optOuts,
                storage.follower,
                encodings,
                standby::hasOnlyCurrentShares),
            control,
            storage.log);
    var api =
        new SiteApi(
            site,
            tokens::getToken,
            format,
            storage::areRegistersSynchronized,
            this::isReady,
            storage.peerCheck,
            ingester,
            keys,
            context::network,
            control,
            context.clock());
    auditLog = new AuditLog(context.dataDirectory(), context.self().name(), context.clock());
    authorizer = new ShareAuthorizer(context, control, auditLog);
    var auditApi = new AuditApi(auditLog, new ProjectClient(control), context.clock());
    httpsServer =
        context.createHttpsServer(config -> {
          api.configureRoutes(config);
          auditApi.configureRoutes(config);
          new OptOutApi(format, optOutRequests, eraser).configureRoutes(config);
        });
  }

  @Override
  public void start() throws IOException {
    registerServices();
    metrics.registerGauges();
    tasks.startTask("follow-log", Duration.ZERO, storage::followLog);
    tasks.startTask(
        "withdraw-opt-outs",
        OPT_OUT_CHECK_INTERVAL,
        runWhenReady(optOutRequests::withdrawRemainingRecords));
    tasks.startTask("recreate-opt-out", INDEX_CHECK_INTERVAL, optOutRequests::recreateMissingBatch);
    tasks.startTask("erase-rows", INDEX_CHECK_INTERVAL, runWhenReady(eraser::advanceErasures));
    tasks.startTask(
        "warm-up",
        Duration.ZERO,
        () ->
            storage
                .follower
                .awaitColumns(warmUp.getAwaitedRowCount(), Duration.ofHours(1))
                .ifPresent(warmUp::runIfNeeded));
    tasks.startTask(
        "index-rows",
        INDEX_CHECK_INTERVAL,
        () -> {
          if (storage.follower.isReady() && warmUp.hasChecked()) {
            encodings.prepareNameCounts();
            ingester.indexStoredRows();
          }
        });
    tasks.startTask("evict-encoders", INDEX_CHECK_INTERVAL, encodings::evictIdleEntries);
    tasks.startTask("mark-initialized", MARKER_CHECK_INTERVAL, this::synchronizeMarker);
    tasks.startTask("distribute-keys", Duration.ZERO, this::distributeKeys);
    tasks.startTask(
        "publish-ticket-key",
        KEY_CHECK_INTERVAL,
        () -> runAndAwaitChange(authorizer::publishTicketKey));
    storage.registerCopies.forEach(
        copy -> tasks.startTask("copy-" + copy.getKey(), Duration.ZERO, copy::synchronizeValue));
    tasks.startTask("publish-standby", Duration.ZERO, standby::publishNextBatches);
    tasks.startTask("scrub-segments", SCRUB_INTERVAL, storage::scrubSegments);
    // A ready replica has committed its lost batches and registers again.
    Restores.addRecovery(
        context.self().name(),
        control,
        () ->
            Optional.of(ControlRestoreReport.getDefaultInstance())
                .filter(_ -> isReady() && storage.marker.isPresent()));
    httpsServer.start();
  }

  @Override
  public boolean isReady() {
    return storage.follower.isReady()
        && storage.marker.hasChecked()
        && warmUp.hasChecked()
        && standby.hasStarted()
        && storage.areRegistersSynchronized();
  }

  @Override
  public Map<String, Object> getStatusDetails() {
    Map<String, Object> details = new TreeMap<>(metrics.getDetails());
    details.put("standby_row_count", standby.getDurableRowCount());
    details.put("key_version", keys.getLatestVersion());
    details.put("failures", tasks.getFailures());
    return details;
  }

  @Override
  public void close() {
    tasks.close();
    httpsServer.stop();
    streamExecutor.shutdownNow();
    control.close();
  }

  private void registerServices() {
    RpcServer server = context.rpcServer();
    var shares =
        new ColumnShareSource(
            secrets.columnMasks(),
            row -> storage.log.getBatchOfRow(row).entry().getChainedDigest());
    server.register(
        new SiteService(
            context,
            authorizer,
            storage.log,
            storage.follower,
            encodings,
            shares,
            ingester::getUploadCount,
            streamExecutor),
        new AccessPolicy()
            .allow(SiteServiceGrpc.getPullEncodingsMethod(), Role.SHUFFLER)
            .allow(SiteServiceGrpc.getCountCollisionsMethod(), Role.SHUFFLER)
            .allow(SiteServiceGrpc.getComputeLiveRowDigestMethod(), Role.SHUFFLER)
            .allow(SiteServiceGrpc.getCountUploadsMethod(), Role.SHUFFLER)
            .allow(SiteServiceGrpc.getPullColumnSharesMethod(), Role.AGGREGATOR));
    server.markNonBlocking(SiteServiceGrpc.getPullColumnSharesMethod());
    var standbyShares = new StandbyShareSource(secrets.standbyMasks());
    server.register(
        new StandbyChunkService(
            context,
            settings.toStandbySettings(),
            storage.log,
            storage.follower,
            standbyShares,
            auditLog),
        new AccessPolicy().allow(StandbyChunkServiceGrpc.getReadChunkMethod(), Role.AGGREGATOR));
    storage.registerPeerServices(server);
  }

  private BackgroundTasks.Task runWhenReady(BackgroundTasks.Task task) {
    return () -> {
      if (isReady()) {
        task.run();
      }
    };
  }

  private void synchronizeMarker() throws IOException, InterruptedException {
    if (storage.follower.isReady() && storage.areRegistersSynchronized()) {
      runAndAwaitChange(() ->
          storage.marker.synchronizeMarker(
              storage.log.getBatchCount() > 0, storage.peerCheck::confirmHistory));
    }
  }

  /** Runs a task whose only input that changes is control's state, and waits for such a change. */
  private void runAndAwaitChange(BackgroundTasks.Task task)
      throws IOException, InterruptedException {
    long index = control.getState().index();
    task.run();
    control.awaitState(state -> state.index() != index, STATE_CHANGE_TIMEOUT);
  }

  /** Distributes the keys, and waits until control's state or the network description changes. */
  private void distributeKeys() throws InterruptedException {
    long index = control.getState().index();
    long networkVersion = context.network().version();
    keys.distributeKeys();
    do {
      Thread.sleep(KEY_CHECK_INTERVAL);
    } while (control.getState().index() == index && context.network().version() == networkVersion);
  }

  private Ingester createIngester() {
    var environment =
        new Ingester.Environment(
            site,
            context::network,
            context.clock(),
            () ->
                new RecordSchema(
                    context.network().dictionary(),
                    context.network().linkage().extraIdentifiers(),
                    standby.getActiveLayout()),
            secrets,
            storage.store.getLocalStore(),
            storage.directory.getSegmentDirectory(),
            settings.threadCount());
    return new Ingester(
        environment,
        storage.store,
        control,
        storage.log,
        storage.recordIndex,
        storage.follower,
        storage.optOuts,
        storage.peerCheck);
  }

  private static <T> T parseSettings(Supplier<T> parse) {
    try {
      return parse.get();
    } catch (IllegalArgumentException e) {
      throw new ConfigException("settings: " + e.getMessage(), e);
    }
  }
}
