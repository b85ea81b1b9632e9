package org.ruvale.shuffler.epoch;

import com.google.protobuf.ByteString;
import io.grpc.StatusRuntimeException;
import java.io.IOException;
import java.time.Duration;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.ruvale.config.Role;
import org.ruvale.node.TaskGroup;
import org.ruvale.shuffler.runtime.ShufflerPool;
import org.ruvale.wire.LayoutManifest;
import org.ruvale.wire.ShufflerReport;
import org.ruvale.wire.ShufflerReportRequest;
import org.ruvale.wire.ShufflerTaskServiceGrpc;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * What the live shufflers report to the lease holder: whether any has each file of the latest
 * epoch, and which nodes they reach. Only the publisher's thread calls it.
 */
final class PeerReports {
  private static final Logger LOGGER = LoggerFactory.getLogger(PeerReports.class);
  private static final Duration POLL_INTERVAL = Duration.ofSeconds(1);

  /** Longer than two shufflers' views of a starting or failing node differ. */
  private static final Duration HANDOVER_DELAY = Duration.ofSeconds(8);

  private final ShufflerContext context;
  private long lastPollNanos = System.nanoTime();
  private long epochNumber;
  private boolean hasAllFiles = true;
  private boolean hasLayoutFiles = true;
  private long filesMissingSinceNanos;
  private Set<String> liveNodes = Set.of();
  private boolean isPeerBetterConnected;
  private long peerBetterSinceNanos;

  PeerReports(ShufflerContext context) {
    this.context = context;
  }

  /** Asks all live shufflers, unless it has just done so. */
  void pollReports(PublishedState published) throws IOException, InterruptedException {
    if (published.epoch().getNumber() != epochNumber) {
      epochNumber = published.epoch().getNumber();
      hasAllFiles = published.hasLedger();
      filesMissingSinceNanos = System.nanoTime();
    }
    if (System.nanoTime() - lastPollNanos < POLL_INTERVAL.toNanos()) {
      return;
    }
    LayoutManifest manifest = LayoutManifest.parseFrom(published.epoch().getLayout());
    Set<ByteString> missingDigests =
        FileReconciler.listDigests(manifest, published.generation().state());
    var request = ShufflerReportRequest.newBuilder().addAllDigests(missingDigests).build();
    ShufflerPool pool = context.files().getPool();
    Set<String> reachedNodes = new HashSet<>();
    boolean hasAllAnswers = true;
    try (TaskGroup tasks = new TaskGroup()) {
      var calls =
          pool.listLiveShufflers().stream()
              .map(shuffler ->
                  tasks.startTask(() ->
                      pool.callShuffler(
                          shuffler, ShufflerTaskServiceGrpc.getGetReportMethod(), request)))
              .toList();
      for (var call : calls) {
        try {
          ShufflerReport report = TaskGroup.awaitResult(call);
          missingDigests.retainAll(Set.copyOf(report.getMissingDigestsList()));
          reachedNodes.addAll(report.getLiveNodesList());
        } catch (StatusRuntimeException e) {
          LOGGER.debug("A shuffler sent no report: {}", e.getMessage());
          hasAllAnswers = false;
        }
      }
    }
    lastPollNanos = System.nanoTime();
    liveNodes = reachedNodes;
    if (hasAllFiles) {
      filesMissingSinceNanos = lastPollNanos;
    }
    if (hasAllAnswers || missingDigests.isEmpty()) {
      hasAllFiles = missingDigests.isEmpty();
      hasLayoutFiles =
          Collections.disjoint(missingDigests, FileReconciler.listLayoutDigests(manifest));
    }
  }

  boolean hasAllFiles() {
    return hasAllFiles;
  }

  boolean areFilesLost() {
    return !hasAllFiles && context.isLost(Role.SHUFFLER, filesMissingSinceNanos);
  }

  boolean hasLayoutFiles() {
    return hasLayoutFiles;
  }

  /**
   * Returns whether another shuffler has long reached one of {@code awaitedNodes}: those that this
   * one cannot reach, and without which it makes no progress.
   */
  boolean isHandoverDue(List<String> awaitedNodes) {
    if (!isPeerBetterConnected) {
      peerBetterSinceNanos = System.nanoTime();
    }
    isPeerBetterConnected = !Collections.disjoint(awaitedNodes, liveNodes);
    return isPeerBetterConnected
        && System.nanoTime() - peerBetterSinceNanos > HANDOVER_DELAY.toNanos();
  }
}
