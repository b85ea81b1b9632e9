package org.ruvale.shuffler.epoch;

import com.google.common.collect.Lists;
import com.google.protobuf.StringValue;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.ruvale.controlclient.BatchStates;
import org.ruvale.controlclient.EpochSchedule;
import org.ruvale.controlclient.NetworkState;
import org.ruvale.node.Failpoints;
import org.ruvale.shuffler.epoch.CiphertextTransfers.StoredBatches;
import org.ruvale.shuffler.epoch.MixPolicy.Candidate;
import org.ruvale.wire.ControlRegister;
import org.ruvale.wire.ShufflerGeneration;
import org.ruvale.wire.ShufflerSiteStatus;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Acknowledges the batches that the pending mix covers, once their ciphertexts are stored. Batches
 * that cover each other are acknowledged in one control entry. One thread calls it at a time, and
 * none while an epoch is cut.
 */
final class Acknowledger implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(Acknowledger.class);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(250);
  private static final Duration TRANSFER_POLL_INTERVAL = Duration.ofMillis(20);

  private final ShufflerContext context;
  private final long leaseToken;
  private final CiphertextTransfers transfers;

  Acknowledger(ShufflerContext context, long leaseToken) {
    this.context = context;
    this.leaseToken = leaseToken;
    transfers = new CiphertextTransfers(context);
  }

  /** Waits until control's state is newer than {@code state}, or a transfer may have ended. */
  void awaitChange(NetworkState state) throws InterruptedException {
    context
        .control()
        .awaitState(
            newer -> newer.index() > state.index(),
            transfers.isRunning() ? TRANSFER_POLL_INTERVAL : POLL_INTERVAL);
    if (Thread.interrupted()) {
      throw new InterruptedException();
    }
  }

  /** Acknowledges batches for the epoch after the one that is being built, until interrupted. */
  Void acknowledgeDuringEpoch() throws InterruptedException {
    while (true) {
      NetworkState state = context.control().getState();
      try {
        acknowledgeBatches(context.createBacklog(state));
      } catch (IOException | RuntimeException e) {
        LOGGER.warn("Acknowledging batches during an epoch failed: {}", e.toString());
      }
      awaitChange(state);
    }
  }

  /**
   * Starts the transfers of the covered batches, notes the others as deferred, and acknowledges the
   * stored batches that are covered without those still in transfer.
   */
  void acknowledgeBatches(Backlog backlog) throws IOException, InterruptedException {
    List<String> sites = backlog.listSites();
    ShufflerGeneration generation = context.getPublishedGeneration(backlog);
    if (generation.getKeyVersion() == 0) {
      return;
    }
    PendingMix mix = new PendingMix(backlog, backlog.listCutWatermarks());
    List<List<Candidate>> candidates =
        sites.stream()
            .map(site ->
                context.sites().isAvailable(site) ? mix.listCandidates(site) : List.<Candidate>of())
            .toList();
    List<List<Candidate>> covered = selectBatches(mix, candidates);

    List<Optional<StoredBatches>> stored = new ArrayList<>();
    List<List<Candidate>> storedCandidates = new ArrayList<>();
    boolean awaitsFirstLoads = mix.awaitsFirstLoads(context.sites()::isAvailable);
    boolean hasAllSites = true;
    for (int site = 0; site < sites.size(); site++) {
      // A first load is stored while it waits for the others, which are still being uploaded.
      boolean isEarly = awaitsFirstLoads && covered.get(site).isEmpty();
      List<Candidate> transferred =
          isEarly ? candidates.get(site).stream().limit(1).toList() : covered.get(site);
      stored.add(
          transfers.updateTransfer(
              backlog, generation, sites.get(site), listSequences(transferred), isEarly));
      Set<Long> sequences =
          Set.copyOf(stored.getLast().map(StoredBatches::sequences).orElse(List.of()));
      storedCandidates.add(
          candidates.get(site).stream()
              .filter(batch -> sequences.contains(batch.sequence()))
              .toList());
      hasAllSites &= covered.get(site).isEmpty() || stored.getLast().isPresent();
    }
    // A scheduled time between the first loads would make the later ones late.
    List<List<Candidate>> acknowledged =
        hasAllSites || mix.getDueEpoch() > 1
            ? selectWholeTransfers(mix, storedCandidates)
            : Lists.transform(sites, _ -> List.of());

    Map<String, ShufflerSiteStatus> statuses = new HashMap<>();
    for (int site = 0; site < sites.size(); site++) {
      BatchStates before = backlog.schedule().getBatchStates(sites.get(site));
      List<Long> deferred = new ArrayList<>(listSequences(candidates.get(site)));
      deferred.removeAll(Set.copyOf(listSequences(covered.get(site))));
      List<Long> sequences = listSequences(acknowledged.get(site));
      Optional<StoredBatches> transfer =
          stored.get(site).filter(batches -> batches.sequences().equals(sequences));
      BatchStates after = before.deferBatches(deferred);
      ShufflerSiteStatus.Builder status = after.getStatus().toBuilder();
      if (transfer.isPresent()) {
        status =
            after
                .acknowledgeBatches(sequences, mix.getDueEpoch(), backlog.nowMillis())
                .getStatus()
                .toBuilder()
                .setKeyVersion(generation.getKeyVersion())
                .clearLiveRowDigest();
        transfer.get().liveRowDigest().ifPresent(status::setLiveRowDigest);
      }
      if (!status.build().equals(before.getStatus())) {
        statuses.put(sites.get(site), status.build());
      }
    }
    writeStatuses(backlog.getState(), statuses);
    writeDeferrals(DeferralReport.describeDeferrals(mix, candidates, covered, awaitsFirstLoads));
    transfers.checkStorage();
  }

  @Override
  public void close() {
    transfers.close();
  }

  private List<List<Candidate>> selectBatches(PendingMix mix, List<List<Candidate>> candidates)
      throws IOException {
    if (candidates.stream().allMatch(List::isEmpty)) {
      return candidates;
    }
    boolean awaitsFirstLoads = mix.awaitsFirstLoads(context.sites()::isAvailable);
    return mix.createPolicy()
        .selectCoveredBatches(
            mix.countRecords(),
            candidates.stream()
                .map(batches ->
                    batches.stream()
                        .filter(batch -> batch.isExempt() || !awaitsFirstLoads)
                        .toList())
                .toList());
  }

  /** A transfer has one digest of live rows, so its batches are acknowledged together or not. */
  private List<List<Candidate>> selectWholeTransfers(PendingMix mix, List<List<Candidate>> stored)
      throws IOException {
    List<List<Candidate>> remaining = new ArrayList<>(stored);
    while (true) {
      List<List<Candidate>> selection = selectBatches(mix, remaining);
      if (selection.equals(remaining)) {
        return selection;
      }
      for (int site = 0; site < remaining.size(); site++) {
        if (!selection.get(site).equals(remaining.get(site))) {
          remaining.set(site, List.of());
        }
      }
    }
  }

  private static List<Long> listSequences(List<Candidate> batches) {
    return batches.stream().map(Candidate::sequence).toList();
  }

  private void writeDeferrals(String report) {
    NetworkState state = context.control().getState();
    if (!report.equals(EpochSchedule.getDeferralReport(state))) {
      context
          .control()
          .writeRegisters(
              leaseToken,
              List.of(
                  LinkageRegisters.createWrite(
                      state, EpochSchedule.DEFERRAL_REPORT_KEY, StringValue.of(report))));
      // The next step must see this write in the watched state.
      context.control().readState();
    }
  }

  private void writeStatuses(NetworkState state, Map<String, ShufflerSiteStatus> statuses) {
    List<ControlRegister> writes =
        statuses.entrySet().stream()
            .map(status ->
                LinkageRegisters.createWrite(
                    state, BatchStates.REGISTER_PREFIX + status.getKey(), status.getValue()))
            .toList();
    if (!writes.isEmpty()) {
      context.control().writeRegisters(leaseToken, writes);
      Failpoints.hit("shuffler.status-written");
      // The next step must see this write in the watched state.
      context.control().readState();
    }
  }
}
