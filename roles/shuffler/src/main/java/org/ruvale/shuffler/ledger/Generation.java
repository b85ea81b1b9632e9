package org.ruvale.shuffler.ledger;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import com.google.protobuf.ByteString;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.ruvale.mix.CollisionEstimate;
import org.ruvale.wire.ControlWatermark;
import org.ruvale.wire.LinkerPosition;
import org.ruvale.wire.ShufflerBlocks;
import org.ruvale.wire.ShufflerGeneration;
import org.ruvale.wire.SiteEncodingRequest;

/**
 * A generation at one position. Its positions share one ledger, which can thus be longer than
 * {@code state} says.
 */
public record Generation(ShufflerGeneration state, RecordLedger ledger) {
  public static Generation createEmpty(long generationId, int keyVersion) {
    return new Generation(
        ShufflerGeneration.newBuilder()
            .setPosition(LinkerPosition.newBuilder().setGeneration(generationId))
            .setKeyVersion(keyVersion)
            .build(),
        new RecordLedger());
  }

  /**
   * Returns an empty generation with this model and salt, for a network of {@code rowCount} rows.
   * In another size class it has no model, so that it gets that class's model and row limit.
   */
  public Generation createSuccessor(long generationId, int keyVersion, long rowCount) {
    ShufflerGeneration model =
        exceedsSizeClass(rowCount)
            ? ShufflerGeneration.newBuilder().setModelRevision(state.getModelRevision()).build()
            : state;
    return createEmpty(generationId, keyVersion)
        .withBlocks(state.getBlocks())
        .withModelOf(model)
        .withSalt(state.getSalt());
  }

  public Generation withSalt(ByteString salt) {
    return new Generation(state.toBuilder().setSalt(salt).build(), ledger);
  }

  public LinkerPosition getPosition() {
    return state.getPosition();
  }

  public int getRowCount(int siteIndex) {
    return siteIndex < state.getRowCountsCount() ? state.getRowCounts(siteIndex) : 0;
  }

  /** Returns the indexes of a site's mixed rows. */
  public RangeSet<Long> getMixedRows(int siteIndex) {
    RangeSet<Long> rows = TreeRangeSet.create();
    rows.add(Range.closedOpen(0L, (long) getRowCount(siteIndex)));
    state.getDeferredRowsList().stream()
        .filter(deferred -> deferred.getSiteIndex() == siteIndex)
        .forEach(deferred ->
            rows.remove(Range.closedOpen(deferred.getFirstRow(), deferred.getEndRow())));
    return rows;
  }

  /** Returns a request for consecutive rows that this generation lacks, under its key and salt. */
  public SiteEncodingRequest.Builder createRequest(int siteIndex, long firstRow, long endRow) {
    SiteEncodingRequest.Builder request =
        SiteEncodingRequest.newBuilder()
            .setFirstRow(firstRow)
            .setEndRow(endRow)
            .setKeyVersion(state.getKeyVersion())
            .setSalt(state.getSalt());
    for (Range<Long> rows : getMixedRows(siteIndex).subRangeSet(Range.atLeast(endRow)).asRanges()) {
      request
          .addLaterLinkedRowsBuilder()
          .setFirstRow(rows.lowerEndpoint())
          .setEndRow(rows.upperEndpoint());
    }
    return request;
  }

  /** Returns the rows below all sites' watermarks, replaced, withdrawn and deferred ones too. */
  public long countRows() {
    return sumRowCounts(state.getRowCountsList());
  }

  /** Returns {@link #computeNetworkSize} of the mixed rows. */
  public long getNetworkSize() {
    return state.getNetworkSize() > 0 ? state.getNetworkSize() : countRows();
  }

  /**
   * Returns the size that selects blocks and models: the rows that have added a record. It does not
   * fall with withdrawals, so that a network passes each limit once.
   */
  public static long computeNetworkSize(List<ControlWatermark> watermarks) {
    return watermarks.stream()
        .mapToLong(watermark -> watermark.getRowCount() - watermark.getReplacingRowCount())
        .sum();
  }

  public static List<Integer> listRowCounts(List<ControlWatermark> watermarks) {
    return watermarks.stream()
        .map(watermark -> watermark.getExcluded() ? 0 : Math.toIntExact(watermark.getRowCount()))
        .toList();
  }

  public static long sumRowCounts(List<Integer> rowCounts) {
    return rowCounts.stream().mapToLong(Integer::longValue).sum();
  }

  /** Returns whether some encodings have blocks that a network of {@code rowCount} rows lacks. */
  public boolean hasObsoleteEncodings(long rowCount) {
    return state.getHasStaleBlocks() || exceedsSizeClass(rowCount);
  }

  private boolean exceedsSizeClass(long rowCount) {
    return LongStream.of(state.getMaxSmallRowCount(), state.getMaxMidSizeRowCount())
        .anyMatch(limit -> limit > 0 && rowCount > limit);
  }

  public int countLiveRecords() {
    return getPosition().getSerialCount() - state.getRemovalCount();
  }

  /** Returns this generation with the model that was selected for {@code source}. */
  public Generation withModelOf(ShufflerGeneration source) {
    return new Generation(
        state.toBuilder()
            .setModel(source.getModel())
            .setModelMaxRowCount(source.getModelMaxRowCount())
            .setMaxSmallRowCount(source.getMaxSmallRowCount())
            .setMaxMidSizeRowCount(source.getMaxMidSizeRowCount())
            .setModelRevision(source.getModelRevision())
            .build(),
        ledger);
  }

  /** Returns whether this is a small network whose new rows still get coarse blocks. */
  public boolean usesCoarseBlocks() {
    return state.getMaxSmallRowCount() > 0 && !state.getBlocks().getNarrow();
  }

  /**
   * Returns this generation with the blocks that {@code estimate} selects for its new rows. Narrow
   * blocks stay, since an estimate can lack the site that has the households.
   */
  public Generation withBlocksFor(CollisionEstimate estimate) {
    ShufflerBlocks blocks = state.getBlocks();
    if (!blocks.getNarrow() && !estimate.requiresNarrowBlocks()) {
      return this;
    }
    double relativeShare = Math.max(blocks.getHiddenRelativeShare(), estimate.relativeShare());
    return withBlocks(
        ShufflerBlocks.newBuilder().setNarrow(true).setHiddenRelativeShare(relativeShare).build());
  }

  public Generation withBlocks(ShufflerBlocks blocks) {
    boolean isChanged = blocks.getNarrow() != state.getBlocks().getNarrow() && countRows() > 0;
    return new Generation(
        state.toBuilder()
            .setBlocks(blocks)
            .setHasStaleBlocks(state.getHasStaleBlocks() || isChanged)
            .build(),
        ledger);
  }

  /** Returns this generation, with {@code keyVersion} if it has no mix under another one yet. */
  public Generation withInitialKey(int keyVersion) {
    return getPosition().getMixCount() > 0
        ? this
        : new Generation(state.toBuilder().setKeyVersion(keyVersion).build(), ledger);
  }

  public UndisclosedWithdrawals getUndisclosedWithdrawals() {
    return new UndisclosedWithdrawals(state);
  }

  /**
   * Returns this generation with withdrawals that its next view shows to the linkers.
   *
   * @param maxCounts by site index; all withdrawals of an absent site are disclosed
   */
  public Generation discloseWithdrawals(Map<Integer, Long> maxCounts) {
    return new Generation(getUndisclosedWithdrawals().discloseOldest(maxCounts), ledger);
  }

  /** Undoes whatever was added to the ledger after this position. */
  public void rollBackLedger() {
    ledger.truncateTo(state.getRemovalCount());
  }
}
