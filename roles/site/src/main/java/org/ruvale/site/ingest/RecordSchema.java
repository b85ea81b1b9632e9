package org.ruvale.site.ingest;

import static com.google.common.base.Preconditions.checkArgument;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.ruvale.query.expression.ColumnEncoding;
import org.ruvale.query.schema.DataDictionary;
import org.ruvale.query.schema.DataDictionary.Kind;
import org.ruvale.sharing.StandbyLayout;
import org.ruvale.site.input.Header;
import org.ruvale.site.linkage.Identities;
import org.ruvale.site.segment.RowGroup;

/**
 * The columns that a site's files may have.
 *
 * @param standbyLayout limits the code lists of a site that keeps standby shares
 */
public record RecordSchema(
    DataDictionary dictionary, List<String> extraIdentifiers, StandbyLayout standbyLayout) {
  /** An input column that is not stored. It gives the age of a row without a full birth date. */
  static final String BIRTH_YEAR = "birth_year";

  /**
   * Throws {@link IllegalArgumentException} if a header or a query could not distinguish two of a
   * new network's columns, derived ones included.
   */
  public static void checkColumnNames(DataDictionary dictionary, List<String> extraIdentifiers) {
    // The column "sex" is both a standard identifier and clinical.
    List<String> names =
        Stream.of(
                Stream.of(Header.RECORD_ID, RowGroup.DELETED, RowGroup.AGE_CORRECTION, BIRTH_YEAR),
                Identities.STANDARD_IDENTIFIERS.stream().filter(name -> !name.equals("sex")),
                ColumnEncoding.listColumns(dictionary).stream().map(DataDictionary.Column::name),
                extraIdentifiers.stream())
            .flatMap(group -> group)
            .toList();
    Map<String, String> namesByKey = new HashMap<>();
    for (String name : names) {
      String otherName = namesByKey.put(Header.normalizeName(name), name);
      checkArgument(
          otherName == null,
          "the columns '%s' and '%s' have one name, apart from case and punctuation; rename the one"
              + " that the dictionary file or an identifier option declares",
          otherName,
          name);
    }
  }

  List<String> listIdentifiers() {
    return Identities.listIdentifiers(extraIdentifiers);
  }

  /** A network of an earlier release can have declared a column of that name. */
  boolean readsBirthYear() {
    return Stream.concat(
            extraIdentifiers.stream(),
            dictionary.columns().stream().map(DataDictionary.Column::name))
        .noneMatch(name -> Header.normalizeName(name).equals(Header.normalizeName(BIRTH_YEAR)));
  }

  /** A column of a segment. */
  record StoredColumn(String name, boolean isText) {}

  /** Returns the columns of a stored row, in their order. The last is the age. */
  List<StoredColumn> listStoredColumns() {
    return Stream.of(
            Stream.of(
                new StoredColumn(Header.RECORD_ID, true),
                new StoredColumn(RowGroup.DELETED, false)),
            listIdentifiers().stream()
                .map(name -> new StoredColumn(RowGroup.getIdentifierColumn(name), true)),
            dictionary.columns().stream()
                .map(column -> new StoredColumn(column.name(), column.kind() == Kind.CODES)),
            Stream.of(new StoredColumn(ColumnEncoding.AGE.name(), false)))
        .flatMap(columns -> columns)
        .toList();
  }

  List<String> listColumnNames() {
    return Stream.of(
            Stream.of(Header.RECORD_ID, RowGroup.DELETED),
            listIdentifiers().stream(),
            Stream.of(BIRTH_YEAR).filter(_ -> readsBirthYear()),
            dictionary.columns().stream().map(DataDictionary.Column::name))
        .flatMap(names -> names)
        .distinct()
        .toList();
  }
}
