package org.ruvale.site.optout;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.ruvale.config.NetworkConfig;
import org.ruvale.config.NodeDescriptor;
import org.ruvale.config.Role;
import org.ruvale.controlclient.ControlClient;
import org.ruvale.controlclient.ControlException;
import org.ruvale.controlclient.EpochSchedule;
import org.ruvale.controlclient.ErasureRegisters;
import org.ruvale.controlclient.NetworkState;
import org.ruvale.error.ErrorCode;
import org.ruvale.site.linkage.EncodingSource;
import org.ruvale.site.log.BatchLog;
import org.ruvale.site.log.LogFollower;
import org.ruvale.site.optout.OptOutList.Erasure;
import org.ruvale.wire.ControlBatch;
import org.ruvale.wire.ControlRegister;
import org.ruvale.wire.SiteCompletedErasures;
import org.ruvale.wire.SiteOptOutChange;

/** Carries out the site's erasures on this replica, and reports their progress. Thread-safe. */
public final class Eraser {
  /** Far longer than an upload takes from its last check of the opt-outs to its commit. */
  private static final Duration MIN_UNCOMMITTED_SEGMENT_AGE = Duration.ofMinutes(10);

  private final Parts parts;
  private final ControlClient control;
  private final BatchLog log;

  /** The first epoch without a live row of each erasure, once it is published. */
  private final Map<String, Long> firstEpochs = new ConcurrentHashMap<>();

  /**
   * What an erasure needs of its replica.
   *
   * @param hasOnlyCurrentShares whether the workers have deleted the site's earlier standby shares
   */
  public record Parts(
      NodeDescriptor self,
      Supplier<NetworkConfig> network,
      InstantSource clock,
      OptOutStore optOuts,
      LogFollower follower,
      EncodingSource encodings,
      BooleanSupplier hasOnlyCurrentShares) {}

  public Eraser(Parts parts, ControlClient control, BatchLog log) {
    this.parts = parts;
    this.control = control;
    this.log = log;
  }

  /** Takes each erasure's next steps. One thread calls this in a loop. */
  public void advanceErasures() throws IOException {
    OptOutList list = parts.optOuts().getList();
    for (Erasure erasure : list.listErasures()) {
      if (!erasure.isDue() && hasExpired(erasure)) {
        parts
            .optOuts()
            .appendChanges(
                List.of(SiteOptOutChange.newBuilder().setErasureId(erasure.id()).setIsDue(true)));
      }
    }
    List<Erasure> dueErasures = list.listErasures().stream().filter(Erasure::isDue).toList();
    if (dueErasures.isEmpty()) {
      return;
    }
    requestCompaction(dueErasures);
    if (parts
        .follower()
        .awaitColumns(0, Duration.ZERO)
        .filter(columns -> columns.erasedRowCount() >= list.getErasedRows().rowCount())
        .isPresent()) {
      // Also after a completed erasure: a backup or a peer may have supplied an earlier file.
      log.rewriteErasedSegments();
      completeErasures(dueErasures);
    }
  }

  /** The replica's clock must agree, since control reinstates epochs after a fault of its own. */
  private boolean hasExpired(Erasure erasure) {
    if (erasure.request().getRowCount() == 0) {
      return true;
    }
    return !parts.clock().instant().isBefore(erasure.requestedAt().plus(getRetention()))
        && findFirstEpoch(erasure).stream()
            .anyMatch(number ->
                findOldestEpoch(control.getState()) >= number
                    && findOldestEpoch(control.readState()) >= number);
  }

  private static long findOldestEpoch(NetworkState state) {
    return state.retainedEpochs().stream().mapToLong(number -> number.value()).min().orElse(0);
  }

  private OptionalLong findFirstEpoch(Erasure erasure) {
    Long firstEpoch =
        firstEpochs.computeIfAbsent(
            erasure.id(),
            _ -> {
              long lastEpoch = 0;
              for (String batchId : erasure.request().getBatchIdsList().reversed()) {
                long epoch =
                    control.findBatch(getSite(), batchId).map(ControlBatch::getEpoch).orElse(0L);
                if (epoch == 0) {
                  return null;
                }
                lastEpoch = Math.max(lastEpoch, epoch);
              }
              return lastEpoch;
            });
    return firstEpoch == null ? OptionalLong.empty() : OptionalLong.of(firstEpoch);
  }

