package org.ruvale.control.state;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import org.ruvale.config.Role;
import org.ruvale.controlclient.NetworkState;
import org.ruvale.security.Principal;
import org.ruvale.wire.ControlBatch;
import org.ruvale.wire.ControlEpoch;
import org.ruvale.wire.ControlQuery;
import org.ruvale.wire.ControlRegister;
import org.ruvale.wire.ControlResponse;
import org.ruvale.wire.ControlUpdate;
import org.ruvale.wire.ControlWatermark;

/**
 * Removes from answers what the caller's role must not learn. Sites see nothing of linkage or of
 * other sites' batches. Gateways see no layout and no row count. Only gateways see results.
 */
public record Visibility(Principal caller) {
  public ControlResponse filterResponse(ControlResponse response) {
    ControlResponse.Builder filtered = response.toBuilder().clearEpochs();
    response.getEpochsList().forEach(epoch -> filtered.addEpochs(filterEpoch(epoch)));
    if (caller.role() != Role.SITE) {
      filtered.getBatchesBuilderList().forEach(ControlBatch.Builder::clearMetadata);
    } else {
      filtered.clearProjects().clearQueries();
      response
          .getProjectsList()
          .forEach(project -> filtered.addProjectsBuilder().setName(project.getName()));
      response.getQueriesList().forEach(query -> filtered.addQueries(filterQueryForSite(query)));
    }
    if (caller.role() != Role.GATEWAY) {
      filtered.clearResult();
    }
    return filtered.build();
  }

  /** Returns all of {@code state} but the values of registers that are not newer than an index. */
  public ControlUpdate describeState(ControlState.View state, long knownIndex) {
    ControlUpdate.Builder update =
        describeChanges(NetworkState.EMPTY, state.network()).setComplete(true);
    List<ControlRegister> registers = List.copyOf(update.getRegistersList());
    update.clearRegisters();
    for (ControlRegister register : registers) {
      update.addRegisterKeys(register.getKey());
      if (register.getVersion() > knownIndex) {
        update.addRegisters(register);
      }
    }
    return update.setPosition(state.position()).build();
  }

  /** Returns the visible differences between two states, without a position. */
  public ControlUpdate.Builder describeChanges(NetworkState before, NetworkState after) {
    return filterChanges(findChanges(before, after));
  }

  /** Returns all differences between two states, which no caller may receive unfiltered. */
  public static ControlUpdate findChanges(NetworkState before, NetworkState after) {
    ControlUpdate.Builder update = ControlUpdate.newBuilder();
    for (ControlWatermark head : after.heads().values()) {
      if (!head.equals(before.heads().get(head.getSite()))) {
        update.addHeads(head);
      }
    }
    // Both maps are sorted by key, and one pass is much cheaper than a search for each register.
    Deque<ControlRegister> previous = new ArrayDeque<>(before.registers().values());
    for (ControlRegister register : after.registers().values()) {
      while (!previous.isEmpty() && previous.getFirst().getKey().compareTo(register.getKey()) < 0) {
        update.addRegistersBuilder().setKey(previous.removeFirst().getKey());
      }
      boolean existed =
          !previous.isEmpty() && previous.getFirst().getKey().equals(register.getKey());
      if (!existed || !previous.removeFirst().equals(register)) {
        update.addRegisters(register);
      }
    }
    previous.forEach(deleted -> update.addRegistersBuilder().setKey(deleted.getKey()));
    if (after.latestEpoch().getNumber() != before.latestEpoch().getNumber()) {
      update.setLatestEpoch(after.latestEpoch());
    }
    if (!after.retainedEpochs().equals(before.retainedEpochs())) {
      after.retainedEpochs().forEach(epoch -> update.addRetainedEpochs(epoch.value()));
    }
    if (after.lease().getToken() != before.lease().getToken()) {
      update.setLease(after.lease());
    }
    return update.build();
  }

  /** Returns the visible part of a result of {@link #findChanges}. */
  public ControlUpdate.Builder filterChanges(ControlUpdate changes) {
    ControlUpdate.Builder update = ControlUpdate.newBuilder();
    for (ControlWatermark head : changes.getHeadsList()) {
      filterWatermark(head).ifPresent(update::addHeads);
    }
    for (ControlRegister register : changes.getRegistersList()) {
      if (Permissions.mayReadRegister(caller, register.getKey())) {
        update.addRegisters(register);
      }
    }
    if (changes.hasLatestEpoch()) {
      update.setLatestEpoch(filterEpoch(changes.getLatestEpoch()));
    }
    if (caller.role() != Role.SITE && changes.hasLease()) {
      update.setLease(changes.getLease());
    }
    return update.addAllRetainedEpochs(changes.getRetainedEpochsList());
  }

  /** Of a query that excludes the site, only the cursor for paging remains. */
  private ControlQuery filterQueryForSite(ControlQuery query) {
    return query.getSitesList().contains(caller.organization())
        ? query
        : ControlQuery.newBuilder()
            .setAdmissionIndex(query.getAdmissionIndex())
            .setSubmittedAtMillis(query.getSubmittedAtMillis())
            .setRecoveredAtMillis(query.getRecoveredAtMillis())
            .build();
  }

  private ControlEpoch filterEpoch(ControlEpoch epoch) {
    if (caller.role() == Role.SHUFFLER || caller.role() == Role.AGGREGATOR) {
      return epoch;
    }
    ControlEpoch.Builder filtered =
        epoch.toBuilder().clearLayout().clearLayoutDigest().clearContentDigest().clearWatermarks();
    for (ControlWatermark watermark : epoch.getWatermarksList()) {
      filterWatermark(watermark).ifPresent(filtered::addWatermarks);
    }
    return filtered.build();
  }

  private Optional<ControlWatermark> filterWatermark(ControlWatermark watermark) {
    return switch (caller.role()) {
      case SHUFFLER, AGGREGATOR, ADMIN -> Optional.of(watermark);
      case GATEWAY -> {
        ControlWatermark.Builder filtered =
            watermark.toBuilder().clearRowCount().clearReplacingRowCount().clearChainedDigest();
        filtered
            .clearDiscardedRowCount()
            .setLostRecordCount(Math.min(1, watermark.getLostRecordCount()));
        filtered.getDeferredBuilderList().forEach(rows -> rows.clearFirstRow().clearEndRow());
        yield Optional.of(filtered.build());
      }
      case SITE, LINKER, CONTROL ->
          Optional.of(watermark).filter(own -> Permissions.isReplicaOf(caller, own.getSite()));
    };
  }
}
