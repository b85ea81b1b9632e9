package org.ruvale.control.state;

import java.util.List;
import org.ruvale.controlclient.ControlException;
import org.ruvale.controlclient.NetworkState;
import org.ruvale.error.ErrorCode;
import org.ruvale.wire.ControlEpoch;
import org.ruvale.wire.ControlLogEntry;
import org.ruvale.wire.ControlQuery;
import org.ruvale.wire.ControlRestore;
import org.ruvale.wire.ControlRestore.Phase;

/** Keeps queries off the sites whose denials or batches a {@link Restore} may still lack. */
record SkippedReplicas(Transaction transaction) {
  /**
   * Refuses a query of sites whose policy may be lost, or whose batches since the backup {@code
   * epoch} may lack, although an earlier epoch had them.
   */
  void checkSitesRecovered(ControlEpoch epoch, List<String> sites) {
    ControlRestore restore = new Restore(transaction).getRestore();
    boolean needsLostBatches =
        epoch.getNumber() > restore.getBackupEpoch()
            || epoch.getNumber() == new Epochs(transaction).getLatestNumber();
    List<String> missing =
        sites.stream()
            .filter(site ->
                restore.getSitesByMissingReplicaMap().containsValue(site)
                    || (needsLostBatches
                        && NetworkState.findFirstIncompleteBatch(
                                NetworkState.getWatermark(epoch, site))
                            < restore.getLateBatchCountsOrDefault(site, 0)))
            .toList();
    if (!missing.isEmpty()) {
      throw new ControlException(
          ErrorCode.SITE_UNAVAILABLE,
          "Control was restored without a replica of %s, so it may lack a denial, and epoch %d batches that were published. List the other sites under `sites`, or wait until the skipped replicas are reset, or removed and their replacements run, and an epoch has all their batches"
              .formatted(String.join(", ", missing), epoch.getNumber()),
          missing);
    }
  }

  /**
   * Refuses to resume a query from before a restore while a site's denial may be lost. The query
   * stays open, and so keeps its epoch. A denial that has been recovered refuses it too.
   */
  void checkAdoptable(ControlQuery query) {
    ControlRestore restore = new Restore(transaction).getRestore();
    if (query.getAttempt() < restore.getBeginIndex()) {
      Checks.checkState(
          restore.getPhase() != Phase.COLLECTING,
          ErrorCode.UNAVAILABLE,
          "Control is being restored from a backup");
      checkSitesRecovered(new Epochs(transaction).getEpoch(query.getEpoch()), query.getSitesList());
      new Registers(transaction).checkSitePolicies(query.getProject(), query.getSitesList());
    }
  }

  /**
   * Stops waiting for the skipped replicas that the description no longer has, and returns whether
   * there were any. Their sites' unreported replicas are awaited instead, since these may start
   * from a backup of a removed one. Entries of earlier releases name no nodes.
   */
  boolean dropRemovedReplicas(ControlLogEntry entry, long logIndex) {
    List<String> removed =
        new Restore(transaction)
            .getRestore().getSitesByMissingReplicaMap().keySet().stream()
                .filter(replica ->
                    entry.getDescribedNodesCount() > 0
                        && !entry.getDescribedNodesList().contains(replica))
                .sorted()
                .toList();
    removed.forEach(replica -> replaceMissingReplica(replica, entry, logIndex));
    return !removed.isEmpty();
  }

  private void replaceMissingReplica(String removed, ControlLogEntry entry, long logIndex) {
    ControlRestore restore = new Restore(transaction).getRestore();
    String site = restore.getSitesByMissingReplicaOrThrow(removed);
    ControlRestore.Builder next =
        restore.toBuilder()
            .removeSitesByMissingReplica(removed)
            .putLateBatchCounts(site, new BatchLog(transaction).getHead(site).getBatchCount());
    for (String replica : entry.getDescribedNodesList()) {
      if (site.equals(entry.getSitesByDescribedReplicaMap().get(replica))
          && !restore.getReportedNodesList().contains(replica)) {
        next.putSitesByMissingReplica(replica, site);
        if (!restore.getSkippedNodesList().contains(replica)) {
          next.addSkippedNodes(replica);
        }
      }
    }
    new Restore(transaction).putRestore(next, logIndex);
  }

  void recordLateReport(ControlRestore restore, String node, long logIndex) {
    ControlRestore.Builder next = restore.toBuilder().addReportedNodes(node);
    String site = restore.getSitesByMissingReplicaMap().get(node);
    if (site != null) {
      next.putLateBatchCounts(site, new BatchLog(transaction).getHead(site).getBatchCount())
          .removeSitesByMissingReplica(node);
    }
    new Restore(transaction).putRestore(next, logIndex);
  }
}
