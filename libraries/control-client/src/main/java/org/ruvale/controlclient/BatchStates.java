package org.ruvale.controlclient;

import com.google.protobuf.InvalidProtocolBufferException;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.LongStream;
import org.ruvale.wire.ControlDeferredRows;
import org.ruvale.wire.ControlRegister;
import org.ruvale.wire.ControlWatermark;
import org.ruvale.wire.ShufflerAcknowledgement;
import org.ruvale.wire.ShufflerSiteStatus;

/**
 * The {@link BatchState} of each batch of one site, and the transitions that shufflers record.
 * Sites, shufflers, gateways and control all read the site's status register through this class.
 */
public final class BatchStates {
  public static final String REGISTER_PREFIX = "linkage/site/";

  private final ControlWatermark published;
  private final ShufflerSiteStatus status;

  private BatchStates(ControlWatermark published, ShufflerSiteStatus stored) {
    this.published = published;
    ShufflerSiteStatus.Builder current =
        stored.toBuilder().clearAcknowledgements().clearDeferredSequences();
    stored.getAcknowledgementsList().stream()
        .filter(range -> !containsRange(published, range))
        .forEach(current::addAcknowledgements);
    NavigableSet<Long> deferred = new TreeSet<>();
    published.getDeferredList().stream()
        .map(ControlDeferredRows::getSequence)
        .forEach(deferred::add);
    stored.getDeferredSequencesList().stream()
        .filter(sequence -> sequence >= published.getBatchCount())
        .forEach(deferred::add);
    deferred.removeIf(sequence -> containsSequence(current.getAcknowledgementsList(), sequence));
    status = current.addAllDeferredSequences(deferred).build();
  }

  /** Returns the states under the latest epoch's watermark, given the site's status register. */
  public static BatchStates parseRegister(ControlWatermark published, ControlRegister register) {
    try {
      return new BatchStates(
          published, migrateStatus(published, ShufflerSiteStatus.parseFrom(register.getValue())));
    } catch (InvalidProtocolBufferException e) {
      throw new IllegalStateException("The register " + register.getKey() + " is malformed", e);
    }
  }

  public BatchState getState(long sequence) {
    if (NetworkState.containsBatch(published, sequence)) {
      return BatchState.PUBLISHED;
    }
    return containsSequence(status.getAcknowledgementsList(), sequence)
        ? BatchState.ACKNOWLEDGED
        : BatchState.COMMITTED;
  }

  /** Returns the register's value, without the batches that are published. */
  public ShufflerSiteStatus getStatus() {
    return status;
  }

  /** Returns the sequences in state {@code ACKNOWLEDGED}, ascending. */
  public LongStream listAcknowledgedSequences() {
    return status.getAcknowledgementsList().stream()
        .flatMapToLong(range -> LongStream.range(range.getFirstSequence(), range.getEndSequence()))
        .filter(sequence -> !NetworkState.containsBatch(published, sequence));
  }

  /** Returns the batch count of a watermark that reaches all acknowledged and deferred batches. */
  public long getExaminedBatchCount() {
    return LongStream.concat(
            status.getAcknowledgementsList().stream()
                .mapToLong(ShufflerAcknowledgement::getEndSequence),
            status.getDeferredSequencesList().stream().mapToLong(sequence -> sequence + 1))
        .reduce(published.getBatchCount(), Math::max);
  }

  /** Returns whether {@code watermark} has each batch that the epoch {@code epochNumber} needs. */
  public boolean hasDueBatches(ControlWatermark watermark, long epochNumber) {
    return status.getAcknowledgementsList().stream()
        .allMatch(range -> range.getDueEpoch() > epochNumber || containsRange(watermark, range));
  }

  /** Returns the states after the committed batches in {@code sequences} are acknowledged. */
  public BatchStates acknowledgeBatches(List<Long> sequences, long dueEpoch, long timeMillis) {
    TreeSet<ShufflerAcknowledgement> ranges =
        new TreeSet<>(Comparator.comparingLong(ShufflerAcknowledgement::getFirstSequence));
    ranges.addAll(status.getAcknowledgementsList());
    var template =
        ShufflerAcknowledgement.newBuilder()
            .setDueEpoch(dueEpoch)
            .setAcknowledgedAtMillis(timeMillis);
    sequences.forEach(sequence ->
        ranges.add(template.setFirstSequence(sequence).setEndSequence(sequence + 1).build()));
    ShufflerSiteStatus.Builder next = status.toBuilder().clearAcknowledgements();
    ranges.forEach(range -> appendRange(next, range));
    return new BatchStates(published, next.build());
  }

  /** Returns the states with the note that the pending mix has not covered {@code sequences}. */
  public BatchStates deferBatches(List<Long> sequences) {
    return new BatchStates(
        published, status.toBuilder().addAllDeferredSequences(sequences).build());
  }

  /** Up to release 0.3.0, a count named the acknowledged batches, and none had to be covered. */
  private static ShufflerSiteStatus migrateStatus(
      ControlWatermark published, ShufflerSiteStatus stored) {
    ShufflerSiteStatus.Builder status =
        stored.toBuilder()
            .clearLegacyBatchCount()
            .clearLegacyAcknowledgedAtMillis()
            .clearLegacyLatestEpoch();
    Set<Long> deferred = Set.copyOf(stored.getDeferredSequencesList());
    var range =
        ShufflerAcknowledgement.newBuilder()
            .setDueEpoch(stored.getLegacyLatestEpoch() + 1)
            .setAcknowledgedAtMillis(stored.getLegacyAcknowledgedAtMillis())
            .setMayLackCover(true);
    LongStream.range(published.getBatchCount(), stored.getLegacyBatchCount())
        .filter(sequence -> !deferred.contains(sequence))
        .forEach(sequence ->
            appendRange(
                status, range.setFirstSequence(sequence).setEndSequence(sequence + 1).build()));
    return status.build();
  }

  /** Appends {@code range}, or extends the last one, which then has the earlier of their times. */
  private static void appendRange(
      ShufflerSiteStatus.Builder status, ShufflerAcknowledgement range) {
    int lastIndex = status.getAcknowledgementsCount() - 1;
    if (lastIndex >= 0) {
      ShufflerAcknowledgement.Builder last = status.getAcknowledgementsBuilder(lastIndex);
      if (last.getEndSequence() == range.getFirstSequence()
          && last.getDueEpoch() == range.getDueEpoch()
          && last.getMayLackCover() == range.getMayLackCover()) {
        last.setEndSequence(range.getEndSequence())
            .setAcknowledgedAtMillis(
                Math.min(last.getAcknowledgedAtMillis(), range.getAcknowledgedAtMillis()));
        return;
      }
    }
    status.addAcknowledgements(range);
  }

  private static boolean containsSequence(List<ShufflerAcknowledgement> ranges, long sequence) {
    return ranges.stream().anyMatch(range -> containsSequence(range, sequence));
  }

  private static boolean containsSequence(ShufflerAcknowledgement range, long sequence) {
    return range.getFirstSequence() <= sequence && sequence < range.getEndSequence();
  }

  private static boolean containsRange(ControlWatermark watermark, ShufflerAcknowledgement range) {
    return range.getEndSequence() <= watermark.getBatchCount()
        && watermark.getDeferredList().stream()
            .noneMatch(rows -> containsSequence(range, rows.getSequence()));
  }
}
