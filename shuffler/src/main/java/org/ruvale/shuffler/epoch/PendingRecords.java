package org.ruvale.shuffler.epoch;

import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.nio.ByteBuffer;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.ruvale.protocol.wire.SiteEncodingBlock;
import org.ruvale.shuffler.ledger.Generation;
import org.ruvale.shuffler.ledger.RecordToken;
import org.ruvale.shuffler.mix.SiteUnavailableException;

/**
 * Counts what the linkers would see of each site's unpublished rows. Row counts overstate it: a mix
 * has one encoding for all rows of a record, and none for a withdrawal. Not thread-safe.
 */
final class PendingRecords {
  private static final int MAX_PULLED_ROW_COUNT = 1 << 18;

  /** Returns blocks with only the record tokens and withdrawals of a site's rows. */
  interface TokenSource {
    List<SiteEncodingBlock> pullTokens(int siteIndex, int firstRow, int endRow, int keyVersion)
        throws SiteUnavailableException, InterruptedException;
  }

  /**
   * Distinct records, by the effect of their last row.
   *
   * @param addedCount encodings with a record token that the linkers have not seen
   * @param replacedCount encodings with a record token that they have seen
   * @param withdrawnCount withdrawals of a record token that they have seen
   */
  record Counts(long addedCount, long replacedCount, long withdrawnCount) {
    static final Counts ZERO = new Counts(0, 0, 0);

    Counts addCounts(Counts other, int factor) {
      return new Counts(
          addedCount + factor * other.addedCount,
          replacedCount + factor * other.replacedCount,
          withdrawnCount + factor * other.withdrawnCount);
    }

    long countEncodings() {
      return addedCount + replacedCount;
    }
  }

  /** The counts of a site's rows from its watermark up to {@code endRow}. */
  private static final class Tally {
    // 64 bits of each token, by its last row. A collision only changes a count by one.
    final LongSet encodedTokens = new LongOpenHashSet();
    final LongSet withdrawnTokens = new LongOpenHashSet();
    final int firstRow;
    int endRow;
    Counts counts = Counts.ZERO;

    Tally(int firstRow) {
      this.firstRow = firstRow;
      endRow = firstRow;
    }
  }

  private final TokenSource sites;
  private final Map<Integer, Tally> talliesBySite = new HashMap<>();

  PendingRecords(TokenSource sites) {
    this.sites = sites;
  }

  /** Counts a site's rows after {@code published}, up to {@code endRow}. It pulls each row once. */
  Counts countRecords(Generation published, int siteIndex, int endRow)
      throws SiteUnavailableException, InterruptedException {
    discardPublishedRows(published);
    published.rollBackLedger();
    Tally tally = talliesBySite.get(siteIndex);
    if (tally == null || tally.endRow > endRow) {
      tally = new Tally(published.getRowCount(siteIndex));
      talliesBySite.put(siteIndex, tally);
    }
    while (tally.endRow < endRow) {
      int pullEndRow = tally.endRow + Math.min(endRow - tally.endRow, MAX_PULLED_ROW_COUNT);
      int keyVersion = published.state().getKeyVersion();
      for (var block : sites.pullTokens(siteIndex, tally.endRow, pullEndRow, keyVersion)) {
        addBlock(tally, block, published);
      }
      tally.endRow = pullEndRow;
    }
    return tally.counts;
  }

  /** Frees the counts of the sites whose watermark has moved. */
  void discardPublishedRows(Generation published) {
    talliesBySite
        .entrySet()
        .removeIf(tally -> tally.getValue().firstRow != published.getRowCount(tally.getKey()));
  }

  private static void addBlock(Tally tally, SiteEncodingBlock block, Generation published) {
    BitSet withdrawals = BitSet.valueOf(block.getWithdrawals().asReadOnlyByteBuffer());
    ByteBuffer tokens = block.getRecordTokens().asReadOnlyByteBuffer();
    for (int index = 0; index < block.getRowCount(); index++) {
      RecordToken token = RecordToken.readToken(tokens);
      boolean isKnown = published.ledger().containsToken(token);
      boolean wasWithdrawn = tally.withdrawnTokens.remove(token.low());
      if (wasWithdrawn || tally.encodedTokens.remove(token.low())) {
        tally.counts = tally.counts.addCounts(countRow(isKnown, wasWithdrawn), -1);
      }
      (withdrawals.get(index) ? tally.withdrawnTokens : tally.encodedTokens).add(token.low());
      tally.counts = tally.counts.addCounts(countRow(isKnown, withdrawals.get(index)), 1);
    }
  }

  private static Counts countRow(boolean isKnown, boolean isWithdrawal) {
    if (isWithdrawal) {
      return isKnown ? new Counts(0, 0, 1) : Counts.ZERO;
    }
    return isKnown ? new Counts(0, 1, 0) : new Counts(1, 0, 0);
  }
}
