package org.ruvale.controlclient;

import com.google.common.collect.ImmutableSortedMap;
import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Parser;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.TreeMap;
import org.ruvale.wire.ControlEpoch;
import org.ruvale.wire.ControlLease;
import org.ruvale.wire.ControlRegister;
import org.ruvale.wire.ControlUpdate;
import org.ruvale.wire.ControlWatermark;

/**
 * What one caller may see of control's state at a log index.
 *
 * @param heads the end of each site's batch log; a site without batches is absent
 * @param latestEpoch has number 0 until the first epoch is published
 * @param retainedEpochs the epochs whose layouts must be kept: in the retention window, or pinned
 * @param lease the holder and token; renewals alone are not streamed
 */
public record NetworkState(
    long index,
    ImmutableSortedMap<String, ControlWatermark> heads,
    ControlEpoch latestEpoch,
    List<EpochNumber> retainedEpochs,
    ControlLease lease,
    ImmutableSortedMap<String, ControlRegister> registers) {

  public static final NetworkState EMPTY =
      new NetworkState(
          0,
          ImmutableSortedMap.of(),
          ControlEpoch.getDefaultInstance(),
          List.of(),
          ControlLease.getDefaultInstance(),
          ImmutableSortedMap.of());

  /** Returns the watermark of {@code site} in {@code epoch}; zero rows if it is not listed. */
  public static ControlWatermark getWatermark(ControlEpoch epoch, String site) {
    return epoch.getWatermarksList().stream()
        .filter(watermark -> watermark.getSite().equals(site))
        .findFirst()
        .orElseGet(() -> createEmptyWatermark(site));
  }

  /** Returns those of {@code sites} that {@code epoch} does not exclude. */
  public static List<String> filterIncludedSites(ControlEpoch epoch, List<String> sites) {
    return sites.stream().filter(site -> !getWatermark(epoch, site).getExcluded()).toList();
  }

  /** Returns the end of the batch log of {@code site}; zero rows if it has no batch. */
  public ControlWatermark getHead(String site) {
    return Optional.ofNullable(heads.get(site)).orElseGet(() -> createEmptyWatermark(site));
  }

  public Optional<ControlRegister> findRegister(String key) {
    return Optional.ofNullable(registers.get(key));
  }

  /** Returns the message in a register; the default message if the register is absent. */
  public <T> T parseRegister(String key, Parser<T> parser) {
    try {
      return parser.parseFrom(
          findRegister(key).map(ControlRegister::getValue).orElse(ByteString.EMPTY));
    } catch (InvalidProtocolBufferException e) {
      throw new IllegalStateException("The register " + key + " is malformed", e);
    }
  }

  /** Returns the registers whose key starts with {@code prefix}, in key order. */
  public List<ControlRegister> listRegisters(String prefix) {
    return registers.subMap(prefix, prefix + Character.MAX_VALUE).values().asList();
  }

  /** Returns how many committed batches of {@code site} the latest epoch lacks. */
  public long countUnpublishedBatches(String site) {
    ControlWatermark published = getWatermark(latestEpoch, site);
    return getHead(site).getBatchCount() - published.getBatchCount() + published.getDeferredCount();
  }

  /** Returns whether {@code watermark} has all rows of the batch with {@code sequence}. */
  public static boolean containsBatch(ControlWatermark watermark, long sequence) {
    return sequence < watermark.getBatchCount()
        && watermark.getDeferredList().stream().noneMatch(rows -> rows.getSequence() == sequence);
  }

  /** Returns the sequence of the first batch of which {@code watermark} lacks a row. */
  public static long findFirstIncompleteBatch(ControlWatermark watermark) {
    return watermark.getDeferredCount() > 0
        ? watermark.getDeferred(0).getSequence()
        : watermark.getBatchCount();
  }

  /** Returns this state with the changes of {@code update}. */
  public NetworkState applyUpdate(ControlUpdate update) {
    var newHeads = new TreeMap<>(heads);
    update.getHeadsList().forEach(head -> newHeads.put(head.getSite(), head));
    var newRegisters = new TreeMap<>(registers);
    if (update.getComplete()) {
      newRegisters.keySet().retainAll(new HashSet<>(update.getRegisterKeysList()));
    }
    for (ControlRegister register : update.getRegistersList()) {
      if (register.getValue().isEmpty()) {
        newRegisters.remove(register.getKey());
      } else {
        newRegisters.put(register.getKey(), register);
      }
    }
    return new NetworkState(
        update.getPosition().getIndex(),
        ImmutableSortedMap.copyOfSorted(newHeads),
        update.hasLatestEpoch() ? update.getLatestEpoch() : latestEpoch,
        update.getRetainedEpochsCount() > 0
            ? update.getRetainedEpochsList().stream().map(EpochNumber::new).toList()
            : retainedEpochs,
        update.hasLease() ? update.getLease() : lease,
        ImmutableSortedMap.copyOfSorted(newRegisters));
  }

  private static ControlWatermark createEmptyWatermark(String site) {
    return ControlWatermark.newBuilder().setSite(site).build();
  }

  /**
   * Returns whether {@code watermark} has rows that its site has discarded according to {@code
   * head}.
   */
  public static boolean hasDiscardedRows(ControlWatermark watermark, ControlWatermark head) {
    return watermark.getRowCount() > 0 && watermark.getRowCount() <= head.getDiscardedRowCount();
  }
}
