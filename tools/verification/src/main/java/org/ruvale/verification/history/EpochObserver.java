package org.ruvale.verification.history;

import com.google.common.hash.Hashing;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.ruvale.cluster.AdminClient;
import org.ruvale.cluster.LocalCluster;
import org.ruvale.controlclient.NetworkState;
import org.ruvale.verification.evaluation.LinkReader;
import org.ruvale.wire.ControlDeferredRows;
import org.ruvale.wire.ControlEpoch;
import org.ruvale.wire.ControlWatermark;

/** Records every published epoch with its links, before it leaves the retention window. */
final class EpochObserver implements AutoCloseable {
  private final HistoryWriter history;
  private final LinkReader links;
  private final LinkFiles files;
  private final List<String> sites;
  private long recordedEpoch;
  private long modelVersion;
  private boolean checksMixes;
  private String lastError = "";

  EpochObserver(LocalCluster cluster, HistoryWriter history) throws IOException {
    this.history = history;
    sites = cluster.getNetwork().sites();
    checksMixes = cluster.getNetwork().getEpochInterval().isPositive();
    links = new LinkReader(cluster);
    files = new LinkFiles(history.getDirectory(), sites.size());
  }

  /** Records the epochs that are new, and returns whether it reached the newest. */
  synchronized boolean recordNewEpochs() {
    try {
      for (long latest = links.readLatestEpoch(); recordedEpoch < latest; recordedEpoch++) {
        LinkReader.Snapshot snapshot = links.readSnapshot(recordedEpoch + 1);
        files.writeLinks(snapshot.expandLinks());
        recordPublication(snapshot.epoch());
        for (ControlWatermark watermark : snapshot.epoch().getWatermarksList()) {
          for (ControlDeferredRows rows : watermark.getDeferredList()) {
            history.appendEvent(
                new Event.DeferredRows(
                    recordedEpoch + 1,
                    watermark.getSite(),
                    (int) rows.getSequence(),
                    rows.getFirstRow(),
                    rows.getEndRow()));
          }
        }
        // A relink raises the model version.
        if (checksMixes && snapshot.epoch().getModelVersion() == modelVersion) {
          history.appendEvent(new Event.ScheduledEpoch(snapshot.epoch().getNumber()));
        }
        modelVersion = snapshot.epoch().getModelVersion();
      }
      return true;
    } catch (IOException | RuntimeException e) {
      lastError = "epoch " + (recordedEpoch + 1) + ": " + e;
      return false;
    }
  }

  /**
   * Records the remaining epochs, and then all retained ones again, which must not have changed.
   */
  synchronized void finishRecording(AdminClient admin, Duration timeout)
      throws InterruptedException {
    if (!Retries.waitUntil(timeout, this::recordNewEpochs)) {
      history.appendFailure("cannot read the links of " + lastError);
    }
    for (String site : sites) {
      try {
        links.writeRowOrder(history.getDirectory(), site);
      } catch (IOException | RuntimeException e) {
        history.appendFailure("cannot read the record ids of " + site + ": " + e);
      }
    }
    for (ControlEpoch epoch : admin.getControl().listEpochs()) {
      if (epoch.getNumber() <= recordedEpoch) {
        try {
          recordPublication(links.readSnapshot(epoch.getNumber()).epoch());
        } catch (IOException | RuntimeException e) {
          history.appendFailure("cannot read the retained epoch " + epoch.getNumber() + ": " + e);
        }
      }
    }
  }

  /** Records the new epochs. Later ones may have a single site's rows. */
  synchronized void stopCheckingMixes() {
    recordNewEpochs();
    checksMixes = false;
  }

  private void recordPublication(ControlEpoch epoch) {
    history.appendEvent(
        new Event.Publication(
            history.getTime(),
            epoch.getNumber(),
            sites.stream()
                .map(site -> NetworkState.getWatermark(epoch, site).getRowCount())
                .toList(),
            Hashing.sha256().hashBytes(epoch.toByteArray()).toString()));
  }

  @Override
  public void close() {
    links.close();
  }
}
