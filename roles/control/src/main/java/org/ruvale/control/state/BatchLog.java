package org.ruvale.control.state;

import com.google.protobuf.UInt64Value;
import java.util.List;
import java.util.Optional;
import java.util.stream.LongStream;
import org.ruvale.controlclient.ControlDigests;
import org.ruvale.controlclient.NetworkState;
import org.ruvale.error.ErrorCode;
import org.ruvale.wire.ControlBatch;
import org.ruvale.wire.ControlDeferredRows;
import org.ruvale.wire.ControlWatermark;

/** Each site's append-only sequence of batches. */
record BatchLog(Transaction transaction) {
  private static final int MAX_KEY_BYTES = 512;
  private static final int MAX_DIGEST_BYTES = 64;
  private static final int MAX_METADATA_BYTES = 16 << 10;
  private static final long MAX_BATCH_ROWS = 1L << 40;
  private static final int PAGE_SIZE = 1000;

  ControlBatch commitBatch(ControlBatch batch, long timeMillis) {
    Checks.checkRequest(
        !batch.getIdempotencyKey().isEmpty() && !batch.getDigest().isEmpty(),
        "A batch needs an idempotency_key and a digest");
    Checks.checkRequest(
        batch.getRowCount() >= 0 && batch.getRowCount() <= MAX_BATCH_ROWS,
        "row_count %d is out of range",
        batch.getRowCount());
    Checks.checkSize("idempotency_key", batch.getIdempotencyKeyBytes().size(), MAX_KEY_BYTES);
    Checks.checkSize("digest", batch.getDigest().size(), MAX_DIGEST_BYTES);
    Checks.checkSize("metadata", batch.getMetadata().size(), MAX_METADATA_BYTES);
    String site = batch.getSite();
    Optional<ControlBatch> earlier = findBatch(site, batch.getIdempotencyKey());
    if (earlier.isPresent()) {
      return earlier.get();
    }
    ControlWatermark head = getHead(site);
    Checks.checkState(
        batch.getSequence() == head.getBatchCount(),
        ErrorCode.CONFLICT,
        "The batch has sequence %d, but %s has %d batches",
        batch.getSequence(),
        site,
        head.getBatchCount());
    ControlBatch committed =
        batch.toBuilder()
            .setFirstRow(head.getRowCount())
            .setChainedDigest(
                ControlDigests.chainBatch(
                    head.getChainedDigest(), batch.getDigest(), batch.getRowCount()))
            .setCommittedAtMillis(timeMillis)
            .clearEpoch()
            .build();
    putBatch(committed);
    transaction.putMessage(
        formatIndexKey(site, batch.getIdempotencyKey()), UInt64Value.of(batch.getSequence()));
    long since = head.getUnpublishedSinceMillis();
    putHead(getWatermark(site, batch.getSequence() + 1), since == 0 ? timeMillis : since);
    return committed;
  }

  Optional<ControlBatch> findBatch(String site, String idempotencyKey) {
    return transaction
        .findMessage(formatIndexKey(site, idempotencyKey), UInt64Value.parser())
        .map(sequence -> getBatch(site, sequence.getValue()));
  }

  List<ControlBatch> listBatches(String site, long fromSequence) {
    return transaction.scanMessages(
        "batch/" + site + "/",
        Transaction.formatAscending(fromSequence),
        PAGE_SIZE,
        ControlBatch.parser());
  }

  List<ControlWatermark> listHeads() {
    return transaction.scanMessages("head/", ControlWatermark.parser());
  }

  /** Returns the watermark after the first {@code batchCount} batches of {@code site}. */
  ControlWatermark getWatermark(String site, long batchCount) {
    var watermark = ControlWatermark.newBuilder().setSite(site).setBatchCount(batchCount);
    if (batchCount != 0) {
      ControlBatch last = getBatch(site, batchCount - 1);
      watermark
          .setRowCount(last.getFirstRow() + last.getRowCount())
          .setReplacingRowCount(last.getReplacingRowCount())
          .setDiscardedRowCount(last.getDiscardedRowCount())
          .setLostRecordCount(last.getLostRecordCount())
          .setChainedDigest(last.getChainedDigest())
          .setCommittedAtMillis(last.getCommittedAtMillis());
    }
    return watermark.build();
  }

