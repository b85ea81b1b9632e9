package org.ruvale.shuffler.epoch;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Function;
import org.ruvale.config.NodeDescriptor;
import org.ruvale.config.Role;
import org.ruvale.controlclient.ControlClient;
import org.ruvale.controlclient.EpochSchedule;
import org.ruvale.controlclient.NetworkState;
import org.ruvale.node.NodeContext;
import org.ruvale.security.SecretKeys;
import org.ruvale.shuffler.files.ShufflerFiles;
import org.ruvale.shuffler.files.UnpublishedFiles;
import org.ruvale.shuffler.ledger.Generation;
import org.ruvale.shuffler.ledger.RecordLedger;
import org.ruvale.shuffler.mix.SiteClient;
import org.ruvale.shuffler.mix.StoredCiphertexts;
import org.ruvale.shuffler.runtime.HealthMonitor;
import org.ruvale.wire.ControlBatch;
import org.ruvale.wire.ControlWatermark;
import org.ruvale.wire.ShufflerGeneration;

/** The parts of a shuffler that outlive its leases. */
public record ShufflerContext(
    NodeContext node,
    ControlClient control,
    ShufflerFiles files,
    UnpublishedFiles unpublishedFiles,
    HealthMonitor health,
    SiteClient sites,
    UnpublishedBatches batches,
    LinkageStatus status) {
  /** Nodes that are all live cannot be hiding a copy, but a restarted one needs a moment. */
  private static final Duration SHORT_RECOVERY_TIMEOUT = Duration.ofSeconds(3);

  public ShufflerSettings getSettings() {
    return node.network().getSettings(Role.SHUFFLER, ShufflerSettings.DEFAULT);
  }

  /** Returns the directory of a relink's temporary files. */
  public Path getScratchDirectory() {
    return node.dataDirectory().resolve("scratch");
  }

  /** Returns the names of the other nodes of a role. */
  public List<String> listNodes(Role role) {
    return listOtherNodes(node, role);
  }

  public static List<String> listOtherNodes(NodeContext node, Role role) {
    return node.network().getNodes(role).stream()
        .map(NodeDescriptor::name)
        .filter(name -> !name.equals(node.self().name()))
        .toList();
  }

  /**
   * Returns the secret that orders the mixes of a plan, whose nonce control also knows. A lease
   * holder of another organization sends the same records in each mix, in another order.
   */
  ByteString deriveMixSeed(ByteString nonce) {
    return ByteString.copyFrom(
        SecretKeys.createHmac(node.keys().deriveKey("mix permutation"))
            .hashBytes(nonce.toByteArray())
            .asBytes());
  }

  /** Returns the owners of a file. A shuffler stays one for the grace period of its outage. */
  List<String> listOwners(String fileName) {
    return files.listOwners(fileName, Duration.ofSeconds(getSettings().linkerGraceSeconds()));
  }

  boolean isOwned(String fileName) {
    return listOwners(fileName).contains(node.self().name());
  }

  Backlog createBacklog(NetworkState state) {
    return new Backlog(
        new EpochSchedule(node.network(), state),
        batches,
        node.clock().millis(),
        control.getMajorityTimeMillis());
  }

  /** Opens the ciphertexts of the batches that {@code listBatches} returns for each site. */
  StoredCiphertexts openCiphertexts(
      ShufflerGeneration generation, Function<String, List<ControlBatch>> listBatches) {
    return new StoredCiphertexts(
        files.getPool(),
        sites,
        generation,
        node.network().sites().stream().map(listBatches).toList());
  }

  /**
   * Returns the key version of a generation without mixes: that of the acknowledged ciphertexts,
   * which then need no site, or else the newest.
   */
  int selectInitialKey(EpochSchedule schedule) {
    return schedule.listAcknowledgedSites().stream()
        .mapToInt(site -> schedule.getBatchStates(site).getStatus().getKeyVersion())
        .filter(sites::hasNewestEncoder)
        .max()
        .orElseGet(sites::getNewestKeyVersion);
  }

  /**
   * Returns the generation of the latest epoch in {@code backlog}, with a key even if it is empty.
   */
  ShufflerGeneration getPublishedGeneration(Backlog backlog) throws IOException {
    return new Generation(
            LinkageRegisters.parseState(backlog.getState()).getGeneration(), new RecordLedger())
        .withInitialKey(selectInitialKey(backlog.schedule()))
        .state();
  }

  /** Returns the digest of live rows that the last batch of {@code end} records, if it has one. */
  OptionalLong findRecordedDigest(ControlWatermark end) {
    if (end.getBatchCount() == 0) {
      return OptionalLong.empty();
    }
    ControlBatch last = control.listBatches(end.getSite(), end.getBatchCount() - 1).getFirst();
    return last.hasLiveRowDigest()
        ? OptionalLong.of(last.getLiveRowDigest())
        : OptionalLong.empty();
  }

  /** Returns whether state that the nodes of a role have lacked for so long counts as lost. */
  boolean isLost(Role role, long missingSinceNanos) {
    Duration timeout =
        listNodes(role).stream()
                .allMatch(name -> health.getUptime(name).compareTo(SHORT_RECOVERY_TIMEOUT) > 0)
            ? SHORT_RECOVERY_TIMEOUT
            : Duration.ofSeconds(getSettings().recoveryTimeoutSeconds());
    return System.nanoTime() - missingSinceNanos > timeout.toNanos();
  }
}
