package org.ruvale.site.linkage;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.ruvale.encoding.Identity;
import org.ruvale.encoding.IdentitySummary;
import org.ruvale.encoding.NameCounts;
import org.ruvale.encoding.SharedIdentityCounts;
import org.ruvale.site.input.Header;
import org.ruvale.site.log.StoredBatch;
import org.ruvale.site.segment.RowGroup;

/** The identifier columns of one row group. */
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

  private final String[] recordIds;
  private final long[] deleted;
  private final List<String[]> columns;

  /** Reads the selected rows only: a mix takes a few hundred rows of a small site's row group. */
  Identities(RowGroup rowGroup, List<String> extraIdentifiers, IntPredicate isSelected) {
    this(rowGroup, listIdentifiers(extraIdentifiers).stream(), isSelected);
  }

  private Identities(RowGroup rowGroup, Stream<String> identifiers, IntPredicate isSelected) {
    recordIds = rowGroup.readTexts(Header.RECORD_ID, isSelected);
    deleted = rowGroup.readValues(RowGroup.DELETED);
    columns =
        identifiers
            .map(name -> rowGroup.readTexts(RowGroup.getIdentifierColumn(name), isSelected))
            .toList();
  }

  /** Reads no identifier, so the result has no {@link #getIdentity}. */
  static Identities readRecordIds(RowGroup rowGroup) {
    return new Identities(rowGroup, Stream.empty(), _ -> true);
  }

  /** Returns the standard identifiers of each row. Those of a withdrawal are empty. */
  public static List<Identity> readIdentities(RowGroup rowGroup) {
    var identities = new Identities(rowGroup, List.of(), _ -> true);
    return IntStream.range(0, rowGroup.getRowCount()).mapToObj(identities::getIdentity).toList();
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
        cells.subList(STANDARD_IDENTIFIERS.size(), cells.size()));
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
    return keys.contains(IdentitySummary.getIdentityKey(summary.nameAndDate(), summary.details()))
        ? SharedIdentityCounts.removeSharedFields(identity)
        : identity;
  }

  String getRecordId(int row) {
    return recordIds[row];
  }

  boolean isWithdrawal(int row) {
    return deleted[row] == 1;
  }

  Identity getIdentity(int row) {
    List<String> cells = new ArrayList<>(columns.size());
    columns.forEach(column -> cells.add(column[row]));
    return createIdentity(recordIds[row], cells);
  }
}
