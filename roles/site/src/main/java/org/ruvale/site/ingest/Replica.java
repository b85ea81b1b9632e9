package org.ruvale.site.ingest;

import static org.ruvale.error.ErrorCode.DISK_FULL;
import static org.ruvale.error.ErrorCode.UNAVAILABLE;

import java.io.IOException;
import java.time.Duration;
import org.ruvale.controlclient.ControlClient;
import org.ruvale.controlclient.EventTypes;
import org.ruvale.controlclient.NetworkState;
import org.ruvale.controlclient.Restores;
import org.ruvale.error.RefusedException;
import org.ruvale.node.Failpoints;
import org.ruvale.site.SiteDirectory;
import org.ruvale.site.log.BatchLog;
import org.ruvale.site.log.LogFollower;
import org.ruvale.site.optout.OptOutStore;
import org.ruvale.site.segment.Segment;
import org.ruvale.storage.FileOutput;
import org.ruvale.storage.ReplicatedStore;
import org.ruvale.storage.StoredFile;
import org.ruvale.wire.ControlRestore;
import org.ruvale.wire.ControlWatermark;

/** This replica's view of the site's log, and the steps by which a new segment becomes durable. */
record Replica(
    Ingester.Environment environment,
    ReplicatedStore store,
    ControlClient control,
    BatchLog log,
    LogFollower follower,
    OptOutStore optOuts) {
  private static final Duration CATCH_UP_TIMEOUT = Duration.ofSeconds(30);

  /** Returns the end of the site's log, from a linearizable read that also updates the opt-outs. */
  ControlWatermark readHead() {
    NetworkState state = control.readState();
    optOuts.synchronizeList(state);
    return state.getHead(environment.site());
  }

  /** Returns the rows of this replica's log, once it has every batch that is committed now. */
  long catchUpWithLog() {
    requireRows(readHead().getRowCount());
    return log.getRowCount();
  }

  /** Waits until this replica holds the first {@code rowCount} rows, or refuses. */
  void requireRows(long rowCount) {
    if (!follower.awaitRows(rowCount, CATCH_UP_TIMEOUT)) {
      throw new RefusedException(
          UNAVAILABLE, "This replica has not caught up with the site's " + rowCount + " rows");
    }
  }

  /** While a restore collects the lost batches, this replica's log may lack some of them. */
  void checkRestoreIsCollected() {
    if (Restores.getRestore(control.getState()).getPhase() == ControlRestore.Phase.COLLECTING) {
      throw new RefusedException(UNAVAILABLE, "Control is being restored; nothing was committed");
    }
  }

  StoredFile storeSegment(ChangeSet changes) throws IOException, InterruptedException {
    if (changes.usesEventTypes()) {
      EventTypes.markUsed(control);
    }
    log.prepareUpload();
    StoredFile file;
    try (FileOutput segment = store.getLocalStore().create(Segment.FORMAT)) {
      changes.writeSegment(segment, environment.threadCount());
      file =
          segment.commit(digest ->
              SiteDirectory.getSegmentName(environment.secrets().computeBatchDigest(digest)));
    }
    Failpoints.hit("site.segment-stored");
    replicateSegment(file);
    Failpoints.hit("site.segment-replicated");
    return file;
  }

  private void replicateSegment(StoredFile file) throws InterruptedException {
    try {
      store.replicate(file);
    } catch (IOException e) {
      boolean isFull = ReplicatedStore.isPeerDiskFull(e);
      throw new RefusedException(
          isFull ? DISK_FULL : UNAVAILABLE,
          "The batch was not committed, as it needs a second replica. " + e.getMessage());
    }
  }
}
