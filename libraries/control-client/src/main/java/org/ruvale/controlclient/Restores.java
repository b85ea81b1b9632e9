package org.ruvale.controlclient;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.Semaphore;
import org.ruvale.wire.ControlPosition;
import org.ruvale.wire.ControlProjectCopy;
import org.ruvale.wire.ControlRegister;
import org.ruvale.wire.ControlRequest;
import org.ruvale.wire.ControlResetReport;
import org.ruvale.wire.ControlRestore;
import org.ruvale.wire.ControlRestore.Phase;
import org.ruvale.wire.ControlRestoreReport;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A node's part in a restore of control: it sends what control has lost, and then reports. */
public final class Restores {
  public static final String REGISTER_KEY = "network/restore";
  public static final String PROJECT_PREFIX = "project/";

  private static final Logger LOG = LoggerFactory.getLogger(Restores.class);

  /** About a second of entries at peak load, by which a running worker's position can lag. */
  private static final long MAX_POSITION_LAG = 16;

  private static final Duration RETRY_DELAY = Duration.ofSeconds(1);

  /** Sends a node's lost state to control. It may run more than once. */
  public interface Recovery {
    /** Returns nothing if the node is not ready to report yet. */
    Optional<ControlRestoreReport> recoverState() throws IOException;
  }

  private Restores() {}

  public static ControlRestore getRestore(NetworkState state) {
    return state.parseRegister(REGISTER_KEY, ControlRestore.parser());
  }

  public static ControlRestore parseRestore(ByteString value) {
    try {
      return ControlRestore.parseFrom(value);
    } catch (InvalidProtocolBufferException e) {
      throw new IllegalStateException("The register " + REGISTER_KEY + " is malformed", e);
    }
  }

  public static ControlProjectCopy parseProjectCopy(ControlRegister register) {
    try {
      return ControlProjectCopy.parseFrom(register.getValue());
    } catch (InvalidProtocolBufferException e) {
      throw new IllegalStateException("The register " + register.getKey() + " is malformed", e);
    }
  }

  /**
   * Returns whether other nodes or witnesses followed the lost history for longer than {@code
   * worker}. It has then stopped early, or its disk is an older copy; only its operator knows
   * which. The same holds if no node has seen a lost entry: either the backup lacks nothing, or
   * every disk is new or old.
   */
  public static boolean isOutdated(ControlRestore restore, String worker) {
    long endIndex = restore.getLostIndexesMap().values().stream().reduce(0L, Math::max);
    long knownIndex = restore.getKnownIndexesOrDefault(worker, 0);
    // An entry of the restored control says nothing about the lost history.
    long lastIndex =
        restore.getLostIndexesOrDefault(
            worker, knownIndex <= restore.getBackupIndex() ? knownIndex : 0);
    return (endIndex == 0
            || lastIndex + MAX_POSITION_LAG < Math.max(endIndex, restore.getWitnessedIndex()))
        && !restore.getConfirmedWorkersList().contains(worker);
  }

  /** Returns whether the journal of {@code node} is proven to lack nothing since the backup. */
  public static boolean isJournalComplete(ControlRestore restore, String node) {
    ControlPosition origin = restore.getJournalOriginsMap().get(node);
    // An empty node that starts on the restored control can get the backup's last position.
    return origin != null
        && !isOutdated(restore, node)
        && (origin.getIndex() < restore.getBackupIndex()
            || origin.equals(restore.getProvenOriginsMap().get(node))
            // Without a lost entry, only a confirmed worker is not outdated.
            || restore.getLostIndexesCount() == 0);
  }

  /** Sends control what a stopped node has seen of the lost history. */
  public static void reportReset(ControlClient control, Path dataDirectory) throws IOException {
    var report =
        ControlResetReport.newBuilder()
            .setLastPosition(
                new PositionStore(dataDirectory.resolve(ControlClient.POSITION_FILE))
                    .getPosition());
    LedgerJournal.readOrigin(dataDirectory).ifPresent(report::setJournalOrigin);
    control.executeRequest(ControlRequest.newBuilder().setReportReset(report));
  }

  /** Runs {@code recovery} and reports, whenever a restore awaits the report of {@code node}. */
  public static void addRecovery(String node, ControlClient control, Recovery recovery) {
    Semaphore idle = new Semaphore(1);
    control.addListener(state -> {
      if (awaitsReport(state, node) && idle.tryAcquire()) {
        Thread.startVirtualThread(() -> {
          try {
            while (awaitsReport(control.getState(), node)) {
              sendReport(control, recovery);
              control.awaitState(next -> !awaitsReport(next, node), RETRY_DELAY);
            }
          } finally {
            idle.release();
          }
        });
      }
    });
  }

  private static void sendReport(ControlClient control, Recovery recovery) {
    try {
      recovery
          .recoverState()
          .ifPresent(report ->
              control.executeRequest(ControlRequest.newBuilder().setReportRestore(report)));
    } catch (IOException | RuntimeException e) {
      LOG.warn("Cannot report to the restore of control: {}", e.toString());
    }
  }

  private static boolean awaitsReport(NetworkState state, String node) {
    return awaitsReport(getRestore(state), node);
  }

  /** A node that was skipped reports once it has been reset. */
  public static boolean awaitsReport(ControlRestore restore, String node) {
    return (restore.getPhase() == Phase.COLLECTING || restore.getSkippedNodesList().contains(node))
        && !restore.getReportedNodesList().contains(node);
  }
}
