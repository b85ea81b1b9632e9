package org.ruvale.shuffler;

import com.google.common.base.Ticker;
import com.google.common.collect.Maps;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import io.grpc.Channel;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.ruvale.config.NodeDescriptor;
import org.ruvale.config.Role;
import org.ruvale.controlclient.ControlClient;
import org.ruvale.controlclient.Restores;
import org.ruvale.node.Loops;
import org.ruvale.node.NodeContext;
import org.ruvale.node.RoleServer;
import org.ruvale.rpc.AccessPolicy;
import org.ruvale.shuffler.epoch.CiphertextArchive;
import org.ruvale.shuffler.epoch.FileReconciler;
import org.ruvale.shuffler.epoch.LinkageStatus;
import org.ruvale.shuffler.epoch.ShufflerContext;
import org.ruvale.shuffler.epoch.UnpublishedBatches;
import org.ruvale.shuffler.files.LayoutService;
import org.ruvale.shuffler.files.ShufflerFiles;
import org.ruvale.shuffler.files.UnpublishedFiles;
import org.ruvale.shuffler.layout.SegmentTasks;
import org.ruvale.shuffler.ledger.LedgerTasks;
import org.ruvale.shuffler.mix.CiphertextTasks;
import org.ruvale.shuffler.mix.MixTasks;
import org.ruvale.shuffler.mix.SiteClient;
import org.ruvale.shuffler.runtime.HealthMonitor;
import org.ruvale.shuffler.runtime.ShufflerPool;
import org.ruvale.storage.FileStore;
import org.ruvale.storage.ReplicatedStore;
import org.ruvale.wire.ControlRestoreReport;
import org.ruvale.wire.LayoutServiceGrpc;
import org.ruvale.wire.ShufflerReport;
import org.ruvale.wire.ShufflerReportRequest;
import org.ruvale.wire.ShufflerTaskServiceGrpc;
import org.ruvale.wire.StorageServiceGrpc;

/**
 * A shuffler. It keeps and serves its share of the files, and runs its share of the tasks. While it
 * holds the lease it also coordinates and publishes epochs ({@link EpochPublisher}).
 */
public final class ShufflerNode implements RoleServer {
  /** A loop that ends when its thread is interrupted. */
  interface Loop {
    void runLoop() throws InterruptedException;
  }

  private final ShufflerContext context;
  private final ReplicatedStore store;
  private final FileReconciler fileReconciler;
  private final CiphertextArchive archive;
  private final LeaseManager leaseManager;
  private final List<Thread> threads = new ArrayList<>();

