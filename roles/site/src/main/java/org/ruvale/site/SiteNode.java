package org.ruvale.site;

import static com.google.common.base.Preconditions.checkState;
import static java.util.stream.Collectors.toMap;

import io.grpc.Channel;
import io.javalin.Javalin;
import io.micrometer.core.instrument.Gauge;
import java.io.IOException;
import java.io.Reader;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Supplier;
import org.ruvale.config.Committee;
import org.ruvale.config.ConfigException;
import org.ruvale.config.LinkageSettings;
import org.ruvale.config.NodeDescriptor;
import org.ruvale.config.Role;
import org.ruvale.controlclient.ControlClient;
import org.ruvale.controlclient.EpochSchedule;
import org.ruvale.controlclient.NetworkState;
import org.ruvale.controlclient.ProjectClient;
import org.ruvale.controlclient.Restores;
import org.ruvale.encoding.EncodingSettings;
import org.ruvale.encoding.IdentifierKind;
import org.ruvale.encoding.NameTable;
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
import org.ruvale.site.linkage.NameCountStore;
import org.ruvale.site.log.BackupFiles;
import org.ruvale.site.log.BatchEntries;
import org.ruvale.site.log.BatchLog;
import org.ruvale.site.log.BatchRecovery;
import org.ruvale.site.log.LogFollower;
import org.ruvale.site.log.RecordIndex;
import org.ruvale.site.optout.Eraser;
import org.ruvale.site.optout.OptOutStore;
import org.ruvale.site.optout.PatientRecords;
import org.ruvale.site.share.ColumnShareSource;
import org.ruvale.site.share.ShareWarmUp;
import org.ruvale.site.standby.StandbyChunkService;
import org.ruvale.site.standby.StandbyPublisher;
import org.ruvale.site.standby.StandbyShareSource;
import org.ruvale.storage.FileStore;
import org.ruvale.storage.ReplicatedStore;
import org.ruvale.wire.ControlRestoreReport;
import org.ruvale.wire.SitePeerServiceGrpc;
import org.ruvale.wire.SiteServiceGrpc;
import org.ruvale.wire.StandbyChunkServiceGrpc;
import org.ruvale.wire.StorageServiceGrpc;

/** One replica of a site. All replicas are equal: each takes uploads and serves every pull. */
public final class SiteNode implements RoleServer {
  private static final Duration KEY_CHECK_INTERVAL = Duration.ofMillis(500);
  private static final Duration INDEX_CHECK_INTERVAL = Duration.ofSeconds(1);
  private static final Duration MARKER_CHECK_INTERVAL = Duration.ofMillis(200);
  private static final Duration STATE_CHANGE_TIMEOUT = Duration.ofMinutes(1);
  private static final Duration OPT_OUT_CHECK_INTERVAL = Duration.ofSeconds(5);
  private static final Duration SCRUB_INTERVAL = Duration.ofMinutes(15);

  // Far longer than any upload takes from its stored segment to its commit.
  private static final Duration UNCOMMITTED_SEGMENT_LIFETIME = Duration.ofDays(1);

