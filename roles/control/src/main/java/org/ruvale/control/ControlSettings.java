package org.ruvale.control;

import org.ruvale.config.ConfigException;
import org.ruvale.config.NetworkConfig;

/**
 * Network-wide settings of control.
 *
 * @param electionTimeoutMillis a follower campaigns after 1 to 1.5 times this long without a leader
 * @param recoveryGraceMillis how long a starting member that finds no leader waits for all others,
 *     before it goes on with a majority of them
 * @param snapshotEntryCount log entries between snapshots; as many again are kept for followers
 * @param logSegmentBytes the size of a log file, which is the unit of compaction
 * @param epochRetentionSeconds how long an epoch can be queried after its successor is published
 * @param maxRetainedEpochs the most epochs that can be queried, whatever their age
 * @param maxPinDays how long a project can pin an epoch, which keeps records that were withdrawn
 *     since
 */
public record ControlSettings(
    long electionTimeoutMillis,
    long recoveryGraceMillis,
    long snapshotEntryCount,
    long logSegmentBytes,
    long epochRetentionSeconds,
    long maxRetainedEpochs,
    int maxPinDays) {
  public static final ControlSettings DEFAULT =
      new ControlSettings(
          300, 5000, 10_000, 8 << 20, NetworkConfig.DEFAULT_EPOCH_RETENTION_SECONDS, 256, 90);

  public ControlSettings {
    if (electionTimeoutMillis < 50
        || recoveryGraceMillis < 0
        || snapshotEntryCount < 1
        || logSegmentBytes < 1024
        || epochRetentionSeconds < 0
        || maxPinDays < 0
        || maxRetainedEpochs < 1) {
      throw new ConfigException(
          "control settings need election_timeout_millis >= 50, log_segment_bytes >= 1024,"
              + " snapshot_entry_count and max_retained_epochs >= 1, and no negative value");
    }
  }
}
