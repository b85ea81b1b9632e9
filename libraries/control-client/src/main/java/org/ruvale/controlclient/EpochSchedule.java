package org.ruvale.controlclient;

import com.google.protobuf.StringValue;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import org.ruvale.config.NetworkConfig;
import org.ruvale.wire.ControlRegister;
import org.ruvale.wire.ControlWatermark;

/** When epochs are cut, and the states of the batches, as far as the caller's role may see them. */
public record EpochSchedule(NetworkConfig network, NetworkState state) {
  /**
   * Bounds the size of the registers. A site's further batches wait behind so many deferred ones.
   */
  public static final int MAX_DEFERRED_COUNT = 1000;

  /** It has the sizes of batches, so only shufflers and administrators can read it. */
  public static final String DEFERRAL_REPORT_KEY = "linkage/deferrals";

  /** Returns what the deferred batches lack, in words; empty if there are none. */
  public static String getDeferralReport(NetworkState state) {
    return state.parseRegister(DEFERRAL_REPORT_KEY, StringValue.parser()).getValue();
  }

  /**
   * Returns whether the next epoch omits the committed batches of {@code site}. A description that
   * is older than the latest epoch's does not change that.
   */
  public boolean isExcluded(String site) {
    return network.version() < state.latestEpoch().getConfigurationVersion()
        ? getPublished(site).getExcluded()
        : network.listExcludedSites().contains(site);
  }

  /** Returns the states of a site's batches. No batch of an excluded site is acknowledged. */
  public BatchStates getBatchStates(String site) {
    return BatchStates.parseRegister(
        getPublished(site),
        state
            .findRegister(BatchStates.REGISTER_PREFIX + site)
            .filter(_ -> !isExcluded(site))
            .orElse(ControlRegister.getDefaultInstance()));
  }

  /** Returns the committed batches that the pending mix has been found not to cover, ascending. */
  public List<Long> listDeferredSequences(String site) {
    return network.getEpochInterval().isPositive()
        ? getBatchStates(site).getStatus().getDeferredSequencesList()
        : List.of();
  }

  public boolean hasDeferredBatches(String site) {
    return !listDeferredSequences(site).isEmpty();
  }

  /** Returns whether a committed batch waits for other sites' records or its site's mix delay. */
  public boolean isDeferred(String site, long sequence) {
    List<Long> deferred = listDeferredSequences(site);
    return deferred.contains(sequence)
        || (deferred.size() >= MAX_DEFERRED_COUNT
            && getBatchStates(site).getState(sequence) == BatchState.COMMITTED);
  }

  /** Returns why the deferred batches of {@code site} wait, and the remedy, for a person. */
  public static String explainDeferral(String site) {
    return "The pending mix does not cover a batch of %s yet: the linkers could tell which encodings come from that site. The batch is acknowledged as soon as the other sites have sent enough records, usually on the same day; first loads wait for each other for up to 7 intervals. A backfill or a late first load waits until the site's mix delay is over. To accept that disclosure now, the site runs `ruvale site policy --site %s --mix-delay 0`. Its withdrawals need not wait: send them again in a file of withdrawals alone."
        .formatted(site, site);
  }

  public ControlWatermark getPublished(String site) {
    return NetworkState.getWatermark(state.latestEpoch(), site);
  }

  /** Returns how many batches of {@code site} are in state {@code ACKNOWLEDGED}. */
  public long countAcknowledgedBatches(String site) {
    return getBatchStates(site).listAcknowledgedSequences().count();
  }

  /** Returns the sites that have a batch in state {@code ACKNOWLEDGED}. */
  public List<String> listAcknowledgedSites() {
    return network.sites().stream()
        .filter(site -> getBatchStates(site).getStatus().getAcknowledgementsCount() > 0)
        .toList();
  }

  /** Returns the first scheduled time after {@code time}; nothing if epochs start at once. */
  public Optional<Instant> findNextCut(Instant time) {
    long intervalMillis = network.getEpochInterval().toMillis();
    return intervalMillis == 0
        ? Optional.empty()
        : Optional.of(
            Instant.ofEpochMilli((time.toEpochMilli() / intervalMillis + 1) * intervalMillis));
  }
}
