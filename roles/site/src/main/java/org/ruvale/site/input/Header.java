package org.ruvale.site.input;

import com.google.common.base.CharMatcher;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.ruvale.query.schema.DataDictionary;

/**
 * Which cell of a row holds each of the network's columns. Names match whatever their letter case,
 * spaces and punctuation. A column without a name is called {@code #1}, {@code #2} and so on. A
 * name in a setting selects the columns that are most similar to it.
 *
 * @param cellIndexes by the network's column name
 * @param ignoredColumns the header names that the site's configuration ignores
 * @param unnamedIndexes the cells without a header name, which must be empty in every row
 */
public record Header(
    Row row,
    Map<String, Integer> cellIndexes,
    List<String> ignoredColumns,
    List<Integer> unnamedIndexes) {
  public static final String RECORD_ID = "record_id";

  private static final CharMatcher QUANTITY_SYMBOLS = CharMatcher.anyOf("%‰#±+<>?$€£");

  /** Of a name in a setting and one in the header, in ascending order. */
  private enum Similarity {
    DIFFERENT,
    NORMALIZED,
    IGNORING_CASE,
    EQUAL
  }

  /** Resolves a header; an unknown, repeated or missing column rejects the batch. */
  public static Header resolve(Row row, List<String> knownColumns, InputFormat format) {
    Map<String, Integer> cellIndexes = new HashMap<>();
    List<String> ignoredColumns = new ArrayList<>();
    List<Integer> unnamedIndexes = new ArrayList<>();
    List<InputError> errors = new ArrayList<>();
    for (int index = 0; index < row.cells().size(); index++) {
      String name = getName(row, index);
      List<String> columns = findColumns(knownColumns, mapName(row, index, format));
      String column = columns.isEmpty() ? null : columns.getFirst();
      if (isIgnored(row, index, format)) {
        ignoredColumns.add(name);
      } else if (column == null && row.getCell(index).isEmpty()) {
        unnamedIndexes.add(index);
      } else if (column == null) {
        String cause =
            "unknown column; map it in column_names or list it in ignored_columns. Known columns: ";
        errors.add(new InputError(row.line(), name, cause + String.join(", ", knownColumns)));
      } else if (columns.size() > 1) {
        String cause = "the name could mean " + String.join(" or ", columns);
        errors.add(new InputError(row.line(), name, cause + "; map it in column_names"));
      } else if (cellIndexes.putIfAbsent(column, index) != null) {
        errors.add(new InputError(row.line(), name, "the header names " + column + " twice"));
      }
    }
    if (!cellIndexes.containsKey(RECORD_ID)) {
      errors.add(new InputError(row.line(), RECORD_ID, "the required column is missing"));
    }
    if (!errors.isEmpty()) {
      throw new InvalidBatchException(errors, errors.size());
    }
    return new Header(row, cellIndexes, ignoredColumns, unnamedIndexes);
  }

  /** Returns the name after {@code column_names} of each column that is not ignored, by index. */
  public static SortedMap<Integer, String> mapNames(List<String> names, InputFormat format) {
    var row = new Row(1, names);
    SortedMap<Integer, String> mappedNames = new TreeMap<>();
    for (int index = 0; index < names.size(); index++) {
      if (!isIgnored(row, index, format)) {
        String name = mapName(row, index, format);
        mappedNames.put(index, name.equals(getName(row, index)) ? row.getCell(index) : name);
      }
    }
    return mappedNames;
  }

  /** Returns the known columns that are most similar to {@code name}. */
  private static List<String> findColumns(List<String> knownColumns, String name) {
    List<String> similarColumns =
        knownColumns.stream()
            .filter(column -> normalizeName(column).equals(normalizeName(name)))
            .toList();
    if (similarColumns.contains(name)) {
      return List.of(name);
    }
    List<String> equalColumns = similarColumns.stream().filter(name::equalsIgnoreCase).toList();
    return equalColumns.isEmpty() ? similarColumns : equalColumns;
  }

  /** Returns the index of a column's cell, or -1 if the file lacks the column. */
  public int getCellIndex(String column) {
    return cellIndexes.getOrDefault(column, -1);
  }

  /** Returns the file's name for one of the network's columns, which the file must have. */
  public String getFileColumn(String column) {
    return getName(row, getCellIndex(column));
  }

  static boolean hasRecordId(Row row, InputFormat format) {
    return findRecordIdIndex(row, format).isPresent();
  }

  static OptionalInt findRecordIdIndex(Row row, InputFormat format) {
    return findColumnIndex(row, RECORD_ID, format);
  }

  static OptionalInt findColumnIndex(Row row, String column, InputFormat format) {
    return IntStream.range(0, row.cells().size())
        .filter(index -> normalizeName(mapName(row, index, format)).equals(normalizeName(column)))
        .findFirst();
  }

  private static String getName(Row row, int index) {
    return row.getCell(index).isEmpty() ? "#" + (index + 1) : row.getCell(index);
  }

  /** Returns whether each of two settings' names would select a column with the other name. */
  public static boolean isSimilarName(String first, String second) {
    return compareNames(first, second) != Similarity.DIFFERENT
        && compareNames(second, first) != Similarity.DIFFERENT;
  }

  static boolean isIgnored(Row row, int index, InputFormat format) {
    return findSetting(row, index, format).filter(format.ignoredColumns()::contains).isPresent();
  }

  private static String mapName(Row row, int index, InputFormat format) {
    return findSetting(row, index, format)
        .map(format.columnNames()::get)
        .orElse(getName(row, index));
  }

  /** Returns the ignored or mapped name that selects the column at {@code index}. */
  private static Optional<String> findSetting(Row row, int index, InputFormat format) {
    String name = getName(row, index);
    return Stream.concat(format.ignoredColumns().stream(), format.columnNames().keySet().stream())
        .filter(setting -> {
          Similarity similarity = compareNames(setting, name);
          return similarity != Similarity.DIFFERENT
              && IntStream.range(0, row.cells().size())
                  .allMatch(other ->
                      compareNames(setting, getName(row, other)).compareTo(similarity) <= 0);
        })
        .max(Comparator.comparing(setting -> compareNames(setting, name)));
  }

  /**
   * {@code BMI %} in a setting does not select {@code BMI}, which is another quantity. {@code cost}
   * does select {@code Cost $}, which would otherwise be read as {@code cost}.
   */
  private static Similarity compareNames(String setting, String name) {
    if (setting.equalsIgnoreCase(name)) {
      return setting.equals(name) ? Similarity.EQUAL : Similarity.IGNORING_CASE;
    }
    return normalizeName(setting).equals(normalizeName(name))
            && (QUANTITY_SYMBOLS.matchesNoneOf(setting) || QUANTITY_SYMBOLS.matchesAnyOf(name))
        ? Similarity.NORMALIZED
        : Similarity.DIFFERENT;
  }

  /** Returns what counts of a name in a header: its letters, in lower case, and its digits. */
  public static String normalizeName(String name) {
    return DataDictionary.normalizeName(name);
  }
}
