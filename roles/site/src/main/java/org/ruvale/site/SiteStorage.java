package org.ruvale.site;

import static com.google.common.base.Preconditions.checkState;
import static java.util.stream.Collectors.toMap;

import io.grpc.Channel;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.ruvale.config.NodeDescriptor;
import org.ruvale.config.Role;
import org.ruvale.controlclient.ControlClient;
import org.ruvale.controlclient.NetworkState;
import org.ruvale.node.NodeContext;
import org.ruvale.rpc.AccessPolicy;
import org.ruvale.rpc.RpcServer;
import org.ruvale.site.log.BackupFiles;
import org.ruvale.site.log.BatchEntries;
import org.ruvale.site.log.BatchLog;
import org.ruvale.site.log.BatchRecovery;
import org.ruvale.site.log.LogFollower;
import org.ruvale.site.log.RecordIndex;
import org.ruvale.site.optout.OptOutStore;
import org.ruvale.storage.FileStore;
import org.ruvale.storage.ReplicatedStore;
import org.ruvale.wire.SitePeerServiceGrpc;
import org.ruvale.wire.StorageServiceGrpc;

/**
 * A replica's durable state, and the checks that keep it equal to that of control and its peers.
 */
final class SiteStorage {
  // Far longer than any upload takes from its stored segment to its commit.
  private static final Duration UNCOMMITTED_SEGMENT_LIFETIME = Duration.ofDays(1);

  final ControlClient control;
  final SiteDirectory directory;
  final ReplicatedStore store;
  final BatchLog log;
  final RecordIndex recordIndex;
  final LogFollower follower;
  final List<RegisterCopy> registerCopies;
  final InitializationMarker marker;
  final PeerHistoryCheck peerCheck;
  final OptOutStore optOuts;
  private final NodeContext context;
  private final SiteSettings settings;
  private final String site;

  SiteStorage(NodeContext context, SiteSettings settings, SiteSecrets secrets) {
    this.context = context;
    this.settings = settings;
    site = context.self().organization();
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
    optOuts = new OptOutStore(site, control, backupFiles, secrets.patientKeys(), context.clock());
    registerCopies =
        RegisterCopy.createCopies(
            control, site, context.dataDirectory(), backupFiles, settings.ingestTokenVersion());
  }

  void registerPeerServices(RpcServer server) {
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

  boolean areRegistersSynchronized() {
    return optOuts.isSynchronized()
        && registerCopies.stream().allMatch(RegisterCopy::isSynchronized);
  }

  /** The erased rows come first, so that no read sees only some of them in rewritten files. */
  void followLog() throws IOException {
    NetworkState state = optOuts.isSynchronized() ? control.getState() : control.readState();
    log.setErasedRows(optOuts.synchronizeList(state).getErasedRows());
    follower.applyNextBatches();
  }

  private void checkControlHasHistory() {
    checkState(areRegistersSynchronized(), "Control may lack register values of this replica");
    follower.checkControlHasBatches();
    optOuts.readList();
  }

  void scrubSegments() throws IOException {
    log.verifySegments();
    if (control.readState().getHead(site).getBatchCount() == log.getBatchCount()) {
      log.deleteUncommittedSegments(context.clock().instant().minus(UNCOMMITTED_SEGMENT_LIFETIME));
    }
  }

  Map<String, Channel> getPeers() {
    return context.network().getNodes(Role.SITE, site).stream()
        .filter(node -> !node.name().equals(context.self().name()))
        .collect(toMap(NodeDescriptor::name, context.channels()::getChannel));
  }

  private static BackupFiles openBackupFiles(SiteDirectory directory) {
    try {
      return new BackupFiles(directory);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  static FileStore openFileStore(Path directory) {
    try {
      return FileStore.open(directory);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
