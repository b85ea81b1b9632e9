package org.ruvale.query.schema;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toSet;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.google.common.collect.ImmutableSortedMap;
import com.google.common.hash.Hashing;
import java.math.BigDecimal;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The stored clinical columns of a network. Derived columns are not listed.
 *
 * @param columns the columns that sites ingest and queries may name
 * @param codeLists named lists of code patterns, which any query may pass to {@code has_code} or
 *     {@code has_exact_code}
 */
public record DataDictionary(List<Column> columns, Map<String, List<String>> codeLists) {
  /**
   * The further levels of {@code record_type}. They follow the listed levels only once a site has
   * stored one, or in a query that names one, so that other queries keep their groups and plans.
   */
  public static final List<String> EVENT_TYPES =
      List.of("condition", "drug", "procedure", "measurement", "observation_period");

  /**
   * The built-in columns that a site holds and shares only once it has stored a value in them. A
   * network's own column of such a name replaces it.
   */
  public static final List<Column> OPTIONAL_COLUMNS =
      List.of(
          Column.ofKind("concepts", Kind.CODES),
          Column.ofNumber("value", "-1000000.000", "1000000000.000"));

  public static final String RECORD_TYPE = "record_type";

  /** The columns of every network; a network may append its own. */
  public static final DataDictionary DEFAULT =
      new DataDictionary(
              List.of(
                  Column.ofCategory("sex", List.of("female", "male", "other")),
                  Column.ofCategory(
                      RECORD_TYPE,
                      List.of("inpatient", "emergency", "outpatient", "registry", "death")),
                  Column.ofKind("start_date", Kind.DATE),
                  Column.ofKind("end_date", Kind.DATE),
                  Column.ofKind("diagnoses", Kind.CODES),
                  Column.ofKind("procedures", Kind.CODES),
                  Column.ofKind("medications", Kind.CODES),
                  Column.ofNumber("hba1c", "3.0", "20.0"),
                  Column.ofNumber("systolic_bp", "50", "300"),
                  Column.ofNumber("bmi", "10.0", "80.0"),
                  Column.ofNumber("cost", "0", "1000000")))
          .withOptionalColumns(List.of());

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

  /** Returns the form in which column names are compared: without case and punctuation. */
  public static String normalizeName(String name) {
    return name.toLowerCase(Locale.ROOT).replaceAll("[^\\p{L}\\p{N}]", "");
  }

  public static boolean isOptional(String columnName) {
    return OPTIONAL_COLUMNS.stream().anyMatch(column -> column.name().equals(columnName));
  }

  /** Appends those of {@link #OPTIONAL_COLUMNS} whose name no column or identifier has. */
  public DataDictionary withOptionalColumns(List<String> identifiers) {
    Set<String> names =
        Stream.concat(columns.stream().map(Column::name), identifiers.stream())
            .map(DataDictionary::normalizeName)
            .collect(toSet());
    return withColumns(
        Stream.concat(
            columns.stream(),
            OPTIONAL_COLUMNS.stream().filter(column -> !names.contains(column.name()))));
  }

  /** Appends those of {@link #EVENT_TYPES} that {@code record_type} lacks. */
  public DataDictionary withEventTypes() {
    return withColumns(
        columns.stream()
            .map(column ->
                column.name().equals(RECORD_TYPE) ? column.withLevels(EVENT_TYPES) : column));
  }

  /** Returns the definitions that some rows need: no optional column but {@code usedColumns}. */
  public DataDictionary selectUsedColumns(boolean usesEventTypes, Set<String> usedColumns) {
    return withColumns(
        (usesEventTypes ? withEventTypes() : this)
            .columns.stream()
                .filter(column ->
                    !OPTIONAL_COLUMNS.contains(column) || usedColumns.contains(column.name())));
  }

  public DataDictionary withColumns(Stream<Column> newColumns) {
    return new DataDictionary(newColumns.toList(), codeLists);
  }

  /**
   * Returns whether this differs from {@code earlier} only by further columns, levels and lists.
   */
  public boolean isExtensionOf(DataDictionary earlier) {
    DataDictionary expected = earlier.withEventTypes();
    return selectDefinitions(expected.listColumnDigests()).columns.containsAll(expected.columns)
        && codeLists.entrySet().containsAll(earlier.codeLists.entrySet());
  }

  /** Returns a digest of each column's definition, which determines how its values are encoded. */
  public List<Integer> listColumnDigests() {
    return columns.stream().map(Column::computeDigest).toList();
  }

  /**
   * Returns the dictionary with these {@link #listColumnDigests}, as far as this one extends it. A
   * column that the two define in conflicting ways is absent, as is one that either lacks.
   */
  public DataDictionary selectDefinitions(List<Integer> columnDigests) {
    return withColumns(
        withEventTypes().columns.stream()
            .flatMap(column ->
                column
                    .listEarlierDefinitions()
                    .filter(definition -> columnDigests.contains(definition.computeDigest()))
                    .limit(1)));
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

    public int countLevels() {
      return levels == null ? 0 : levels.size();
    }

    /** Appends those of {@code furtherLevels} that this category column lacks. */
    public Column withLevels(List<String> furtherLevels) {
      return ofCategory(
          name,
          Stream.concat(requireNonNull(levels).stream(), furtherLevels.stream())
              .distinct()
              .toList());
    }

    /** Returns this category column with only its first {@code levelCount} levels. */
    public Column limitLevels(int levelCount) {
      return ofCategory(name, requireNonNull(levels).subList(0, levelCount));
    }

    /** Returns this definition, and then those from which appended levels can have made it. */
    public Stream<Column> listEarlierDefinitions() {
      return Stream.concat(
          Stream.of(this),
          IntStream.iterate(countLevels() - 1, count -> count > 0, count -> count - 1)
              .mapToObj(this::limitLevels));
    }

    private int computeDigest() {
      return Hashing.sha256().hashString(toString(), UTF_8).asInt();
    }

    /** Returns the declared system, or else the default of a built-in or a network's column. */
    public CodeSystem getCodeSystem() {
      return system == null ? DEFAULT_SYSTEMS.getOrDefault(name, CodeSystem.ANY) : system;
    }
  }
}
