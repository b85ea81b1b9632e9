package org.ruvale.site.linkage;

import com.google.common.base.Suppliers;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.ruvale.encoding.Identity;
import org.ruvale.encoding.IdentitySummary;
import org.ruvale.encoding.NameCounts;
import org.ruvale.encoding.SharedIdentityCounts;
import org.ruvale.site.input.Header;
import org.ruvale.site.log.StoredBatch;
import org.ruvale.site.segment.RowGroup;
import org.ruvale.site.segment.TextColumn;

/** The identifier columns of one row group. Thread-safe. */
public final class Identities {
  public static final String BIRTH_DATE = "birth_date";
  public static final List<String> NAMES = List.of("given_name", "family_name");
  public static final List<String> STANDARD_IDENTIFIERS =
      List.of(
          "patient_id",
          "given_name",
          "family_name",
          BIRTH_DATE,
          "sex",
          "street",
          "city",
          "postal_code");

  private static final long[] NO_SUMMARIES = {};

  private final TextColumn recordIds;
  private final long[] deleted;
  private final List<TextColumn> columns;

  /** The two words of each row's {@link IdentitySummary}; none before segment version 3. */
  private final Supplier<long[]> summaries;

  Identities(RowGroup rowGroup, List<String> extraIdentifiers) {
    recordIds = rowGroup.readTextColumn(Header.RECORD_ID);
    deleted = rowGroup.readValues(RowGroup.DELETED);
    columns =
        listIdentifiers(extraIdentifiers).stream()
            .map(name -> rowGroup.readTextColumn(RowGroup.getIdentifierColumn(name)))
            .toList();
    summaries =
        Suppliers.memoize(() ->
            rowGroup.hasColumn(RowGroup.IDENTITY_SUMMARY)
                ? rowGroup.readIdentitySummaries()
                : NO_SUMMARIES);
  }

  /** Returns the standard identifiers by row, for a caller that needs few of them. */
  public static IntFunction<Identity> openIdentities(RowGroup rowGroup) {
    return new Identities(rowGroup, List.of())::getIdentity;
  }

  /** Returns the standard identifiers of each row. Those of a withdrawal are empty. */
  public static List<Identity> readIdentities(RowGroup rowGroup) {
    return IntStream.range(0, rowGroup.getRowCount()).mapToObj(openIdentities(rowGroup)).toList();
  }

  public static List<String> listIdentifiers(List<String> extraIdentifiers) {
    return Stream.concat(STANDARD_IDENTIFIERS.stream(), extraIdentifiers.stream()).toList();
  }

  /**
   * Returns the identity of one row.
   *
   * @param cells one for each name of {@link #listIdentifiers}
   */
  public static Identity createIdentity(String recordId, List<String> cells) {
    return new Identity(
        recordId,
        cells.get(0),
        cells.get(1),
        cells.get(2),
        cells.get(3),
        cells.get(4),
        cells.get(5),
        cells.get(6),
        cells.get(7),
        cells.size() == STANDARD_IDENTIFIERS.size()
            ? List.of()
            : cells.subList(STANDARD_IDENTIFIERS.size(), cells.size()));
  }

  /** Returns what the encoder gets of {@code counts} for the rows of {@code batch}. */
  public static NameCounts selectNameCounts(NameCounts counts, StoredBatch batch) {
    // Both the digest and the list of shared identities are absent before release 0.3.0.
    return batch.entry().hasLiveRowDigest() ? counts.withoutSharedIdentities() : counts;
  }

  /** Returns what the encoder gets of a row of {@code batch}. */
  public static Identity removeSharedIdentity(Identity identity, StoredBatch batch) {
    Set<Long> keys = batch.segment().getSharedIdentities();
    if (keys.isEmpty()) {
      return identity;
    }
    IdentitySummary summary = IdentitySummary.summarizeIdentity(identity);
    return removeSharedIdentity(identity, keys, summary.nameAndDate(), summary.details());
  }

  private static Identity removeSharedIdentity(
      Identity identity, Set<Long> keys, long nameAndDate, long details) {
    return keys.contains(IdentitySummary.getIdentityKey(nameAndDate, details))
        ? SharedIdentityCounts.removeSharedFields(identity)
        : identity;
  }

  /** As {@link #removeSharedIdentity}, but with the stored summary in place of a normalization. */
  Identity getEncodedIdentity(int row, StoredBatch batch) {
    Set<Long> keys = batch.segment().getSharedIdentities();
    long[] words = keys.isEmpty() ? NO_SUMMARIES : summaries.get();
    return words.length == 0
        ? removeSharedIdentity(getIdentity(row), batch)
        : removeSharedIdentity(getIdentity(row), keys, words[2 * row], words[2 * row + 1]);
  }

  String getRecordId(int row) {
    return recordIds.getText(row);
  }

  boolean isWithdrawal(int row) {
    return deleted[row] == 1;
  }

  Identity getIdentity(int row) {
    String[] cells = new String[columns.size()];
    for (int index = 0; index < cells.length; index++) {
      cells[index] = columns.get(index).getText(row);
    }
    return createIdentity(getRecordId(row), Arrays.asList(cells));
  }
}
