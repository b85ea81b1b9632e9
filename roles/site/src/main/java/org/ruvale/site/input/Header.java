package org.ruvale.site.input;

import static java.util.stream.Collectors.toMap;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * Which cell of a row holds each of the network's columns. Names match whatever their letter case,
 * spaces and punctuation. A column without a name is called {@code #1}, {@code #2} and so on.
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

  /** Resolves a header; an unknown, repeated or missing column rejects the batch. */
  public static Header resolve(Row row, List<String> knownColumns, InputFormat format) {
    Map<String, String> columnsByKey =
        knownColumns.stream().collect(toMap(Header::normalizeName, name -> name, (a, _) -> a));
    Map<String, Integer> cellIndexes = new HashMap<>();
    List<String> ignoredColumns = new ArrayList<>();
    List<Integer> unnamedIndexes = new ArrayList<>();
    List<InputError> errors = new ArrayList<>();
    for (int index = 0; index < row.cells().size(); index++) {
      String name = getName(row, index);
      String key = normalizeName(name);
      String column = columnsByKey.get(mapName(name, format));
      if (format.ignoredColumns().stream().map(Header::normalizeName).anyMatch(key::equals)) {
        ignoredColumns.add(name);
      } else if (column == null && row.getCell(index).isEmpty()) {
        unnamedIndexes.add(index);
      } else if (column == null) {
        String cause =
            "unknown column; map it in column_names or list it in ignored_columns. Known columns: ";
        errors.add(new InputError(row.line(), name, cause + String.join(", ", knownColumns)));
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

  /** Returns the index of a column's cell, or -1 if the file lacks the column. */
  public int getCellIndex(String column) {
    return cellIndexes.getOrDefault(column, -1);
  }

  /** Returns the file's name for one of the network's columns, which the file must have. */
  public String getFileColumn(String column) {
    return getName(row, getCellIndex(column));
  }

  static boolean hasRecordId(Row row, InputFormat format) {
    return IntStream.range(0, row.cells().size())
        .anyMatch(index -> mapName(getName(row, index), format).equals(normalizeName(RECORD_ID)));
  }

  private static String getName(Row row, int index) {
    return row.getCell(index).isEmpty() ? "#" + (index + 1) : row.getCell(index);
  }

  private static String mapName(String name, InputFormat format) {
    String key = normalizeName(name);
    return format.columnNames().entrySet().stream()
        .filter(mapping -> normalizeName(mapping.getKey()).equals(key))
        .map(mapping -> normalizeName(mapping.getValue()))
        .findFirst()
        .orElse(key);
  }

  private static String normalizeName(String name) {
    return name.toLowerCase(Locale.ROOT).replaceAll("[^\\p{L}\\p{N}]", "");
  }
}