  private final NodeContext context;
  private final String site;
  private final SiteSettings settings;
  private final SiteSecrets secrets;
  private final SiteDirectory directory;
  private final ReplicatedStore store;
  private final ControlClient control;
  private final BatchLog log;
  private final RecordIndex recordIndex;
  private final LogFollower follower;
  private final EncodingSettings encodingSettings;
  private final LinkageKeys keys;
  private final EncodingSource encodings;
  private final StandbyPublisher standby;
  private final AuditLog auditLog;
  private final ShareAuthorizer authorizer;
  private final List<RegisterCopy> registerCopies;
  private final Javalin httpsServer;
  private final InitializationMarker marker;
  private final PeerHistoryCheck peerCheck;
  private final Ingester ingester;
  private final OptOutStore optOuts;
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
    directory = new SiteDirectory(context.dataDirectory());
    store =
        new ReplicatedStore(
            openFileStore(directory.getSegmentDirectory()), context.self().name(), this::getPeers);
    BatchRecovery.markRestoredSegments(directory, store.getLocalStore());
    control = ControlClient.create(context);
    marker = new InitializationMarker(directory, site, context.self().name(), control);
    peerCheck = new PeerHistoryCheck(this::getPeers, marker);
    BackupFiles backupFiles = openBackupFiles(directory);
    var entries = new BatchEntries(context.dataDirectory(), backupFiles, context.clock());
    log = new BatchLog(directory, entries, store, secrets);
    var recovery = new BatchRecovery(site, secrets, directory, entries, store, control);
    recordIndex = new RecordIndex(log, secrets::computeRecordKey, settings.threadCount());
    follower = new LogFollower(site, context::network, control, log, recovery);
    LinkageSettings linkage = context.network().linkage();
    encodingSettings = createEncodingSettings(linkage);
    String encoderId = encodingSettings.computeEncoderId(linkage.extraIdentifiers());
    keys = new LinkageKeys(site, encoderId, context.keys(), context::network, control);
    encodings = createEncodingSource();
    standby =
        new StandbyPublisher(
            context, parseSettings(settings::toStandbySettings), control, follower, this::getPeers);
    var tokens = new IngestTokens(site, settings.ingestTokenVersion(), context.keys(), control);
    optOuts = new OptOutStore(site, control, backupFiles, secrets.patientKeys(), context.clock());
    ingester = createIngester();
    optOutRequests =
        new OptOutRequests(
            ingester,
            optOuts,
            new PatientRecords(log, recordIndex, settings.threadCount()),
            peerCheck,
            secrets);
    eraser =
        new Eraser(
            new Eraser.Parts(
                context.self(),
                context::network,
                context.clock(),
                optOuts,
                follower,
                encodings,
                standby::hasOnlyCurrentShares),
            control,
            log);
    var api =
        new SiteApi(
            site,
            tokens::getToken,
            format,
            this::areRegistersSynchronized,
            this::isReady,
            peerCheck,
            ingester,
            keys,
            context::network,
            control,
            context.clock());
    auditLog = new AuditLog(context.dataDirectory(), context.self().name(), context.clock());
    authorizer = new ShareAuthorizer(context, control, auditLog);
    registerCopies =
        RegisterCopy.createCopies(
            control, site, context.dataDirectory(), backupFiles, settings.ingestTokenVersion());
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
    Gauge.builder("ruvale.site.rows", log::getRowCount).register(context.metrics());
    Gauge.builder("ruvale.site.batches", log::getBatchCount).register(context.metrics());
    Gauge.builder(
            "ruvale.site.unpublished.batches",
            () -> getSchedule().state().countUnpublishedBatches(site))
        .register(context.metrics());
    Gauge.builder(
            "ruvale.site.deferred.batches", () -> getSchedule().listDeferredSequences(site).size())
        .register(context.metrics());
    Gauge.builder("ruvale.site.overdue.seconds", this::getOverdueSeconds)
        .register(context.metrics());
    tasks.startTask("follow-log", Duration.ZERO, this::followLog);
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
            follower
                .awaitColumns(warmUp.getAwaitedRowCount(), Duration.ofHours(1))
                .ifPresent(warmUp::runIfNeeded));
    tasks.startTask(
        "index-rows",
        INDEX_CHECK_INTERVAL,
        () -> {
          if (follower.isReady() && warmUp.hasChecked()) {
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
    registerCopies.forEach(
        copy -> tasks.startTask("copy-" + copy.getKey(), Duration.ZERO, copy::synchronizeValue));
    tasks.startTask("publish-standby", Duration.ZERO, standby::publishNextBatches);
    tasks.startTask("scrub-segments", SCRUB_INTERVAL, this::scrubSegments);
    // A ready replica has committed its lost batches and registers again.
    Restores.addRecovery(
        context.self().name(),
        control,
        () ->
            Optional.of(ControlRestoreReport.getDefaultInstance())
                .filter(_ -> isReady() && marker.isPresent()));
    httpsServer.start();
  }

  @Override
  public boolean isReady() {
    return follower.isReady()
        && marker.hasChecked()
        && warmUp.hasChecked()
        && standby.hasStarted()
        && areRegistersSynchronized();
  }

  private boolean areRegistersSynchronized() {
    return optOuts.isSynchronized()
        && registerCopies.stream().allMatch(RegisterCopy::isSynchronized);
  }

  @Override
  public Map<String, Object> getStatusDetails() {
    EpochSchedule schedule = getSchedule();
    return Map.of(
        "batch_count",
        log.getBatchCount(),
        "unpublished_batch_count",
        schedule.state().countUnpublishedBatches(site),
        "acknowledged_batch_count",
        schedule.countAcknowledgedBatches(site),
        "deferred_batch_count",
        schedule.listDeferredSequences(site).size(),
        "overdue_seconds",
        getOverdueSeconds(),
        "row_count",
        log.getRowCount(),
        "standby_row_count",
        standby.getDurableRowCount(),
        "key_version",
        keys.getLatestVersion(),
        "failures",
        tasks.getFailures());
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
            secrets.columnMasks(), row -> log.getBatchOfRow(row).entry().getChainedDigest());
    server.register(
        new SiteService(
            context,
            authorizer,
            log,
            follower,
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
            context, settings.toStandbySettings(), log, follower, standbyShares, auditLog),
        new AccessPolicy().allow(StandbyChunkServiceGrpc.getReadChunkMethod(), Role.AGGREGATOR));
    server.register(
        store.createService(_ -> {
          follower.checkControlHasBatches();
          optOuts.readList();
          log.prepareUpload();
        }),
        new AccessPolicy()
            .allowPeers(StorageServiceGrpc.getReadFileMethod(), context.principal())
            .allowPeers(StorageServiceGrpc.getCopyFileMethod(), context.principal()));
    server.register(
        new SitePeerService(this::checkControlHasHistory, marker, settings),
        new AccessPolicy()
            .allowPeers(SitePeerServiceGrpc.getCheckHistoryMethod(), context.principal())
            .allowPeers(SitePeerServiceGrpc.getGetSettingsMethod(), context.principal()));
  }

  /** The erased rows come first, so that no read sees only some of them in rewritten files. */
  private void followLog() throws IOException {
    NetworkState state = optOuts.isSynchronized() ? control.getState() : control.readState();
    log.setErasedRows(optOuts.synchronizeList(state).getErasedRows());
    follower.applyNextBatches();
  }

  private BackgroundTasks.Task runWhenReady(BackgroundTasks.Task task) {
    return () -> {
      if (isReady()) {
        task.run();
      }
    };
  }

  private void synchronizeMarker() throws IOException, InterruptedException {
    if (follower.isReady() && areRegistersSynchronized()) {
      runAndAwaitChange(
          () -> marker.synchronizeMarker(log.getBatchCount() > 0, peerCheck::confirmHistory));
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

  private void checkControlHasHistory() {
    checkState(areRegistersSynchronized(), "Control may lack register values of this replica");
    follower.checkControlHasBatches();
    optOuts.readList();
  }

  private void scrubSegments() throws IOException {
    log.verifySegments();
    if (control.readState().getHead(site).getBatchCount() == log.getBatchCount()) {
      log.deleteUncommittedSegments(context.clock().instant().minus(UNCOMMITTED_SEGMENT_LIFETIME));
    }
  }

  private Map<String, Channel> getPeers() {
    return context.network().getNodes(Role.SITE, site).stream()
        .filter(node -> !node.name().equals(context.self().name()))
        .collect(toMap(NodeDescriptor::name, context.channels()::getChannel));
  }

  private EpochSchedule getSchedule() {
    return new EpochSchedule(context.network(), control.findState().orElse(NetworkState.EMPTY));
  }

  /**
   * Returns how long the oldest unpublished batch is past the first scheduled time after its
   * commit.
   */
  private long getOverdueSeconds() {
    EpochSchedule schedule = getSchedule();
    if (schedule.state().getHead(site).getUnpublishedSinceMillis() == 0) {
      return 0;
    }
    Instant committedAt =
        Instant.ofEpochMilli(schedule.state().getHead(site).getUnpublishedSinceMillis());
    Instant dueAt = schedule.findNextCut(committedAt).orElse(committedAt);
    return Math.max(0, Duration.between(dueAt, context.clock().instant()).toSeconds());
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
            store.getLocalStore(),
            directory.getSegmentDirectory(),
            settings.threadCount());
    return new Ingester(
        environment, store, control, log, recordIndex, follower, optOuts, peerCheck);
  }

  private EncodingSettings createEncodingSettings(LinkageSettings linkage) {
    return new EncodingSettings(
        linkage.expectedPeople(),
        linkage.extraIdentifiers().stream()
            .map(name ->
                linkage.householdIdentifiers().contains(name)
                    ? IdentifierKind.HOUSEHOLD
                    : IdentifierKind.PERSONAL)
            .toList(),
        readNameTable(linkage));
  }

  private EncodingSource createEncodingSource() {
    LinkageSettings linkage = context.network().linkage();
    return new EncodingSource(
        new EncodingSource.Parameters(
            site, secrets, encodingSettings, linkage.extraIdentifiers(), settings.threadCount()),
        keys,
        log,
        recordIndex,
        new NameCountStore(openFileStore(context.dataDirectory().resolve("name-counts"))));
  }

  private NameTable readNameTable(LinkageSettings linkage) {
    if (linkage.nameTable() == null) {
      return NameTable.getBuiltIn();
    }
    try (Reader reader = Files.newBufferedReader(context.resolveNetworkPath(linkage.nameTable()))) {
      return NameTable.parse(reader);
    } catch (IOException e) {
      throw new ConfigException("cannot read linkage.name_table " + linkage.nameTable(), e);
    }
  }

  private static <T> T parseSettings(Supplier<T> parse) {
    try {
      return parse.get();
    } catch (IllegalArgumentException e) {
      throw new ConfigException("settings: " + e.getMessage(), e);
    }
  }

  private static BackupFiles openBackupFiles(SiteDirectory directory) {
    try {
      return new BackupFiles(directory);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static FileStore openFileStore(Path directory) {
    try {
      return FileStore.open(directory);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