  private void requestCompaction(List<Erasure> dueErasures) {
    long timeMillis =
        dueErasures.stream()
            .filter(erasure -> erasure.request().getRowCount() > 0)
            .mapToLong(Erasure::dueAtMillis)
            .max()
            .orElse(0);
    NetworkState state = control.getState();
    String key = ErasureRegisters.getRequestKey(getSite());
    if (ErasureRegisters.getTimeMillis(state, key) < timeMillis) {
      writeRegister(state, key, ErasureRegisters.formatTime(timeMillis));
    }
  }

  /** Deletes the other files that can have the rows, and then reports this replica's completion. */
  private void completeErasures(List<Erasure> dueErasures) throws IOException {
    List<String> completedIds = listCompletedIds(control.getState(), parts.self());
    List<Erasure> openErasures =
        dueErasures.stream().filter(erasure -> !completedIds.contains(erasure.id())).toList();
    if (openErasures.isEmpty() || !parts.hasOnlyCurrentShares().getAsBoolean()) {
      return;
    }
    NetworkState state = control.readState();
    if (state.getHead(getSite()).getBatchCount() != log.getBatchCount()) {
      return;
    }
    Instant requestedAt = openErasures.getLast().requestedAt();
    log.deleteUncommittedSegments(
        Collections.min(
            List.of(requestedAt, parts.clock().instant().minus(MIN_UNCOMMITTED_SEGMENT_AGE))));
    if (log.listUncommittedSegments(requestedAt).isEmpty()) {
      log.deleteDiscardedSegments();
      parts.encodings().deleteCaches();
      writeRegister(
          state,
          getCompletionKey(parts.self()),
          SiteCompletedErasures.newBuilder()
              .addAllErasureIds(dueErasures.stream().map(Erasure::id).toList())
              .build()
              .toByteString());
    }
  }

  /** After a conflict, the next round compares the register again. */
  private void writeRegister(NetworkState state, String key, ByteString value) {
    try {
      control.writeRegister(
          key, state.findRegister(key).map(ControlRegister::getVersion).orElse(0L), value);
    } catch (ControlException e) {
      if (!e.hasCode(ErrorCode.CONFLICT)) {
        throw e;
      }
    }
  }

  /** Returns the receipts of all erasures, in the order of their requests. */
  public List<ErasureReceipt> listReceipts() {
    NetworkState state = control.readState();
    return parts.optOuts().synchronizeList(state).listErasures().stream()
        .map(erasure -> describeErasure(erasure, state))
        .toList();
  }

  private ErasureReceipt describeErasure(Erasure erasure, NetworkState state) {
    NetworkConfig network = parts.network().get();
    List<String> steps = new ArrayList<>();
    Instant expectedAt = erasure.requestedAt();
    if (erasure.request().getRowCount() > 0) {
      expectedAt =
          new EpochSchedule(network, state)
              .findNextCut(expectedAt)
              .orElse(expectedAt)
              .plus(getRetention());
      if (!erasure.isDue()) {
        OptionalLong firstEpoch = findFirstEpoch(erasure);
        steps.add(
            firstEpoch.isEmpty()
                ? "an epoch that has the withdrawals, and the expiry of the epochs before it"
                : "the expiry of the epochs before %d, which a project's pin or an open query delays"
                    .formatted(firstEpoch.getAsLong()));
      }
    }
    for (NodeDescriptor replica : network.getNodes(Role.SITE, getSite())) {
      if (!listCompletedIds(state, replica).contains(erasure.id())) {
        steps.add("the files of " + replica.name() + ", and any standby shares");
      }
    }
    if (erasure.request().getRowCount() > 0
        && (!erasure.isDue()
            || ErasureRegisters.getTimeMillis(state, ErasureRegisters.getCompletionKey(getSite()))
                < erasure.dueAtMillis())) {
      steps.add(
          "the shards of all linkers, once a mix has covered the withdrawals or the site's mix delay is over");
    }
    return new ErasureReceipt(
        erasure.id(),
        steps.isEmpty() ? "erased" : "pending",
        erasure.requestedAt(),
        erasure.request().getPatientCount(),
        erasure.request().getRowCount(),
        steps.isEmpty() ? null : expectedAt,
        steps);
  }

  private Duration getRetention() {
    return parts.network().get().getEpochRetention();
  }

  private static List<String> listCompletedIds(NetworkState state, NodeDescriptor replica) {
    return state
        .parseRegister(getCompletionKey(replica), SiteCompletedErasures.parser())
        .getErasureIdsList();
  }

  private static String getCompletionKey(NodeDescriptor replica) {
    return "site/" + replica.organization() + "/erased/" + replica.name();
  }

  private String getSite() {
    return parts.self().organization();
  }
}
