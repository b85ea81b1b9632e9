package org.ruvale.query.schema;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.annotation.JsonInclude;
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
 * @param codeLists named lists of code patterns, which any query may pass to {@code has_code} or
 *     {@code has_exact_code}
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

  /** Not in {@link #DEFAULT}, so that they also apply to the descriptions of earlier releases. */
  private static final Map<String, CodeSystem> DEFAULT_SYSTEMS =
      Map.of("diagnoses", CodeSystem.ICD10, "medications", CodeSystem.ANY_DRUG);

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

  /** Returns the system of a stored or derived codes column; that of an unknown one is unknown. */
  public CodeSystem getCodeSystem(String columnName) {
    return findColumn(columnName.equals("principal_diagnosis") ? "diagnoses" : columnName)
        .map(Column::getCodeSystem)
        .orElse(CodeSystem.ANY);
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
   * @param system the declared system of a codes column; see {@link #getCodeSystem}
   */
  public record Column(
      String name,
      Kind kind,
      @Nullable List<String> levels,
      @Nullable BigDecimal min,
      @Nullable BigDecimal max,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable CodeSystem system) {
    public static Column ofCodes(String name, CodeSystem system) {
      return new Column(name, Kind.CODES, null, null, null, system);
    }

    public static Column ofKind(String name, Kind kind) {
      return new Column(name, kind, null, null, null, null);
    }

    public static Column ofCategory(String name, List<String> levels) {
      return new Column(name, Kind.CATEGORY, levels, null, null, null);
    }

    public static Column ofNumber(String name, String min, String max) {
      return new Column(name, Kind.NUMBER, null, new BigDecimal(min), new BigDecimal(max), null);
    }

    /** Returns the declared system, or else the default of a built-in or a network's column. */
    public CodeSystem getCodeSystem() {
      return system == null ? DEFAULT_SYSTEMS.getOrDefault(name, CodeSystem.ANY) : system;
    }
  }
}
