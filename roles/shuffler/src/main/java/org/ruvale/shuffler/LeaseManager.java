package org.ruvale.shuffler;

import java.time.Duration;
import org.jspecify.annotations.Nullable;
import org.ruvale.controlclient.ControlException;
import org.ruvale.node.DiskProbe;
import org.ruvale.shuffler.epoch.EpochPublisher;
import org.ruvale.shuffler.epoch.ShufflerContext;
import org.ruvale.wire.ControlLease;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Competes for the lease, and runs an {@link EpochPublisher} while this node holds it. The lease
 * only avoids duplicate work: control and the linkers refuse a former holder by its token.
 */
final class LeaseManager {
  private static final Logger LOGGER = LoggerFactory.getLogger(LeaseManager.class);
  private static final int RENEWALS_PER_LEASE = 4;

  private final ShufflerContext context;
  private final DiskProbe disk;
  private volatile @Nullable Thread publisherThread;
  private long publisherToken;
  private volatile boolean reachesControl;

  LeaseManager(ShufflerContext context, DiskProbe disk) {
    this.disk = disk;
    this.context = context;
  }

  boolean isLeading() {
    return publisherThread != null;
  }

  /** Returns whether control answered the last request for the lease. */
  boolean reachesControl() {
    return reachesControl;
  }

  /** Runs until the thread is interrupted. */
  void maintainLease() throws InterruptedException {
    try {
      while (true) {
        Duration duration = Duration.ofSeconds(context.getSettings().leaseSeconds());
        try {
          // With a stalled disk, the lease expires. The publisher is fenced when it wakes.
          if (!disk.isStalled()) {
            renewLease(duration);
          }
          reachesControl = true;
        } catch (ControlException e) {
          reachesControl = false;
          LOGGER.warn("Renewing the lease failed: {}", e.getMessage());
        }
        Thread.sleep(duration.dividedBy(RENEWALS_PER_LEASE));
      }
    } finally {
      stopPublisher();
    }
  }

  private void renewLease(Duration duration) throws InterruptedException {
    Thread thread = publisherThread;
    if (thread != null && !thread.isAlive()) {
      LOGGER.info("Releasing the lease");
      stopPublisher();
      context.control().acquireLease(Duration.ZERO);
      Thread.sleep(duration);
      return;
    }
    ControlLease lease = context.control().acquireLease(duration);
    boolean holding = lease.getHolder().equals(context.node().self().name());
    if (!holding || lease.getToken() != publisherToken) {
      stopPublisher();
    }
    if (holding && publisherThread == null) {
      LOGGER.info("Acquired the lease with token {}", lease.getToken());
      publisherToken = lease.getToken();
      publisherThread =
          ShufflerNode.startLoop(
              "epoch-publisher", new EpochPublisher(context, lease.getToken())::publishEpochs);
    }
  }

  private void stopPublisher() throws InterruptedException {
    Thread thread = publisherThread;
    if (thread != null) {
      thread.interrupt();
      thread.join();
      publisherThread = null;
    }
  }
}
