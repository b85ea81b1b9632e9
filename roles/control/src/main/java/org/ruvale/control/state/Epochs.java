package org.ruvale.control.state;

import com.google.protobuf.UInt64Value;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import org.ruvale.controlclient.BatchStates;
import org.ruvale.controlclient.ControlDigests;
import org.ruvale.controlclient.NetworkState;
import org.ruvale.error.ErrorCode;
import org.ruvale.wire.ControlEpoch;
import org.ruvale.wire.ControlLogEntry;
import org.ruvale.wire.ControlRegister;
import org.ruvale.wire.ControlUpdate;
import org.ruvale.wire.ControlWatermark;

/**
 * Published epochs. Admission accepts those from the start of the retention window on. An older one
 * is kept while an open query pins it.
 */
record Epochs(Transaction transaction) {
  private static final int MAX_LAYOUT_BYTES = 1 << 20;
  private static final String WINDOW_START_KEY = "epoch-window-start";
  private static final String INDEX_KEY = "epoch-index";

  /**
   * Epochs that expired since the last publication. Control expires epochs as soon as it starts on
   * a backup, before a restore has recovered their later pins.
   */
  private static final String EXPIRED_PREFIX = "expired-epoch/";

  /** Returns the latest epoch and the numbers of the retained ones. */
  ControlUpdate getIndex() {
    return transaction
        .findMessage(INDEX_KEY, ControlUpdate.parser())
        .orElse(ControlUpdate.getDefaultInstance());
  }

  long getLatestNumber() {
    return getIndex().getLatestEpoch().getNumber();
  }

  ControlEpoch publishEpoch(ControlEpoch proposal, ControlLogEntry entry) {
    Checks.checkSize("layout", proposal.getLayout().size(), MAX_LAYOUT_BYTES);
    ControlUpdate index = getIndex();
    ControlEpoch previous = index.getLatestEpoch();
    Checks.checkState(
        proposal.getNumber() == previous.getNumber() + 1,
        ErrorCode.CONFLICT,
        "Cannot publish epoch %d after epoch %d",
        proposal.getNumber(),
        previous.getNumber());
    long minNumber = new Restore(transaction).getMinEpochNumber();
    if (proposal.getNumber() < minNumber) {
      // Recovered results name the skipped numbers.
      proposal = proposal.toBuilder().setNumber(minNumber).build();
      if (entry.getFormatVersion() < Restore.FIRST_WITNESS_FORMAT_VERSION
          || previous.getNumber() == 0) {
        transaction.putMessage(WINDOW_START_KEY, UInt64Value.of(minNumber));
      } else {
        // Shufflers have deleted the files one retention after the lost successor's publication.
        long lostMillis = new Restore(transaction).getLostEpochTimeMillis();
        transaction.putMessage(
            formatReplacedKey(previous.getNumber()),
            UInt64Value.of(Math.max(lostMillis, previous.getPublishedAtMillis())));
      }
    }
    for (ControlWatermark before : previous.getWatermarksList()) {
      long batchCount = NetworkState.getWatermark(proposal, before.getSite()).getBatchCount();
      Checks.checkRequest(
          batchCount >= before.getBatchCount(),
          "The epoch has %d batches of %s, but the previous one has %d",
          batchCount,
          before.getSite(),
          before.getBatchCount());
    }
    checkAcknowledgedBatches(previous, proposal);
    BatchLog batches = new BatchLog(transaction);
    ControlEpoch.Builder builder = proposal.toBuilder().clearWatermarks();
    Set<String> sites = new HashSet<>();
    for (ControlWatermark proposed : proposal.getWatermarksList()) {
      String site = proposed.getSite();
      Checks.checkRequest(sites.add(site), "The epoch has two watermarks of %s", site);
      ControlWatermark watermark = batches.getWatermark(site, proposed.getBatchCount());
      Checks.checkRequest(
          proposed.getRowCount() == 0 || proposed.getRowCount() == watermark.getRowCount(),
          "The epoch has %d rows of %s, but its batches have %d",
          proposed.getRowCount(),
          site,
          watermark.getRowCount());
      ControlWatermark before = NetworkState.getWatermark(previous, site);
      batches.checkDeferredRows(before, proposed);
      Checks.checkRequest(
          !proposed.getExcluded()
              || (proposed.getBatchCount() == before.getBatchCount()
                  && proposed.getDeferredList().equals(before.getDeferredList())),
          "The epoch excludes %s, but adds a batch of it",
          site);
      builder.addWatermarks(
          watermark.toBuilder()
              .addAllDeferred(proposed.getDeferredList())
              .setExcluded(proposed.getExcluded())
              .setLastContainedAtMillis(batches.getLastContainedTime(proposed)));
      batches.markPublished(before, proposed, proposal.getNumber());
    }
    builder.setLayoutDigest(ControlDigests.hashLayout(proposal.getLayout()));
    builder.setContentDigest(ControlDigests.hashEpochContent(builder.build()));
    ControlEpoch epoch = builder.setPublishedAtMillis(entry.getTimeMillis()).build();
    transaction.putMessage(formatKey(epoch.getNumber()), epoch);
    removeExpiredEpochs();
    putIndex(index.toBuilder().setLatestEpoch(epoch).addRetainedEpochs(epoch.getNumber()).build());
    return epoch;
  }

  ControlEpoch getEpoch(long number) {
    Optional<ControlEpoch> epoch =
        transaction.findMessage(formatKey(number), ControlEpoch.parser());
    if (epoch.isEmpty()) {
      checkAdmissible(number);
    }
    return epoch.orElseThrow();
  }

