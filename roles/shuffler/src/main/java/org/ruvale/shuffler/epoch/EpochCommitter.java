package org.ruvale.shuffler.epoch;

import java.io.IOException;
import java.util.List;
import org.ruvale.protocol.control.NetworkState;
import org.ruvale.protocol.node.Failpoints;
import org.ruvale.protocol.wire.ControlEpoch;
import org.ruvale.protocol.wire.LayoutManifest;
import org.ruvale.protocol.wire.ShufflerGeneration;
import org.ruvale.protocol.wire.ShufflerPlan;
import org.ruvale.protocol.wire.ShufflerState;
import org.ruvale.shuffler.layout.LayoutEditor;
import org.ruvale.shuffler.layout.StoredSegment;

/** Stores the layout of a draft, and publishes it in one fenced control entry. */
final class EpochCommitter {
  /** The clusters do not cover the live records exactly once, so they must not be published. */
  static final class InconsistentClustersException extends IOException {
    private static final long serialVersionUID = 1;

    InconsistentClustersException(long rowCount, long expectedRowCount) {
      super("The layout has " + rowCount + " live rows, expected " + expectedRowCount);
    }
  }

  private final ShufflerContext context;
  private final long leaseToken;

  EpochCommitter(ShufflerContext context, long leaseToken) {
    this.context = context;
    this.leaseToken = leaseToken;
  }

  /** Publishes the epoch after {@code previous}, which is unusable afterwards, even on failure. */
  PublishedState publishDraft(
      PublishedState previous,
      EpochBuilder.Draft draft,
      ShufflerPlan plan,
      List<Double> recentRowCounts)
      throws IOException, InterruptedException {
    long startNanos = System.nanoTime();
    LayoutEditor editor = previous.editor();
    ShufflerGeneration generation = draft.generation().state();
    ShufflerGeneration before = previous.generation().state();
    boolean isNewGeneration =
        generation.getPosition().getGeneration() != before.getPosition().getGeneration();
    LayoutManifest manifest =
        editor.applyClusters(
            draft.clusters(),
            draft.removedSerials(),
            draft.generation(),
            isNewGeneration && draft.generation().countRows() > previous.generation().countRows());
    long rowCount = editor.listSegments().stream().mapToLong(StoredSegment::getLiveRowCount).sum();
    if (rowCount != draft.generation().countLiveRecords()) {
      throw new InconsistentClustersException(rowCount, draft.generation().countLiveRecords());
    }
    context.status().recordPhase("layout", startNanos);
    Failpoints.hit("shuffler.layout-replicated");

    startNanos = System.nanoTime();
    boolean relinked = isNewGeneration || !generation.getModel().equals(before.getModel());
    ControlEpoch.Builder proposal = ControlEpoch.newBuilder();
    if (generation.getQuality().hasReleased()) {
      proposal.setLinkage(generation.getQuality().getReleased());
    }
    ControlEpoch epoch =
        publishEpoch(
            proposal
                .setNumber(previous.epoch().getNumber() + 1)
                .addAllWatermarks(plan.getWatermarksList())
                .setCutAtMillis(plan.getPlannedAtMillis())
                .setConfigurationVersion(context.node().network().version())
                .setModelVersion(previous.epoch().getModelVersion() + (relinked ? 1 : 0))
                .setLayout(manifest.toByteString())
                .setKeyVersion(generation.getKeyVersion())
                .build(),
            ShufflerState.newBuilder()
                .setFormatVersion(LinkageRegisters.FORMAT_VERSION)
                .setGeneration(generation)
                .setNextPersonId(editor.getNextPersonId())
                .addAllRecentRowCounts(recentRowCounts)
                .build());
    context.status().recordPhase("publish", startNanos);
    Failpoints.hit("shuffler.epoch-published");
    return new PublishedState(epoch, draft.generation(), editor, draft.viewId(), true, true);
  }

  private ControlEpoch publishEpoch(ControlEpoch epoch, ShufflerState state) {
    NetworkState network = context.control().getState();
    return context
        .control()
        .publishEpoch(
            leaseToken,
            epoch,
            List.of(LinkageRegisters.createWrite(network, LinkageRegisters.STATE_KEY, state)));
  }
}