  public ShufflerNode(NodeContext node) {
    HealthMonitor health =
        new HealthMonitor(name -> node.channels().getChannel(node.network().getNode(name)));
    try {
      store =
          new ReplicatedStore(
              FileStore.open(node.dataDirectory().resolve(ShufflerFiles.DIRECTORY_NAME)),
              node.self().name(),
              () -> getReachablePeers(node, health));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    ControlClient control = ControlClient.create(node);
    ShufflerPool pool =
        new ShufflerPool(
            node.self().name(),
            () -> ShufflerContext.listOtherNodes(node, Role.SHUFFLER),
            name -> node.network().findNode(name).map(NodeDescriptor::organization).orElse(""),
            health);
    ShufflerFiles files = new ShufflerFiles(store, pool);
    SiteClient sites =
        new SiteClient(node::network, control::getState, health, Ticker.systemTicker());
    context =
        new ShufflerContext(
            node,
            control,
            files,
            new UnpublishedFiles(pool),
            health,
            sites,
            new UnpublishedBatches(control::listBatches),
            new LinkageStatus(node.metrics()));
    MixTasks.registerHandlers(files, sites, context.getScratchDirectory());
    LedgerTasks.registerHandlers(files);
    SegmentTasks.registerHandlers(files);
    CiphertextTasks ciphertextTasks = new CiphertextTasks(files, sites);
    fileReconciler = new FileReconciler(context, ciphertextTasks);
    archive = new CiphertextArchive(context, ciphertextTasks);
    leaseManager = new LeaseManager(context, node.getDiskProbe());
    pool.registerHandler(ShufflerTaskServiceGrpc.getGetReportMethod(), this::createReport);
  }

  private ShufflerReport createReport(ShufflerReportRequest request) {
    ShufflerReport.Builder report = ShufflerReport.newBuilder();
    request.getDigestsList().stream()
        .filter(digest -> !fileReconciler.hasFile(digest))
        .forEach(report::addMissingDigests);
    if (leaseManager.reachesControl()) {
      report
          .addAllLiveNodes(context.health().filterLiveNodes(context.listNodes(Role.LINKER)))
          .addAllLiveNodes(context.health().filterLiveNodes(context.listNodes(Role.SITE)));
    }
    return report.build();
  }

  @Override
  public void start() throws IOException {
    NodeContext node = context.node();
    var _ = context.getSettings();
    Restores.addRecovery(
        node.self().name(),
        context.control(),
        () -> Optional.of(ControlRestoreReport.getDefaultInstance()));
    if (Files.exists(context.getScratchDirectory())) {
      MoreFiles.deleteRecursively(
          context.getScratchDirectory(), RecursiveDeleteOption.ALLOW_INSECURE);
    }
    node.rpcServer()
        .register(
            new LayoutService(context.files()),
            new AccessPolicy()
                .allow(LayoutServiceGrpc.getFetchLayoutFileMethod(), Role.AGGREGATOR)
                .allow(LayoutServiceGrpc.getFetchLayoutRangesMethod(), Role.AGGREGATOR));
    node.rpcServer()
        .register(
            context.files().createStorageService(),
            new AccessPolicy()
                .allow(StorageServiceGrpc.getReadFileMethod(), Role.SHUFFLER)
                .allow(StorageServiceGrpc.getCopyFileMethod(), Role.SHUFFLER));
    AccessPolicy taskPolicy = new AccessPolicy();
    ShufflerTaskServiceGrpc.getServiceDescriptor()
        .getMethods()
        .forEach(method -> taskPolicy.allow(method, Role.SHUFFLER));
    node.rpcServer().register(context.files().getPool().createService(), taskPolicy);
    node.metrics().gauge("ruvale.shuffler.leading", leaseManager, k -> k.isLeading() ? 1 : 0);
    node.metrics()
        .gauge(
            "ruvale.shuffler.missing_files", fileReconciler, FileReconciler::getMissingFileCount);
    // The first query of a node's health starts its pings.
    context.health().filterLiveNodes(context.listNodes(Role.SHUFFLER));
    context.health().filterLiveNodes(context.listNodes(Role.LINKER));
    context.health().filterLiveNodes(context.listNodes(Role.SITE));
    threads.add(startLoop("file-reconciler", fileReconciler::runReconciliation));
    threads.add(startLoop("ciphertext-archive", archive::maintainArchive));
    threads.add(startLoop("lease-manager", leaseManager::maintainLease));
  }

  /** A shuffler is ready once it has verified its files, and fetched those that peers have. */
  @Override
  public boolean isReady() {
    return fileReconciler.getMissingFileCount() >= 0;
  }

  @Override
  public Map<String, Object> getStatusDetails() {
    Map<String, Object> details = context.status().getDetails();
    details.put("leading", leaseManager.isLeading());
    details.put("live_shufflers", context.files().getPool().listLiveShufflers().size());
    details.put("checked_epoch", fileReconciler.getCheckedEpoch());
    details.put("missing_files", fileReconciler.getMissingFileCount());
    details.put("unarchived_files", archive.getMissingFileCount());
    return details;
  }

  @Override
  public void close() {
    threads.forEach(Thread::interrupt);
    context.health().close();
    context.control().close();
  }

  static Thread startLoop(String name, Loop loop) {
    return Thread.ofPlatform()
        .name(name)
        .daemon()
        .start(
            Loops.exitOnFailure(() -> {
              try {
                loop.runLoop();
              } catch (InterruptedException e) {
                Thread.currentThread().interrupt();
              }
            }));
  }

  /** Leaves out a paused peer, for which each missing file would cost a timeout. */
  private static Map<String, Channel> getReachablePeers(NodeContext node, HealthMonitor health) {
    List<String> peers = ShufflerContext.listOtherNodes(node, Role.SHUFFLER);
    return Maps.toMap(
        peers.stream().filter(peer -> !health.isTimingOut(peer)).toList(), health::getChannel);
  }
}