  /** Returns the number and publication time of each epoch in the retention window. */
  List<ControlEpoch> listAdmissibleEpochs() {
    return listWindow().stream()
        .map(number ->
            ControlEpoch.newBuilder()
                .setNumber(number)
                .setPublishedAtMillis(getEpoch(number).getPublishedAtMillis())
                .build())
        .toList();
  }

  void checkAdmissible(long number) {
    long latest = getLatestNumber();
    Checks.checkState(
        latest > 0,
        ErrorCode.EPOCH_UNAVAILABLE,
        "No epoch is published yet. A site must ingest a batch first.");
    Checks.checkState(
        number > 0 && number <= latest,
        ErrorCode.EPOCH_UNAVAILABLE,
        "Epoch %d is not published; the newest is %d",
        number,
        latest);
    Checks.checkState(
        number >= getWindowStart(),
        ErrorCode.EPOCH_EXPIRED,
        "Epoch %d has expired; epochs %d to %d can be queried",
        number,
        getWindowStart(),
        latest);
    Checks.checkState(
        number == latest || getIndex().getRetainedEpochsList().contains(number),
        ErrorCode.EPOCH_EXPIRED,
        "Epoch %d was lost in a restore of control; the newest is %d",
        number,
        latest);
  }

  /** Returns the numbers in the retention window, ascending. It lacks those of lost epochs. */
  private List<Long> listWindow() {
    long start = getWindowStart();
    return getIndex().getRetainedEpochsList().stream().filter(number -> number >= start).toList();
  }

  /** Returns when the successor of epoch {@code number} was published, or earlier if it is lost. */
  private long getReplacedTimeMillis(long number) {
    return transaction
        .findMessage(formatReplacedKey(number), UInt64Value.parser())
        .map(UInt64Value::getValue)
        .orElseGet(() -> getEpoch(number + 1).getPublishedAtMillis());
  }

  private static String formatReplacedKey(long number) {
    return "epoch-replaced/" + Transaction.formatAscending(number);
  }

  /** Moves the retention window, deletes unpinned epochs before it, and reports any change. */
  boolean expireEpochs(ControlLogEntry entry, Set<Long> pinnedEpochs) {
    boolean isReversible = entry.getFormatVersion() >= ProjectCopies.FIRST_FORMAT_VERSION;
    if (isReversible && new Restore(transaction).isCollecting()) {
      return false;
    }
    ControlUpdate index = getIndex();
    long latest = index.getLatestEpoch().getNumber();
    long oldStart = getWindowStart();
    long start = oldStart;
    for (long number : listWindow()) {
      start = number;
      if (number == latest
          || (latest - number < entry.getMaxRetainedEpochs()
              && entry.getTimeMillis() - getReplacedTimeMillis(number)
                  < entry.getEpochRetentionMillis())) {
        break;
      }
    }
    transaction.putMessage(WINDOW_START_KEY, UInt64Value.of(start));
    ControlUpdate.Builder retained = index.toBuilder().clearRetainedEpochs();
    for (long number : index.getRetainedEpochsList()) {
      if (number >= start || pinnedEpochs.contains(number)) {
        retained.addRetainedEpochs(number);
      } else {
        if (isReversible) {
          transaction.putMessage(formatExpiredKey(number), getEpoch(number));
        }
        transaction.deleteMessage(formatKey(number));
      }
    }
    boolean deleted = retained.getRetainedEpochsCount() < index.getRetainedEpochsCount();
    if (deleted) {
      putIndex(retained.build());
    }
    return deleted || start > oldStart;
  }

  /** Retains the epochs that expired since the last publication, outside the retention window. */
  void reinstateExpiredEpochs() {
    List<ControlEpoch> expired = removeExpiredEpochs();
    if (expired.isEmpty()) {
      return;
    }
    ControlUpdate index = getIndex();
    Set<Long> retained = new TreeSet<>(index.getRetainedEpochsList());
    for (ControlEpoch epoch : expired) {
      transaction.putMessage(formatKey(epoch.getNumber()), epoch);
      retained.add(epoch.getNumber());
    }
    putIndex(index.toBuilder().clearRetainedEpochs().addAllRetainedEpochs(retained).build());
  }

  private List<ControlEpoch> removeExpiredEpochs() {
    List<ControlEpoch> expired = transaction.scanMessages(EXPIRED_PREFIX, ControlEpoch.parser());
    expired.forEach(epoch -> transaction.deleteMessage(formatExpiredKey(epoch.getNumber())));
    return expired;
  }

  private static String formatExpiredKey(long number) {
    return EXPIRED_PREFIX + Transaction.formatAscending(number);
  }

  private void checkAcknowledgedBatches(ControlEpoch previous, ControlEpoch proposal) {
    for (ControlRegister register :
        new Registers(transaction).listRegisters(BatchStates.REGISTER_PREFIX)) {
      String site = register.getKey().substring(BatchStates.REGISTER_PREFIX.length());
      ControlWatermark proposed = NetworkState.getWatermark(proposal, site);
      Checks.checkState(
          proposed.getExcluded()
              || BatchStates.parseRegister(NetworkState.getWatermark(previous, site), register)
                  .hasDueBatches(proposed, proposal.getNumber()),
          ErrorCode.CONFLICT,
          "Epoch %d lacks rows of a batch of %s that was acknowledged before its cut",
          proposal.getNumber(),
          site);
    }
  }

  private long getWindowStart() {
    return transaction
        .findMessage(WINDOW_START_KEY, UInt64Value.parser())
        .map(UInt64Value::getValue)
        .orElse(1L);
  }

  private void putIndex(ControlUpdate index) {
    transaction.putMessage(INDEX_KEY, index);
    transaction.getUpdate().mergeFrom(index);
  }

  private static String formatKey(long number) {
    return "epoch/" + Transaction.formatAscending(number);
  }
}
