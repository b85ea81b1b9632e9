package org.ruvale.site.segment;

/**
 * What the rows of a file did to the site's records. The counts add up to the file's rows, and only
 * the first three kinds are stored.
 *
 * @param corrected rows that replace a live record
 * @param unchanged rows that equal the live record, or repeat its withdrawal
 * @param replacedInFile rows whose {@code record_id} a later row of the file has too
 * @param unknownWithdrawals withdrawals of a {@code record_id} that the site has never stored
 */
public record RowChanges(
    long added,
    long corrected,
    long withdrawn,
    long unchanged,
    long replacedInFile,
    long unknownWithdrawals) {
  public long countStoredRows() {
    return added + corrected + withdrawn;
  }

  public long countFileRows() {
    return countStoredRows() + unchanged + replacedInFile + unknownWithdrawals;
  }
}