  /** Checks that {@code after} defers only suffixes of batches, and no row of {@code before}. */
  void checkDeferredRows(ControlWatermark before, ControlWatermark after) {
    long previousSequence = -1;
    for (ControlDeferredRows rows : after.getDeferredList()) {
      ControlBatch batch = getBatch(after.getSite(), rows.getSequence());
      long firstUnpublishedRow =
          before.getDeferredList().stream()
              .filter(earlier -> earlier.getSequence() == rows.getSequence())
              .mapToLong(ControlDeferredRows::getFirstRow)
              .findAny()
              .orElse(Math.max(batch.getFirstRow(), before.getRowCount()));
      Checks.checkRequest(
          rows.getSequence() > previousSequence
              && rows.getSequence() < after.getBatchCount()
              && rows.getFirstRow() >= firstUnpublishedRow
              && rows.getFirstRow() < rows.getEndRow()
              && rows.getEndRow() == batch.getFirstRow() + batch.getRowCount(),
          "The deferred rows %d to %d of %s are out of order, or no unpublished suffix of batch %d",
          rows.getFirstRow(),
          rows.getEndRow(),
          after.getSite(),
          rows.getSequence());
      previousSequence = rows.getSequence();
    }
  }

  /** Records {@code epoch} as the first that contains the batches that {@code after} completes. */
  void markPublished(ControlWatermark before, ControlWatermark after, long epoch) {
    String site = after.getSite();
    long fromSequence = before.getBatchCount();
    long toSequence = after.getBatchCount();
    LongStream.concat(
            before.getDeferredList().stream().mapToLong(ControlDeferredRows::getSequence),
            LongStream.range(fromSequence, toSequence))
        .filter(sequence -> NetworkState.containsBatch(after, sequence))
        .forEach(
            sequence -> putBatch(getBatch(site, sequence).toBuilder().setEpoch(epoch).build()));
    if (fromSequence < toSequence || before.getDeferredCount() > 0) {
      ControlWatermark head = getHead(site);
      long sequence = NetworkState.findFirstIncompleteBatch(after);
      putHead(
          head,
          sequence == head.getBatchCount() ? 0 : getBatch(site, sequence).getCommittedAtMillis());
    }
  }

  /** Returns the {@code last_contained_at_millis} of an epoch's {@code watermark}. */
  long getLastContainedTime(ControlWatermark watermark) {
    long sequence = watermark.getBatchCount() - 1;
    while (sequence >= 0 && !NetworkState.containsBatch(watermark, sequence)) {
      sequence--;
    }
    return sequence < 0 || sequence == watermark.getBatchCount() - 1
        ? 0
        : getBatch(watermark.getSite(), sequence).getCommittedAtMillis();
  }

  /** Returns whether {@code watermark} has only some rows of a batch, as release 0.2.0 allowed. */
  boolean hasPartialBatch(ControlWatermark watermark) {
    return watermark.getDeferredList().stream()
        .anyMatch(rows ->
            rows.getFirstRow() > getBatch(watermark.getSite(), rows.getSequence()).getFirstRow());
  }

  private void putHead(ControlWatermark watermark, long unpublishedSinceMillis) {
    ControlWatermark head =
        watermark.toBuilder().setUnpublishedSinceMillis(unpublishedSinceMillis).build();
    transaction.putMessage("head/" + head.getSite(), head);
    transaction.getUpdate().addHeads(head);
  }

  ControlWatermark getHead(String site) {
    return transaction
        .findMessage("head/" + site, ControlWatermark.parser())
        .orElse(ControlWatermark.getDefaultInstance());
  }

  private ControlBatch getBatch(String site, long sequence) {
    Optional<ControlBatch> batch =
        transaction.findMessage(formatBatchKey(site, sequence), ControlBatch.parser());
    Checks.checkRequest(batch.isPresent(), "%s has no batch with sequence %d", site, sequence);
    return batch.orElseThrow();
  }

  private void putBatch(ControlBatch batch) {
    transaction.putMessage(formatBatchKey(batch.getSite(), batch.getSequence()), batch);
  }

  private static String formatBatchKey(String site, long sequence) {
    return "batch/" + site + "/" + Transaction.formatAscending(sequence);
  }

  private static String formatIndexKey(String site, String idempotencyKey) {
    return "batch-key/" + site + "/" + idempotencyKey;
  }
}
