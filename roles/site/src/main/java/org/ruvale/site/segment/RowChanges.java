package org.ruvale.site.segment;

import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * What the rows of a file did to the site's records. The counts add up to the file's rows, and only
 * the first three kinds are stored.
 *
 * @param corrected rows that replace a live record
 * @param unchanged rows that equal the live record, or repeat its withdrawal
 * @param replacedInFile rows whose {@code record_id} a later row of the file has too
 * @param unknownWithdrawals withdrawals of a {@code record_id} that the site has never stored
 * @param optedOut rows of patients who have opted out
 * @param absent those of {@code withdrawn} that are no row of the file, as in a snapshot
 */
public record RowChanges(
    long added,
    long corrected,
    long withdrawn,
    long unchanged,
    long replacedInFile,
    long unknownWithdrawals,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Long optedOut,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Long absent) {
  /** Has null in place of 0, so that most receipts and footers lack these counts. */
  public RowChanges {
    optedOut = Objects.equals(optedOut, 0L) ? null : optedOut;
    absent = Objects.equals(absent, 0L) ? null : absent;
  }

  public RowChanges(
      long added,
      long corrected,
      long withdrawn,
      long unchanged,
      long replacedInFile,
      long unknownWithdrawals) {
    this(added, corrected, withdrawn, unchanged, replacedInFile, unknownWithdrawals, null, null);
  }

  public long countStoredRows() {
    return added + corrected + withdrawn;
  }

  public long countFileRows() {
    return countStoredRows()
        + unchanged
        + replacedInFile
        + unknownWithdrawals
        + requireNonNullElse(optedOut, 0L)
        - requireNonNullElse(absent, 0L);
  }
}
