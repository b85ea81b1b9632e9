package org.ruvale.protocol.control;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import java.io.IOException;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.Semaphore;
import org.ruvale.protocol.wire.ControlRequest;
import org.ruvale.protocol.wire.ControlRestore;
import org.ruvale.protocol.wire.ControlRestore.Phase;
import org.ruvale.protocol.wire.ControlRestoreReport;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A node's part in a restore of control: it sends what control has lost, and then reports. */
public final class Restores {
  public static final String REGISTER_KEY = "network/restore";

  private static final Logger LOG = LoggerFactory.getLogger(Restores.class);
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
    ControlRestore restore = getRestore(state);
    return restore.getPhase() == Phase.COLLECTING && !restore.getReportedNodesList().contains(node);
  }
}
