package org.ruvale.shuffler.epoch;

import com.google.common.collect.Sets;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Future;
import org.ruvale.protocol.control.NetworkState;
import org.ruvale.protocol.node.Failpoints;
import org.ruvale.protocol.node.TaskGroup;
import org.ruvale.protocol.wire.ControlEpoch;
import org.ruvale.protocol.wire.LayoutManifest;
import org.ruvale.protocol.wire.ShufflerGeneration;
import org.ruvale.protocol.wire.ShufflerLedgerFile;
import org.ruvale.protocol.wire.ShufflerPlan;
import org.ruvale.protocol.wire.ShufflerState;
import org.ruvale.shuffler.layout.LayoutEditor;
import org.ruvale.shuffler.layout.StoredSegment;
import org.ruvale.shuffler.ledger.Generation;
import org.ruvale.shuffler.ledger.LedgerFiles;
import org.ruvale.shuffler.ledger.RecordLedger;
import org.ruvale.storage.StoredFile;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Stores the files of a draft on two shufflers, and publishes it in one fenced control entry. */
final class EpochCommitter {
  private static final Logger LOGGER = LoggerFactory.getLogger(EpochCommitter.class);

  /** The clusters do not cover the live records exactly once, so they must not be published. */
  static final class InconsistentClustersException extends IOException {
    private static final long serialVersionUID = 1;

    InconsistentClustersException(long rowCount, long expectedRowCount) {
      super("The layout has " + rowCount + " live rows, expected " + expectedRowCount);
    }
  }

  private final ShufflerContext context;
  private final long leaseToken;

  /** The files of the latest epoch that no peer has confirmed. */
  private final Set<ByteString> uncopiedDigests = new HashSet<>();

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
    RecordLedger ledger = draft.generation().ledger();
    ShufflerGeneration.Builder generation = draft.generation().state().toBuilder();
    LayoutManifest manifest;
    try (TaskGroup tasks = new TaskGroup()) {
      Future<List<ShufflerLedgerFile>> writing =
          tasks.startTask(() ->
              LedgerFiles.writeLedger(
                  ledger, draft.generation().state().getLedgerFilesList(), context.files()));
      if (draft.generation().getPosition().getGeneration()
              != previous.generation().getPosition().getGeneration()
          && draft.generation().countRows() > previous.generation().countRows()) {
        editor.maskAbsentPersons(draft.clusters(), ledger);
      }
      manifest = editor.applyClusters(draft.clusters(), draft.removedSerials(), ledger);
      generation.clearLedgerFiles().addAllLedgerFiles(TaskGroup.awaitResult(writing));
    }
    long rowCount = editor.listSegments().stream().mapToLong(StoredSegment::getLiveRowCount).sum();
    if (rowCount != draft.generation().countLiveRecords()) {
      throw new InconsistentClustersException(rowCount, draft.generation().countLiveRecords());
    }
    context.status().recordPhase("layout", startNanos);
    Failpoints.hit("shuffler.layout-stored");

    startNanos = System.nanoTime();
    ShufflerGeneration before = previous.generation().state();
    Set<ByteString> digests = FileReconciler.listDigests(manifest, generation.build());
    LayoutManifest previousManifest = LayoutManifest.parseFrom(previous.epoch().getLayout());
    uncopiedDigests.retainAll(digests);
    uncopiedDigests.addAll(
        Sets.difference(digests, FileReconciler.listDigests(previousManifest, before)));
    replicateFiles();
    Failpoints.hit("shuffler.layout-replicated");
    boolean relinked =
        generation.getPosition().getGeneration() != before.getPosition().getGeneration()
            || !generation.getModel().equals(before.getModel());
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
    return new PublishedState(
        epoch, new Generation(generation.build(), ledger), editor, draft.viewId(), true, true);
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

  /**
   * Copies the uncopied files to one live peer. Without one the epoch is published all the same:
   * everything in these files can be recomputed from the sites, and a peer that returns fetches
   * them.
   */
  private void replicateFiles() throws IOException, InterruptedException {
    List<StoredFile> files;
    try (TaskGroup tasks = new TaskGroup()) {
      files =
          TaskGroup.awaitResults(
              uncopiedDigests.stream()
                  .map(digest -> tasks.startTask(() -> context.files().verifyFile(digest)))
                  .toList());
    }
    if (context.copyToPeer(files)) {
      uncopiedDigests.clear();
    } else {
      LOGGER.warn("No other shuffler has a copy of the epoch's files");
    }
  }
}
