package org.ruvale.verification.oracle;

import static java.util.stream.Collectors.joining;
import static org.ruvale.verification.oracle.Database.quoteText;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.ruvale.verification.oracle.ClinicalColumn.Kind;

/**
 * Loads the rows of CSV batches that change a record into the table {@code ingested}. A row's
 * {@code row_key} is its site position times 2^32 plus its row index. Query columns have the prefix
 * {@code c_}; a date is its epoch day, and a list of codes is one string with "|" around each code.
 */
final class IngestedRows {
  private final Database database;
  private final List<String> sites;
  private final List<ClinicalColumn> dictionary;
  private final AtomicLongArray rowCounts;
  private final StoredRows storedRows;

  IngestedRows(Database database, List<String> sites, List<ClinicalColumn> dictionary) {
    this.database = database;
    this.sites = sites;
    this.dictionary = dictionary;
    storedRows = new StoredRows(database);
    rowCounts = new AtomicLongArray(sites.size());
    database.executeSql(
        "CREATE TABLE ingested AS SELECT *, c_age AS file_age FROM (%s)"
            .formatted(formatSelect("", 0, "range(0)", Set.of())));
  }

  long getRowCount(int siteIndex) {
    return rowCounts.get(siteIndex);
  }

  /** Returns the columns that a query can name. */
  Set<String> listColumnNames() {
    return Stream.concat(
            dictionary.stream().map(ClinicalColumn::name),
            Stream.of("age", "site", "principal_diagnosis"))
        .collect(Collectors.toSet());
  }

  List<String> listCodeColumns() {
    return dictionary.stream()
        .filter(column -> column.kind() == Kind.CODES)
        .map(ClinicalColumn::name)
        .toList();
  }

  void loadRowOrder(String site, Path file) {
    storedRows.loadOrder(sites.indexOf(site), file);
  }

  /** Appends a batch. Different sites may load concurrently. */
  void loadBatch(String site, Path file) {
    int siteIndex = sites.indexOf(site);
    if (siteIndex < 0) {
      throw new IllegalArgumentException("site '" + site + "' is not one of " + sites);
    }
    long firstRowKey = ((long) siteIndex << 32) + rowCounts.get(siteIndex);
    String select =
        formatSelect(
            site,
            firstRowKey,
            Database.formatCsvSource(file),
            Set.copyOf(database.listCsvColumns(file)));
    rowCounts.addAndGet(siteIndex, storedRows.insertChanges(firstRowKey, select));
  }

  /** A window without an order numbers the rows in the order of the file. */
  private String formatSelect(String site, long firstRowKey, String source, Set<String> header) {
    List<String> columns = new ArrayList<>();
    for (ClinicalColumn column : dictionary) {
      columns.add(formatValue(column, header) + " AS \"c_" + column.name() + "\"");
    }
    columns.add(formatCell("end_date", header) + "::DATE - DATE '1970-01-01' AS c_sent_end_date");
    columns.add(formatContentHash(header) + " AS content_hash");
    return """
    WITH parsed AS (
      SELECT %d::BIGINT + row_number() OVER () - 1 AS row_key, %s AS record_id,
             coalesce(lower(%s) = 'true', false) AS deleted,
             try_cast(regexp_extract(%s, '^\\d{4}-\\d\\d-\\d\\d$') AS DATE) AS birth_date,
             %s AS years_since_birth_year, %s
      FROM %s)
    SELECT * EXCLUDE (years, years_since_birth_year), %s AS c_site,
           regexp_extract(c_diagnoses, '^\\|[^|]+\\|') AS c_principal_diagnosis,
           (CASE WHEN birth_date IN ('1899-12-30', '1899-12-31', '1970-01-01', '2000-01-01') THEN NULL
                 WHEN year(birth_date) < 1915
                   AND strftime(birth_date, '%%m%%d') IN ('0101', strftime(birth_date, '%%y%%y')) THEN NULL
                 WHEN years BETWEEN 0 AND 115 THEN least(years, 90) END)::BIGINT AS c_age,
           coalesce(last_day(birth_date - 1) + 1,
                    make_date(year(DATE '1970-01-01' + c_start_date::INTEGER) - years, 1, 1)) AS rounded_birth_date
    FROM (SELECT *, coalesce(%s, years_since_birth_year) AS years FROM parsed)
    """
        .formatted(
            firstRowKey,
            formatCell("record_id", header),
            formatCell("deleted", header),
            formatCell("birth_date", header),
            "CASE WHEN coalesce(contains(%s, %2$s), true) THEN year(try_cast(%3$s AS DATE)) - try_cast(%2$s AS INTEGER) END"
                .formatted(
                    formatCell("birth_date", header),
                    formatCell("birth_year", header),
                    formatCell("start_date", header)),
            String.join(", ", columns),
            source,
            quoteText(site),
            formatYears());
  }

  /** Clinical values count as parsed, and identifiers as typed. */
  private String formatContentHash(Set<String> header) {
    Set<String> identifiers = new TreeSet<>(header);
    dictionary.forEach(column -> identifiers.remove(column.name()));
    identifiers.removeAll(Set.of("record_id", "deleted"));
    identifiers.add("sex");
    return "hash(concat_ws('|', %s), c_sent_end_date, %s)"
        .formatted(
            identifiers.stream()
                .map(name -> quoteText(name + "=") + " || " + formatCell(name, header))
                .collect(joining(", ")),
            dictionary.stream()
                .map(column -> "\"c_" + column.name() + "\"")
                .collect(joining(", ")));
  }

  /** Completed years at the start date; negative before the birth. */
  private static String formatYears() {
    return """
    year(%1$s) - year(birth_date)
      - (100 * month(%1$s) + day(%1$s) < 100 * month(birth_date) + day(birth_date))::INTEGER
    """
        .formatted("(DATE '1970-01-01' + c_start_date::INTEGER)");
  }

  private static String formatValue(ClinicalColumn column, Set<String> header) {
    String cell = formatCell(column.name(), header);
    if (column.name().equals("sex")) {
      return """
      CASE lower(%s) WHEN 'f' THEN 'female' WHEN 'female' THEN 'female' WHEN 'm' THEN 'male'
                     WHEN 'male' THEN 'male' WHEN 'other' THEN 'other' END
      """
          .formatted(cell);
    }
    if (column.name().equals("end_date")) {
      cell = "coalesce(" + cell + ", " + formatCell("start_date", header) + ")";
    }
    return switch (column.kind()) {
      case DATE -> cell + "::DATE - DATE '1970-01-01'";
      case CODES ->
          "'|' || nullif(trim(%s, '|'), '') || '|'"
              .formatted(
                  (column.keepsSpelling()
                          ? "replace(%s, ' ', '')"
                          : "upper(regexp_replace(%s, '[-. ]', '', 'g'))")
                      .formatted(cell));
      case CATEGORY -> {
        StringBuilder sql = new StringBuilder("CASE lower(" + cell + ")");
        for (String level : column.levels()) {
          sql.append(" WHEN lower(%1$s) THEN %1$s".formatted(quoteText(level)));
        }
        yield sql + " END";
      }
      case NUMBER ->
          cell + (column.scale() > 0 ? "::DECIMAL(18, " + column.scale() + ")" : "::BIGINT");
    };
  }

  private static String formatCell(String name, Set<String> header) {
    return header.contains(name) ? "nullif(trim(\"" + name + "\"), '')" : "NULL::VARCHAR";
  }
}
