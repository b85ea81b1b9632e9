package org.ruvale.shuffler.epoch;

import static com.google.common.base.Preconditions.checkArgument;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import java.util.List;

/**
 * The network-wide settings of shufflers, under {@code settings.shuffler}.
 *
 * @param leaseSeconds how long ingest waits for a lease holder that has failed
 * @param linkerGraceSeconds how long a linker or shuffler may be down before its shards or files
 *     are copied to others
 * @param recoveryTimeoutSeconds how long to wait for a node that is down and may have the last copy
 *     of some linkage state, before that state is recomputed from the sites
 * @param fileGraceSeconds how long a file stays after the last retained epoch that needs it
 * @param modelRevision raising it refits the linkage model to the network's data in the background
 * @param excludedSites the sites whose records new epochs omit, so that no relink needs them
 */
// Release 0.1.0 had this setting, for a wait that no longer exists.
@JsonIgnoreProperties("abandoned_sites")
public record ShufflerSettings(
    int leaseSeconds,
    int linkerGraceSeconds,
    int recoveryTimeoutSeconds,
    int fileGraceSeconds,
    int modelRevision,
    List<String> excludedSites) {
  public static final ShufflerSettings DEFAULT = new ShufflerSettings(4, 30, 60, 60, 0, List.of());

  public ShufflerSettings {

    checkArgument(leaseSeconds >= 2, "lease_seconds must be at least 2: %s", leaseSeconds);
    checkArgument(
        linkerGraceSeconds > 0, "linker_grace_seconds must be positive: %s", linkerGraceSeconds);
    checkArgument(
        fileGraceSeconds >= 30, "file_grace_seconds must be at least 30: %s", fileGraceSeconds);
  }
}
