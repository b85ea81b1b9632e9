package org.ruvale.site.ingest;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.ruvale.site.input.InputFormat;

/**
 * How the site reads an upload.
 *
 * @param rejectedRows collects the invalid rows; without it, one rejects the file
 * @param snapshot if the file has all the site's records, so that the others are withdrawn
 * @param patientPrefix the start of the record ids that a {@link PatientResolver} reads; null for
 *     none
 */
public record UploadOptions(
    InputFormat format,
    @Nullable RejectedRows rejectedRows,
    @Nullable Snapshot snapshot,
    @Nullable String patientPrefix) {
  UploadOptions(
      InputFormat format, @Nullable RejectedRows rejectedRows, @Nullable Snapshot snapshot) {
    this(format, rejectedRows, snapshot, null);
  }

  /**
   * The scope of a snapshot.
   *
   * @param prefixes only records whose id starts with one of them can be withdrawn; empty for all
   * @param maxWithdrawals the confirmed number of absent records; null for the default limit
   */
  public record Snapshot(List<String> prefixes, @Nullable Long maxWithdrawals) {
    public Snapshot {
      prefixes = prefixes.isEmpty() ? List.of("") : prefixes.stream().distinct().sorted().toList();
    }
  }

  /** Returns a stable text of the options that change the effect of given bytes. */
  String formatOptions() {
    return format.formatOptions()
        + (snapshot == null ? "" : "\nsnapshot " + snapshot.prefixes())
        + (patientPrefix == null ? "" : "\npatients " + patientPrefix);
  }
}
