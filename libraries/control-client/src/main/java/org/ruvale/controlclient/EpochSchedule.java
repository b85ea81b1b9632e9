package org.ruvale.controlclient;

import com.google.protobuf.InvalidProtocolBufferException;
import java.time.Instant;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.stream.LongStream;
import org.ruvale.config.NetworkConfig;
import org.ruvale.wire.ControlRegister;
import org.ruvale.wire.ControlWatermark;
import org.ruvale.wire.ShufflerPostponement;
import org.ruvale.wire.ShufflerSiteStatus;

/**
 * Which batches are acknowledged, and when their epoch is cut: at each multiple of the epoch
 * interval since 1970-01-01 UTC. A site's {@code state} shows only that site.
 */
public record EpochSchedule(NetworkConfig network, NetworkState state) {
  public static final String REGISTER_PREFIX = "linkage/site/";

  /** Bounds the size of the registers. A site's further batches wait behind its deferred ones. */
  public static final int MAX_DEFERRED_COUNT = 1000;

  /**
   * An epoch that was not cut at its scheduled time.
   *
   * @param sites those of the visible sites whose rows are the reason
   * @param detail the cause and the remedy, for a person
   */
  public record Postponement(String cause, Instant since, List<String> sites, String detail) {}

  /** Parses the register of a site. */
  public static ShufflerSiteStatus parseStatus(ControlRegister register) {
    try {
      return ShufflerSiteStatus.parseFrom(register.getValue());
    } catch (InvalidProtocolBufferException e) {
      throw new IllegalStateException("The register " + register.getKey() + " is malformed", e);
    }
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

  /**
   * Returns the status of a site, without what the latest epoch has outdated. No batch of an
   * excluded site waits for the next epoch.
   */
  public ShufflerSiteStatus getStatus(String site) {
    ShufflerSiteStatus stored =
        state
            .findRegister(REGISTER_PREFIX + site)
            .filter(_ -> !isExcluded(site))
            .map(EpochSchedule::parseStatus)
            .orElse(ShufflerSiteStatus.getDefaultInstance());
    ControlWatermark published = getPublished(site);
    ShufflerSiteStatus.Builder status =
        stored.getAcknowledgedBatchCount() > published.getBatchCount()
            ? stored.toBuilder().clearDeferredSequences()
            : ShufflerSiteStatus.newBuilder().setAcknowledgedBatchCount(published.getBatchCount());
    published.getDeferredList().forEach(rows -> status.addDeferredSequences(rows.getSequence()));
    stored.getDeferredSequencesList().stream()
        .filter(sequence -> sequence >= published.getBatchCount())
        .forEach(status::addDeferredSequences);
    return status.build();
  }

  /** Returns whether a batch is published or is certain to be in the next epoch. */
  public boolean isAcknowledged(String site, long sequence) {
    ShufflerSiteStatus status = getStatus(site);
    return sequence < status.getAcknowledgedBatchCount()
        && !status.getDeferredSequencesList().contains(sequence);
  }

  public boolean hasDeferredBatches(String site) {
    return getStatus(site).getDeferredSequencesCount() > 0;
  }

  /** Returns whether a batch waits for a mix with room, or for its site's mix delay. */
  public boolean isDeferred(String site, long sequence) {
    ShufflerSiteStatus status = getStatus(site);
    return network.getEpochInterval().isPositive()
        && (status.getDeferredSequencesList().contains(sequence)
            || (status.getDeferredSequencesCount() >= MAX_DEFERRED_COUNT
                && sequence >= status.getAcknowledgedBatchCount()));
  }

  /** Returns why the deferred batches of {@code site} wait, and the remedy, for a person. */
  public static String explainDeferral(String site) {
    return "A batch far above the usual volume of %s would show the linkers which encodings come from that site, so it is deferred, with the batches that repeat rows of it. A backlog of ordinary files is published over the next epochs. A backfill or first load waits until a mix has room for all of it, which may never happen. To accept that disclosure and publish it in the next epoch, the site runs `ruvale site policy --site %s --mix-delay 0`. Its withdrawals need not wait: send them again in a file of withdrawals alone."
        .formatted(site, site);
  }

  public ControlWatermark getPublished(String site) {
    return NetworkState.getWatermark(state.latestEpoch(), site);
  }

  /** Returns how many batches of {@code site} are acknowledged and in no epoch. */
  public long countWaitingBatches(String site) {
    ShufflerSiteStatus status = getStatus(site);
    return LongStream.range(getPublished(site).getBatchCount(), status.getAcknowledgedBatchCount())
        .filter(sequence -> !status.getDeferredSequencesList().contains(sequence))
        .count();
  }

  public List<String> listWaitingSites() {
    return network.sites().stream().filter(site -> countWaitingBatches(site) > 0).toList();
  }

  /** Returns the first scheduled time after {@code time}; nothing if epochs start at once. */
  public Optional<Instant> findNextCut(Instant time) {
    long intervalMillis = network.getEpochInterval().toMillis();
    return intervalMillis == 0
        ? Optional.empty()
        : Optional.of(
            Instant.ofEpochMilli((time.toEpochMilli() / intervalMillis + 1) * intervalMillis));
  }

  /** Returns the stored postponement, which every site with waiting batches has a copy of. */
  public Optional<ShufflerPostponement> findStoredPostponement() {
    return listWaitingSites().stream()
        .map(this::getStatus)
        .filter(ShufflerSiteStatus::hasPostponement)
        .map(ShufflerSiteStatus::getPostponement)
        .findFirst();
  }

  public Optional<Postponement> findPostponement() {
    List<String> sites =
        listWaitingSites().stream()
            .filter(site -> getStatus(site).getCausesPostponement())
            .toList();
    return findStoredPostponement()
        .map(stored ->
            new Postponement(
                stored.getCause().name().toLowerCase(Locale.ROOT),
                Instant.ofEpochSecond(stored.getSinceMillis() / 1000),
                sites,
                explainCause(stored.getCause(), sites)));
  }

  private static String explainCause(ShufflerPostponement.Cause cause, List<String> sites) {
    String names = sites.isEmpty() ? "another site" : String.join(", ", sites);
    if (cause == ShufflerPostponement.Cause.CIPHERTEXTS_UNAVAILABLE) {
      return "The epoch is postponed: no running shuffler has the acknowledged ciphertexts of %s, and that site is unreachable. Start the site, or a shuffler that has them."
          .formatted(names);
    }
    if (cause == ShufflerPostponement.Cause.FIRST_LOADS_MISSING) {
      return "The first epoch is postponed: some sites have sent no batch, and a later first load needs its site's consent. It is cut once all sites have one, or 7 intervals after the latest site's. To cut it sooner, each site with a batch runs `ruvale site policy --site NAME --mix-delay 0`.";
    }
    return "The epoch is postponed: its mix would show the linkers which encodings come from %s. It is published once other sites have sent their usual batches. To accept that disclosure instead, the site runs `ruvale site policy --site %s --mix-delay 0`."
        .formatted(names, sites.size() == 1 ? sites.getFirst() : "NAME");
  }
}
