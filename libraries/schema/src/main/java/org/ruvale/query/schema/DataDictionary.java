package org.ruvale.query.schema;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.ImmutableSortedMap;
import com.google.common.hash.Hashing;
import java.math.BigDecimal;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The stored clinical columns of a network. Derived columns are not listed.
 *
 * @param columns the columns that sites ingest and queries may name
 * @param codeLists named lists of code patterns, which any query may pass to {@code has_code}
 */
public record DataDictionary(List<Column> columns, Map<String, List<String>> codeLists) {
  /** The columns of every network; a network may append its own. */
  public static final DataDictionary DEFAULT =
      new DataDictionary(
          List.of(
              Column.ofCategory("sex", List.of("female", "male", "other")),
              Column.ofCategory(
                  "record_type",
                  List.of("inpatient", "emergency", "outpatient", "registry", "death")),
              Column.ofKind("start_date", Kind.DATE),
              Column.ofKind("end_date", Kind.DATE),
              Column.ofKind("diagnoses", Kind.CODES),
              Column.ofKind("procedures", Kind.CODES),
              Column.ofKind("medications", Kind.CODES),
              Column.ofNumber("hba1c", "3.0", "20.0"),
              Column.ofNumber("systolic_bp", "50", "300"),
              Column.ofNumber("bmi", "10.0", "80.0"),
              Column.ofNumber("cost", "0", "1000000")));

  public DataDictionary {
    columns = List.copyOf(columns);
    codeLists = ImmutableSortedMap.copyOf(Objects.requireNonNullElse(codeLists, Map.of()));
    codeLists.values().forEach(patterns -> patterns.forEach(CodePatterns::checkSyntax));
  }

  public DataDictionary(List<Column> columns) {
    this(columns, Map.of());
  }

  public Optional<Column> findColumn(String name) {
    return columns.stream().filter(column -> column.name().equals(name)).findFirst();
  }

  /** The type of a column's values. */
  public enum Kind {
    DATE,
    CATEGORY,
    CODES,
    NUMBER
  }

  /** Returns a digest of each column's definition, which determines how its values are encoded. */
  public List<Integer> listColumnDigests() {
    return columns.stream()
        .map(column -> Hashing.sha256().hashString(column.toString(), UTF_8).asInt())
        .toList();
  }

  /** Finds a column that another node's dictionary defines otherwise; either can have more. */
  public Optional<String> findDifferentColumn(List<Integer> otherColumnDigests) {
    List<Integer> digests = listColumnDigests();
    return IntStream.range(0, Math.min(digests.size(), otherColumnDigests.size()))
        .filter(index -> !digests.get(index).equals(otherColumnDigests.get(index)))
        .mapToObj(index -> columns.get(index).name())
        .findFirst();
  }

  /**
   * One clinical column.
   *
   * @param levels the values of a category column
   * @param min the inclusive lower bound of a number column; its scale is the column's precision
   * @param max the inclusive upper bound of a number column
   */
  public record Column(
      String name,
      Kind kind,
      @Nullable List<String> levels,
      @Nullable BigDecimal min,
      @Nullable BigDecimal max) {
    public static Column ofKind(String name, Kind kind) {
      return new Column(name, kind, null, null, null);
    }

    public static Column ofCategory(String name, List<String> levels) {
      return new Column(name, Kind.CATEGORY, levels, null, null);
    }

    public static Column ofNumber(String name, String min, String max) {
      return new Column(name, Kind.NUMBER, null, new BigDecimal(min), new BigDecimal(max));
    }
  }
}
