package org.ruvale.verification.evaluation;

import static org.ruvale.verification.oracle.Database.formatCsvSource;
import static org.ruvale.verification.oracle.Database.quoteText;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.ruvale.verification.oracle.Database;

/**
 * Explains linkage errors and their effect, from the SITE.csv files beside the truth files. It
 * reads the tables {@code scored} and {@code parts} of {@link LinkageEvaluation}.
 */
record ErrorAnalysis(Database database, List<Path> truthFiles) {
  private static final List<String> COLUMNS =
      List.of(
          "given_name",
          "family_name",
          "birth_date",
          "street",
          "record_type",
          "start_date",
          "end_date");

  /** Loads the table {@code details}, and returns whether every site's file was found. */
  boolean loadSiteFiles() {
    database.executeSql(
        "CREATE TABLE details (id BIGINT, linked BIGINT, labelled VARCHAR, %s VARCHAR)"
            .formatted(String.join(" VARCHAR, ", COLUMNS)));
    for (Map.Entry<Integer, String> source :
        database.queryRows(
            "SELECT DISTINCT file_index, site FROM scored",
            row -> Map.entry(row.getInt(1), row.getString(2)))) {
      Optional<Path> file =
          Stream.of(".csv", ".csv.gz")
              .map(suffix ->
                  truthFiles.get(source.getKey()).resolveSibling(source.getValue() + suffix))
              .filter(Files::exists)
              .findFirst();
      if (file.isEmpty()) {
        return false;
      }
      List<String> header = database.listCsvColumns(file.get());
      database.executeSql(
          """
          INSERT INTO details SELECT scored.rowid, linked, labelled, %s
          FROM scored JOIN %s AS file USING (record_id) WHERE scored.site = %s AND scored.file_index = %d
          """
              .formatted(
                  COLUMNS.stream()
                      .map(
                          column -> header.contains(column) ? "lower(file." + column + ")" : "NULL")
                      .collect(Collectors.joining(", ")),
                  formatCsvSource(file.get()),
                  quoteText(source.getValue()),
                  source.getKey()));
    }
    return true;
  }

  LinkageQuality.Errors classifyErrors() {
    createMisplacedTable("splits", "labelled", "linked");
    createMisplacedTable("merges", "linked", "labelled");
    String splitCauses =
        """
        SELECT unnest([
          CASE WHEN a.given_name IS NULL OR b.given_name IS NULL THEN 'missing_given_name'
               WHEN a.given_name = b.family_name AND a.family_name = b.given_name THEN 'names_swapped'
               WHEN a.given_name <> b.given_name THEN 'given_name_differs' END,
          CASE WHEN a.family_name IS NULL OR b.family_name IS NULL THEN 'missing_family_name'
               WHEN a.family_name IN (b.family_name, b.given_name) THEN NULL
               WHEN damerau_levenshtein(a.family_name, b.family_name) <= 2 THEN 'family_name_typo'
               ELSE 'family_name_changed' END,
          CASE WHEN a.birth_date IS NULL OR b.birth_date IS NULL THEN 'missing_birth_date'
               WHEN a.birth_date = b.birth_date THEN NULL
               WHEN a.birth_date = b.birth_date[1:5] || b.birth_date[9:10] || b.birth_date[5:7]
                 THEN 'day_month_swapped'
               WHEN levenshtein(a.birth_date, b.birth_date) = 1 THEN 'wrong_date_digit'
               ELSE 'birth_date_differs' END,
          CASE WHEN a.street IS NULL OR b.street IS NULL THEN 'missing_street'
               WHEN damerau_levenshtein(a.street, b.street) > 2 THEN 'moved' END]) AS cause
        FROM splits
        """;
    String mergeCauses =
        """
        SELECT CASE WHEN a.family_name = b.family_name AND a.birth_date = b.birth_date
                     AND a.given_name = b.given_name THEN 'same_name_and_birth_date'
                    WHEN a.family_name = b.family_name AND a.birth_date = b.birth_date
                      THEN 'same_family_name_and_birth_date'
                    WHEN a.family_name = b.family_name AND a.given_name = b.given_name THEN 'same_name'
                    WHEN a.street = b.street THEN 'same_street'
                    WHEN a.birth_date = b.birth_date THEN 'same_birth_date'
                    ELSE 'other' END AS cause
        FROM merges
        """;
    return new LinkageQuality.Errors(
        database.queryLong("SELECT count(*) FROM splits"),
        countCauses(splitCauses),
        countInjectedErrors(),
        database.queryLong("SELECT count(*) FROM merges"),
        countCauses(mergeCauses));
  }

  LinkageQuality.@Nullable Readmission measureReadmission() {
    double trueRate = computeReadmissionRate("labelled");
    double linkedRate = computeReadmissionRate("linked");
    return trueRate > 0
        ? new LinkageQuality.Readmission(trueRate, linkedRate, linkedRate / trueRate - 1)
        : null;
  }

  /**
   * Pairs each record {@code a} outside the largest part of its {@code whole} with a record {@code
   * b} in it.
   */
  private void createMisplacedTable(String table, String whole, String part) {
    database.executeSql(
        """
        CREATE TABLE %1$s AS
        WITH largest AS (SELECT %2$s, arg_max(representative, (size, representative)) AS representative
                         FROM parts GROUP BY ALL HAVING count(*) > 1)
        SELECT a, b FROM largest JOIN details b ON b.id = representative
        JOIN details a ON a.%2$s = b.%2$s AND a.%3$s <> b.%3$s
        """
            .formatted(table, whole, part));
  }

  private Map<String, Long> countInjectedErrors() {
    Path file = truthFiles.getFirst().resolveSibling("causes.csv");
    if (Files.notExists(file)) {
      return Map.of();
    }
    return countCauses(
        """
        SELECT unnest(string_split(coalesce(errors, 'none'), '|')) AS cause
        FROM splits JOIN scored ON scored.rowid = a.id JOIN %s USING (site, record_id)
        WHERE scored.file_index = 0
        """
            .formatted(formatCsvSource(file)));
  }

  private Map<String, Long> countCauses(String causes) {
    Map<String, Long> counts = new LinkedHashMap<>();
    database
        .queryRows(
            "SELECT cause, count(*) FROM (%s) WHERE cause IS NOT NULL GROUP BY ALL ORDER BY 2 DESC, 1"
                .formatted(causes),
            row -> Map.entry(row.getString(1), row.getLong(2)))
        .forEach(entry -> counts.put(entry.getKey(), entry.getValue()));
    return counts;
  }

  private double computeReadmissionRate(String person) {
    String sql =
        """
        WITH stays AS (SELECT %s AS person, try_cast(start_date AS DATE) AS admission,
                              try_cast(coalesce(end_date, start_date) AS DATE) AS discharge
                       FROM details WHERE record_type = 'inpatient' AND admission IS NOT NULL),
        first_stays AS (SELECT person, arg_min(discharge, (admission, discharge)) AS first_discharge
                        FROM stays GROUP BY ALL)
        SELECT avg(readmitted::INTEGER) FROM (
          SELECT bool_or(admission - first_discharge BETWEEN 1 AND 30) AS readmitted
          FROM first_stays JOIN stays USING (person) GROUP BY person)
        """
            .formatted(person);
    return database.queryRows(sql, row -> row.getDouble(1)).getFirst();
  }
}
