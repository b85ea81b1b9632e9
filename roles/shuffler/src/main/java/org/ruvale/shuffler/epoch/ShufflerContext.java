package org.ruvale.shuffler.epoch;

import com.google.common.collect.Lists;
import io.grpc.StatusRuntimeException;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import org.ruvale.protocol.config.NodeDescriptor;
import org.ruvale.protocol.config.Role;
import org.ruvale.protocol.control.ControlClient;
import org.ruvale.protocol.control.EpochSchedule;
import org.ruvale.protocol.control.NetworkState;
import org.ruvale.protocol.node.NodeContext;
import org.ruvale.protocol.node.TaskGroup;
import org.ruvale.protocol.wire.ControlBatch;
import org.ruvale.protocol.wire.ShufflerGeneration;
import org.ruvale.shuffler.files.ShufflerFiles;
import org.ruvale.shuffler.mix.SiteClient;
import org.ruvale.shuffler.mix.StoredCiphertexts;
import org.ruvale.shuffler.runtime.HealthMonitor;
import org.ruvale.storage.StoredFile;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The parts of a shuffler that outlive its leases. */
public record ShufflerContext(
    NodeContext node,
    ControlClient control,
    ShufflerFiles files,
    HealthMonitor health,
    SiteClient sites,
    UnpublishedBatches batches,
    LinkageStatus status) {
  private static final Logger LOGGER = LoggerFactory.getLogger(ShufflerContext.class);
  private static final int CONCURRENT_COPY_COUNT = 16;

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

  Backlog createBacklog(NetworkState state) {
    return new Backlog(new EpochSchedule(node.network(), state), batches, node.clock().millis());
  }

  /** Opens the ciphertexts of the batches that {@code listBatches} returns for each site. */
  StoredCiphertexts openCiphertexts(
      ShufflerGeneration generation, Function<String, List<ControlBatch>> listBatches) {
    return new StoredCiphertexts(
        files.getStore(),
        sites,
        generation,
        node.network().sites().stream().map(listBatches).toList());
  }

  StoredCiphertexts openAcknowledgedCiphertexts(ShufflerGeneration generation, Backlog backlog) {
    return openCiphertexts(
        generation,
        site ->
            backlog.listBatches(
                site, backlog.schedule().getStatus(site).getAcknowledgedBatchCount()));
  }

  /** Copies local files to one live shuffler, and returns whether one has stored them all. */
  boolean copyToPeer(List<StoredFile> localFiles) throws IOException, InterruptedException {
    for (String peer : health.filterLiveNodes(listNodes(Role.SHUFFLER))) {
      try (TaskGroup tasks = new TaskGroup()) {
        for (List<StoredFile> group : Lists.partition(localFiles, CONCURRENT_COPY_COUNT)) {
          TaskGroup.awaitResults(
              group.stream().map(file -> tasks.startTask(() -> copyFile(file, peer))).toList());
        }
        return true;
      } catch (StatusRuntimeException e) {
        LOGGER.warn("Copying files to {} failed: {}", peer, e.getMessage());
      }
    }
    return false;
  }

  private StoredFile copyFile(StoredFile file, String peer) {
    return health.callWhileLive(
        Set.of(peer),
        () -> {
          files.getStore().requestCopy(file, health.getChannel(peer));
          return file;
        });
  }

  /** Returns whether state that the nodes of a role have lacked for so long counts as lost. */
  boolean isLost(Role role, long missingSinceNanos) {
    Duration timeout =
        listNodes(role).stream().allMatch(health::isLive)
            ? SHORT_RECOVERY_TIMEOUT
            : Duration.ofSeconds(getSettings().recoveryTimeoutSeconds());
    return System.nanoTime() - missingSinceNanos > timeout.toNanos();
  }
}
