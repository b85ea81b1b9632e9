package org.ruvale.cli;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.ruvale.config.ConfigException;
import org.ruvale.config.ConfigFiles;
import org.ruvale.query.expression.ColumnEncoding;
import org.ruvale.query.schema.DataDictionary;
import org.ruvale.query.schema.DataDictionary.Column;
import org.ruvale.query.schema.DataDictionary.Kind;

/**
 * The file of {@code --dictionary} or {@code add-column}: what a network adds to its dictionary.
 */
public record DictionaryFile(
    @Nullable List<Column> columns, @Nullable Map<String, List<String>> codeLists) {
  private static final String EXAMPLE =
      """
      columns:
        - {name: stage, kind: category, levels: [I, II, III, IV]}
        - {name: egfr, kind: number, min: 0.0, max: 200.0}
        - {name: referral_date, kind: date}
        - {name: lab_codes, kind: codes, system: loinc}
      code_lists:
        heart_failure: [I50, I11.0]\
      """;

  static DictionaryFile readFile(Path file) {
    try {
      return ConfigFiles.read(file, DictionaryFile.class);
    } catch (ConfigException e) {
      throw new ConfigException(e.getMessage() + "\nA dictionary has this form:\n" + EXAMPLE, e);
    }
  }

  /** Returns the built-in columns with the file's columns, code systems and code lists. */
  DataDictionary createDictionary() {
    List<Column> merged = new ArrayList<>(DataDictionary.DEFAULT.columns());
    merged.removeAll(DataDictionary.OPTIONAL_COLUMNS);
    for (Column column : listColumns()) {
      int index = merged.indexOf(Column.ofKind(column.name(), Kind.CODES));
      if (index >= 0 && column.system() != null) {
        merged.set(index, column);
      } else {
        checkArgument(
            DataDictionary.DEFAULT.findColumn(column.name()).isEmpty()
                || DataDictionary.isOptional(column.name())
                || (column.name().equals(DataDictionary.RECORD_TYPE)
                    && column.kind() == Kind.CATEGORY),
            "the built-in column '%s' cannot be redeclared, except to give a codes column its system"
                + " or record_type further levels; rename the column",
            column.name());
        mergeColumn(merged, column);
      }
    }
    return new DataDictionary(merged, requireNonNullElse(codeLists, Map.of()))
        .withOptionalColumns(List.of());
  }

  /** Returns the dictionary of a running network with the file's columns, levels and code lists. */
  DataDictionary extendDictionary(DataDictionary current) {
    List<Column> merged = new ArrayList<>(current.columns());
    listColumns().forEach(column -> mergeColumn(merged, column));
    Map<String, List<String>> mergedLists = new HashMap<>(current.codeLists());
    requireNonNullElse(codeLists, Map.<String, List<String>>of())
        .forEach((name, patterns) ->
            checkArgument(
                mergedLists.computeIfAbsent(name, _ -> patterns).equals(patterns),
                "the network has another code list '%s', which stored results name; rename this one",
                name));
    return new DataDictionary(merged, mergedLists);
  }

  private List<Column> listColumns() {
    List<Column> declared = requireNonNullElse(columns, List.of());
    Set<String> names = new HashSet<>();
    for (Column column : declared) {
      checkFields(column);
      checkArgument(
          names.add(column.name()), "the file declares the column '%s' twice", column.name());
    }
    return declared;
  }

  /** Appends a new column, or the new levels of an existing one. */
  private static void mergeColumn(List<Column> merged, Column column) {
    int index = merged.stream().map(Column::name).toList().indexOf(column.name());
    if (index < 0) {
      merged.add(column);
    } else if (!merged.get(index).equals(column)) {
      Column existing = merged.get(index);
      checkArgument(
          existing.kind() == Kind.CATEGORY
              && column.kind() == Kind.CATEGORY
              && !column.name().equals("sex"),
          "the network has a column '%s', whose stored values fix its definition; only a category"
              + " other than sex can gain levels. Declare a column of another name",
          column.name());
      merged.set(index, appendLevels(existing, requireNonNull(column.levels())));
    }
  }

  private static Column appendLevels(Column existing, List<String> levels) {
    // Sites may already have stored the event types, at the indexes after the listed levels.
    Column extended =
        (existing.name().equals(DataDictionary.RECORD_TYPE)
                ? existing.withLevels(DataDictionary.EVENT_TYPES)
                : existing)
            .withLevels(levels);
    List<String> allLevels = requireNonNull(extended.levels());
    checkArgument(
        allLevels.stream().filter(levels::contains).toList().equals(levels),
        "levels can only be appended to '%s', which would have %s; list them in that order",
        existing.name(),
        allLevels);
    checkArgument(
        allLevels.stream()
            .skip(existing.countLevels())
            .allMatch(level -> allLevels.stream().filter(level::equalsIgnoreCase).count() == 1),
        "a new level of '%s' differs from another only in letter case: %s",
        existing.name(),
        allLevels);
    return extended;
  }

  private static void checkFields(Column column) {
    checkArgument(
        column.name().matches("[\\p{L}_][\\p{L}\\p{N}_]*"),
        "no query could name the column '%s'; use letters, digits and underscores",
        column.name());
    checkArgument(
        column.system() == null || column.kind() == Kind.CODES,
        "the column '%s' has a system but no codes",
        column.name());
    List<String> levels = column.levels();
    checkArgument(
        column.kind() != Kind.CATEGORY
            || (levels != null && !levels.isEmpty() && Set.copyOf(levels).size() == levels.size()),
        "the category column '%s' needs distinct levels, such as levels: [I, II]",
        column.name());
    checkArgument(
        column.kind() != Kind.NUMBER
            || (column.min() != null
                && column.max() != null
                && column.min().compareTo(column.max()) <= 0),
        "the number column '%s' needs a min and a max that is not below it",
        column.name());
    checkArgument(
        column.kind() != Kind.NUMBER
            || Stream.of(column.min(), column.max())
                .allMatch(bound ->
                    bound.movePointRight(ColumnEncoding.getScale(column)).toBigInteger().bitLength()
                        < Long.SIZE - 3),
        "the min and max of the column '%s' have more than 18 digits",
        column.name());
  }
}
