package org.ruvale.shuffler.epoch;

import com.google.common.base.Throwables;
import java.io.IOException;
import java.time.Duration;
import org.ruvale.config.Role;
import org.ruvale.controlclient.NetworkState;
import org.ruvale.node.Backoff;
import org.ruvale.node.TaskGroup;
import org.ruvale.shuffler.files.ShufflerFiles;
import org.ruvale.shuffler.layout.LayoutEditor;
import org.ruvale.shuffler.layout.MergePolicy;
import org.ruvale.shuffler.ledger.Generation;
import org.ruvale.shuffler.ledger.LedgerFiles;
import org.ruvale.shuffler.ledger.RecordLedger;
import org.ruvale.storage.DiskFullException;
import org.ruvale.wire.ControlEpoch;
import org.ruvale.wire.ShufflerState;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The lease holder's copy of the latest epoch.
 *
 * @param viewId a view of this epoch that the linkers may have, or 0
 * @param editor is empty if the layout's files are lost
 * @param hasLedger false if the generation cannot be continued, and must be replaced by a relink
 */
record PublishedState(
    ControlEpoch epoch,
    Generation generation,
    LayoutEditor editor,
    long viewId,
    boolean hasLedger) {
  private static final Logger LOGGER = LoggerFactory.getLogger(PublishedState.class);
  private static final Backoff BACKOFF = new Backoff(Duration.ofMillis(250), Duration.ofSeconds(1));

  /** Loads the latest epoch from this node's files or a peer's, or finds that they are lost. */
  static PublishedState loadLatest(ShufflerContext context)
      throws IOException, InterruptedException {
    NetworkState network = context.control().readState();
    ShufflerState state = LinkageRegisters.parseState(network);
    ControlEpoch epoch = network.latestEpoch();
    long startNanos = System.nanoTime();
    for (int retryCount = 0; ; retryCount++) {
      LayoutEditor editor = createEditor(context, state);
      boolean hasLayout = false;
      try (TaskGroup tasks = new TaskGroup()) {
        var ledger =
            tasks.startTask(
                new LedgerFiles(
                        context.files().getPool(), state.getGeneration().getLedgerFilesList())
                    ::readLedger);
        if (epoch.getNumber() > 0) {
          editor.loadLayout(epoch);
        }
        hasLayout = true;
        Generation generation =
            new Generation(state.getGeneration(), TaskGroup.awaitResult(ledger));
        LOGGER.info(
            "Loaded epoch {} in {} ms",
            epoch.getNumber(),
            context.status().recordPhase("load", startNanos));
        return new PublishedState(epoch, generation, editor, 0, true);
      } catch (IOException e) {
        LOGGER.warn("Loading epoch {} failed: {}", epoch.getNumber(), e.getMessage());
        checkOwnDisk(context.files(), e);
      }
      if (context.isLost(Role.SHUFFLER, startNanos)) {
        return new PublishedState(
            epoch,
            new Generation(state.getGeneration(), new RecordLedger()),
            hasLayout ? editor : createEditor(context, state),
            0,
            false);
      }
      BACKOFF.sleepBeforeRetry(retryCount);
    }
  }

  /**
   * Returns this state after a loss. Loading it again could succeed, from the shufflers' caches.
   */
  PublishedState discardLostState(ShufflerContext context, boolean hasLayout) {
    return new PublishedState(
        epoch,
        new Generation(generation.state(), new RecordLedger()),
        hasLayout
            ? editor
            : new LayoutEditor(context.files(), MergePolicy.DEFAULT, editor.getNextPersonId()),
        0,
        false);
  }

  /** Throws if this node cannot store what it fetches, so that {@code failure} proves no loss. */
  static void checkOwnDisk(ShufflerFiles files, IOException failure) throws IOException {
    if (Throwables.getCausalChain(failure).stream().anyMatch(DiskFullException.class::isInstance)) {
      throw failure;
    }
    // No epoch references this file, so it is deleted after the grace period.
    var _ = files.writeLocalFile(new byte[1]);
  }

  private static LayoutEditor createEditor(ShufflerContext context, ShufflerState state) {
    return new LayoutEditor(
        context.files(), MergePolicy.DEFAULT, Math.max(1, state.getNextPersonId()));
  }
}
