package org.ruvale.cli;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNullElse;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.ruvale.config.ConfigException;
import org.ruvale.config.ConfigFiles;
import org.ruvale.query.schema.DataDictionary;
import org.ruvale.query.schema.DataDictionary.Column;
import org.ruvale.query.schema.DataDictionary.Kind;

/** The file of {@code --dictionary}: what a network adds to the built-in columns. */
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

  /** Returns the built-in columns with the file's columns, code systems and code lists. */
  static DataDictionary readDictionary(Path file) {
    DictionaryFile contents;
    try {
      contents = ConfigFiles.read(file, DictionaryFile.class);
    } catch (ConfigException e) {
      throw new ConfigException(e.getMessage() + "\nA dictionary has this form:\n" + EXAMPLE, e);
    }
    List<Column> columns = new ArrayList<>(DataDictionary.DEFAULT.columns());
    columns.removeAll(DataDictionary.OPTIONAL_COLUMNS);
    for (Column column : requireNonNullElse(contents.columns, List.<Column>of())) {
      checkFields(column);
      int index = columns.indexOf(Column.ofKind(column.name(), Kind.CODES));
      if (DataDictionary.DEFAULT.findColumn(column.name()).isEmpty()
          || DataDictionary.isOptional(column.name())) {
        columns.add(column);
      } else {
        checkArgument(
            index >= 0 && column.system() != null,
            "the built-in column '%s' cannot be redeclared, except to give a codes column its system"
                + " once; rename the column in %s",
            column.name(),
            file);
        columns.set(index, column);
      }
    }
    return new DataDictionary(columns, requireNonNullElse(contents.codeLists, Map.of()))
        .withOptionalColumns(List.of());
  }

  private static void checkFields(Column column) {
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
  }
}
