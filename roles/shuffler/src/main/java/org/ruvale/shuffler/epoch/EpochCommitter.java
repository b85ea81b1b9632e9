package org.ruvale.shuffler.epoch;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.List;
import java.util.OptionalLong;
import org.ruvale.config.Role;
import org.ruvale.controlclient.NetworkState;
import org.ruvale.node.Failpoints;
import org.ruvale.node.NodeContext;
import org.ruvale.shuffler.layout.LayoutEditor;
import org.ruvale.shuffler.layout.StoredRows;
import org.ruvale.shuffler.layout.StoredSegment;
import org.ruvale.shuffler.ledger.Generation;
import org.ruvale.shuffler.mix.SiteUnavailableException;
import org.ruvale.wire.ControlEpoch;
import org.ruvale.wire.ControlWatermark;
import org.ruvale.wire.LayoutManifest;
import org.ruvale.wire.ShufflerGeneration;
import org.ruvale.wire.ShufflerPlan;
import org.ruvale.wire.ShufflerState;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Stores the layout of a draft, and publishes it in one fenced control entry. */
final class EpochCommitter {
  private static final Logger LOGGER = LoggerFactory.getLogger(EpochCommitter.class);

  /** The clusters do not cover the live records exactly once, so they must not be published. */
  static final class InconsistentClustersException extends IOException {
    private static final long serialVersionUID = 1;

    InconsistentClustersException(String message) {
      super(message);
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
        isNewGeneration && generation.getKeyVersion() != before.getKeyVersion()
            ? editor.rewriteLayout(draft.clusters(), draft.removedSerials(), draft.generation())
            : editor.applyClusters(
                draft.clusters(), draft.removedSerials(), draft.generation(), isNewGeneration);
    StoredRows.Summary rows = editor.summarizeStoredRows(manifest);
    checkLiveRows(rows, draft.generation(), plan);
    new LayoutCopies(context).awaitTwoCopies(FileReconciler.listLayoutDigests(manifest));
    context.status().recordPhase("layout", startNanos);
    Failpoints.hit("shuffler.layout-replicated");

    boolean relinked = isNewGeneration || !generation.getModel().equals(before.getModel());
    ControlEpoch proposed =
        ControlEpoch.newBuilder()
            .setNumber(previous.epoch().getNumber() + 1)
            .addAllWatermarks(plan.getWatermarksList())
            .setCutAtMillis(plan.getPlannedAtMillis())
            // It must not fall, or an older description would decide the excluded sites.
            .setConfigurationVersion(
                Math.max(
                    context.node().network().version(), previous.epoch().getConfigurationVersion()))
            .setModelVersion(previous.epoch().getModelVersion() + (relinked ? 1 : 0))
            .setLayout(manifest.toByteString())
            .setKeyVersion(generation.getKeyVersion())
            .build();
    startNanos = System.nanoTime();
    indexLayout(proposed, previous.epoch(), editor);
    context.status().recordPhase("index", startNanos);

    startNanos = System.nanoTime();
    ControlEpoch epoch =
        publishEpoch(
            proposed,
            ShufflerState.newBuilder()
                .setFormatVersion(LinkageRegisters.FORMAT_VERSION)
                .setGeneration(generation)
                .setNextPersonId(editor.getNextPersonId())
                .addAllRecentRowCounts(recentRowCounts)
                .putAllLiveRowDigests(rows.digestsBySite())
                .build());
    context.status().recordPhase("publish", startNanos);
    Failpoints.hit("shuffler.epoch-published");
    return new PublishedState(epoch, draft.generation(), editor, draft.viewId(), true);
  }

  private void indexLayout(ControlEpoch proposed, ControlEpoch previous, LayoutEditor editor)
      throws IOException, InterruptedException {
    List<ByteString> oldDigests =
        LayoutManifest.parseFrom(previous.getLayout()).getSegmentDigestsList();
    long newSlotCount =
        editor.listSegments().stream()
            .filter(segment -> !oldDigests.contains(segment.getDigest()))
            .mapToLong(StoredSegment::getTotalSlotCount)
            .sum();
    NodeContext node = context.node();
    new WorkerIndexes(
            Lists.transform(node.network().getNodes(Role.AGGREGATOR), node.channels()::getChannel),
            WorkerIndexes.DEFAULT_TIMEOUT)
        .indexLayout(proposed, newSlotCount);
  }

  /** Compares the stored layout with the ledger, and with what each site's last batch says. */
  private void checkLiveRows(StoredRows.Summary rows, Generation generation, ShufflerPlan plan)
      throws IOException, InterruptedException {
    if (rows.rowCount() != generation.countLiveRecords()) {
      throw new InconsistentClustersException(
          "The layout has %d live rows, expected %d"
              .formatted(rows.rowCount(), generation.countLiveRecords()));
    }
    for (int site = 0; site < plan.getWatermarksCount(); site++) {
      ControlWatermark end = plan.getWatermarks(site);
      OptionalLong expected = findExpectedDigest(site, plan);
      if (expected.isPresent()
          && expected.getAsLong() != rows.digestsBySite().getOrDefault(site, 0L)) {
        throw new InconsistentClustersException(
            "The layout's rows of %s differ from the live_row_digest of its batch %d"
                .formatted(end.getSite(), end.getBatchCount() - 1));
      }
    }
  }

  private OptionalLong findExpectedDigest(int siteIndex, ShufflerPlan plan)
      throws IOException, InterruptedException {
    ControlWatermark end = plan.getWatermarks(siteIndex);
    if (end.getExcluded()) {
      return OptionalLong.of(0);
    }
    if (plan.containsLiveRowDigests(siteIndex)) {
      return OptionalLong.of(plan.getLiveRowDigestsOrThrow(siteIndex));
    }
    return end.getDeferredCount() == 0
        ? context.findRecordedDigest(end)
        : findDigestWithoutDeferredRows(end);
  }

  /**
   * A batch's digest also covers the deferred batches, so the site computes this one. No epoch
   * waits for it: without the site, the digest of the acknowledgement or the previous epoch
   * applies.
   */
  private OptionalLong findDigestWithoutDeferredRows(ControlWatermark end)
      throws IOException, InterruptedException {
    if (context.sites().isAvailable(end.getSite())) {
      try {
        return OptionalLong.of(context.sites().computeLiveRowDigest(end));
      } catch (SiteUnavailableException e) {
        LOGGER.warn("Checking the layout without a site: {}", e.getMessage());
      }
    }
    return context.createBacklog(context.control().getState()).findLiveRowDigest(end);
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
