package org.ruvale.shuffler.epoch;

import com.google.common.collect.Maps;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;
import org.ruvale.controlclient.EpochSchedule;
import org.ruvale.node.Failpoints;
import org.ruvale.node.TaskGroup;
import org.ruvale.shuffler.mix.SiteUnavailableException;
import org.ruvale.shuffler.mix.StoredCiphertexts;
import org.ruvale.wire.ControlBatch;
import org.ruvale.wire.ControlRegister;
import org.ruvale.wire.ControlWatermark;
import org.ruvale.wire.ShufflerGeneration;
import org.ruvale.wire.ShufflerPostponement;
import org.ruvale.wire.ShufflerSiteStatus;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Acknowledges batches once their ciphertexts are stored. Each site has its own task, so none waits
 * for another. Only the publisher's thread calls it, so nothing is acknowledged during an epoch.
 */
final class Acknowledger implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(Acknowledger.class);

  /**
   * A task that stores a site's batches under a key and salt.
   *
   * @param end the site's watermark with those batches
   * @param task returns the digest of the live rows of {@code end}, if the site has recorded one
   */
  private record Transfer(
      ControlWatermark end, int keyVersion, ByteString salt, Future<OptionalLong> task) {}

  private record StoredBatches(ControlWatermark end, OptionalLong liveRowDigest) {}

  private final ShufflerContext context;
  private final long leaseToken;
  private final TaskGroup tasks = new TaskGroup();
  private final Map<String, Transfer> transfers = new HashMap<>();

  /** Why this node stored no file at its last attempt. While that lasts, each step fails. */
  private @Nullable IOException storageFailure;

  Acknowledger(ShufflerContext context, long leaseToken) {
    this.context = context;
    this.leaseToken = leaseToken;
  }

  boolean isTransferring() {
    return !transfers.isEmpty();
  }

  /**
   * Records the finished transfers in control, and transfers or defers each site's next batches.
   */
  void acknowledgeBatches(Backlog backlog, ShufflerGeneration generation)
      throws IOException, InterruptedException {
    MixPolicy policy = backlog.createPolicy();

    Map<String, ShufflerSiteStatus> statuses = new HashMap<>();
    for (String site : backlog.listSites()) {
      ShufflerSiteStatus.Builder status = backlog.schedule().getStatus(site).toBuilder();
      ControlWatermark acknowledged = backlog.getAcknowledged(site);
      long nextSequence = acknowledged.getBatchCount();
      List<ControlBatch> batches =
          backlog.listBatches(site, nextSequence, backlog.getHead(site).getBatchCount());
      int usualCount = countUsualBatches(backlog, policy, site, batches);
      // An epoch that is cut during a transfer can defer its batches, or take deferred ones.
      Optional<StoredBatches> stored =
          takeStoredBatches(site, generation)
              .filter(result ->
                  result.end().getBatchCount() > nextSequence
                      && result.end().getBatchCount() <= nextSequence + usualCount
                      && result.end().getDeferredList().equals(acknowledged.getDeferredList()));
      if (stored.isPresent()) {
        if (backlog.schedule().countWaitingBatches(site) == 0) {
          status
              .setAcknowledgedAtMillis(backlog.nowMillis())
              .setAcknowledgedAfterEpoch(backlog.getState().latestEpoch().getNumber());
          backlog.schedule().findStoredPostponement().ifPresent(status::setPostponement);
        }
        status
            .setAcknowledgedBatchCount(stored.get().end().getBatchCount())
            .setKeyVersion(generation.getKeyVersion())
            .clearLiveRowDigest();
        stored.get().liveRowDigest().ifPresent(status::setLiveRowDigest);
      } else if (usualCount > 0) {
        startTransfer(backlog, generation, site, batches.subList(0, usualCount));
      } else if (!batches.isEmpty()
          && status.getDeferredSequencesCount() < EpochSchedule.MAX_DEFERRED_COUNT) {
        status.addDeferredSequences(nextSequence);
      }
      statuses.put(site, status.build());
    }
    writeStatuses(backlog, statuses);
    if (storageFailure != null && isTransferring()) {
      throw storageFailure;
    }
  }

  /** Records that the epoch of the acknowledged batches was not cut now. */
  void recordPostponement(Backlog backlog, EpochPlanner.Postpone decision) {
    EpochSchedule schedule = backlog.schedule();
    ShufflerPostponement postponement =
        ShufflerPostponement.newBuilder()
            .setCause(decision.cause())
            .setSinceMillis(
                schedule
                    .findStoredPostponement()
                    .map(ShufflerPostponement::getSinceMillis)
                    .orElse(backlog.nowMillis()))
            // The attempt's end: if the next were due at once, no batch would be acknowledged.
            .setAttemptedAtMillis(context.node().clock().millis())
            .build();
    LOGGER.warn("Postponing the epoch: {} of {}", decision.cause(), decision.sites());
    writeStatuses(
        backlog,
        Maps.toMap(
            schedule.listWaitingSites(),
            site ->
                schedule.getStatus(site).toBuilder()
                    .setPostponement(postponement)
                    .setCausesPostponement(decision.sites().contains(site))
                    .build()));
  }

  @Override
  public void close() {
    tasks.close();
  }

  /**
   * Returns how many of {@code batches} precede the first that is too large for the next mix, or
   * that requires a deferred batch.
   */
  private static int countUsualBatches(
      Backlog backlog, MixPolicy policy, String site, List<ControlBatch> batches) {
    if (batches.isEmpty()) {
      return 0;
    }
    boolean acceptsAnySize = backlog.isFirstEpoch() || backlog.hasConsented(site);
    List<Long> deferred = backlog.schedule().getStatus(site).getDeferredSequencesList();
    int siteIndex = backlog.listSites().indexOf(site);
    long waitingRowCount = backlog.countWaitingRows(site);
    int count = 0;
    while (count < batches.size()
        && Collections.disjoint(deferred, batches.get(count).getRequiredSequencesList())
        && (acceptsAnySize
            || policy.isUsualBatch(
                siteIndex, Backlog.countMixedRows(batches.get(count)), waitingRowCount))) {
      waitingRowCount += Backlog.countMixedRows(batches.get(count++));
    }
    return count;
  }

  private void startTransfer(
      Backlog backlog, ShufflerGeneration generation, String site, List<ControlBatch> batches) {
    if (transfers.containsKey(site) || !context.sites().isAvailable(site)) {
      return;
    }
    ControlBatch last = batches.getLast();
    ControlWatermark end =
        backlog.getAcknowledged(site).toBuilder()
            .setBatchCount(last.getSequence() + 1)
            .setRowCount(StoredCiphertexts.getBatchEnd(last))
            .build();
    StoredCiphertexts ciphertexts =
        context.openCiphertexts(generation, name -> name.equals(site) ? batches : List.of());
    Future<OptionalLong> task =
        tasks.startTask(() -> {
          if (!ciphertexts.storeFiles(backlog.listSites().indexOf(site))) {
            LOGGER.warn("No other shuffler has a copy of the ciphertexts of {}", site);
          }
          Failpoints.hit("shuffler.ciphertexts-stored");
          // The site may be down when the epoch's layout is compared with this digest.
          if (end.getDeferredCount() > 0) {
            return OptionalLong.of(context.sites().computeLiveRowDigest(end));
          }
          return last.hasLiveRowDigest()
              ? OptionalLong.of(last.getLiveRowDigest())
              : OptionalLong.empty();
        });
    transfers.put(site, new Transfer(end, generation.getKeyVersion(), generation.getSalt(), task));
  }

  /** Returns what a finished transfer has stored for {@code generation}. */
  private Optional<StoredBatches> takeStoredBatches(String site, ShufflerGeneration generation)
      throws InterruptedException {
    Transfer transfer = transfers.get(site);
    if (transfer == null || !transfer.task().isDone()) {
      return Optional.empty();
    }
    transfers.remove(site);
    OptionalLong liveRowDigest;
    try {
      liveRowDigest = TaskGroup.awaitResult(transfer.task());
    } catch (SiteUnavailableException e) {
      LOGGER.warn("Continuing without a site: {}", e.getMessage());
      return Optional.empty();
    } catch (IOException e) {
      storageFailure = e;
      return Optional.empty();
    }
    storageFailure = null;
    return transfer.keyVersion() == generation.getKeyVersion()
            && transfer.salt().equals(generation.getSalt())
        ? Optional.of(new StoredBatches(transfer.end(), liveRowDigest))
        : Optional.empty();
  }

  private void writeStatuses(Backlog backlog, Map<String, ShufflerSiteStatus> statuses) {
    List<ControlRegister> writes =
        statuses.entrySet().stream()
            .filter(
                status -> !status.getValue().equals(backlog.schedule().getStatus(status.getKey())))
            .map(status ->
                LinkageRegisters.createWrite(
                    backlog.getState(),
                    EpochSchedule.REGISTER_PREFIX + status.getKey(),
                    status.getValue()))
            .toList();
    if (!writes.isEmpty()) {
      context.control().writeRegisters(leaseToken, writes);
      Failpoints.hit("shuffler.status-written");
      // The next step must see this write in the watched state.
      context.control().readState();
    }
  }
}
