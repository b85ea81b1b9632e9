package org.ruvale.verification.evaluation;

import static org.ruvale.verification.oracle.Database.formatCsvSource;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.ruvale.verification.oracle.Database;

/** Scores links against truth files. */
public final class LinkageEvaluation {
  private LinkageEvaluation() {}

  /** Passes every link to a consumer. */
  public interface LinkSource {
    void exportLinks(LinkReader.LinkConsumer consumer) throws IOException;
  }

  record PairCounts(double correct, double linked, double labelled) {
    PairCounts subtractPairs(PairCounts other) {
      return new PairCounts(
          correct - other.correct, linked - other.linked, labelled - other.labelled);
    }

    double getPrecision() {
      return linked == 0 ? 1 : correct / linked;
    }

    double getRecall() {
      return labelled == 0 ? 1 : correct / labelled;
    }

    double getF1() {
      return linked + labelled == 0 ? 1 : 2 * correct / (linked + labelled);
    }
  }

  /**
   * Evaluates links. A later truth file overrides an earlier one, and an empty {@code person_id}
   * marks a withdrawn record.
   */
  public static LinkageQuality evaluateLinks(
      LinkSource links, List<Path> truthFiles, Path workDirectory) throws IOException {
    try (Database database = new Database(workDirectory)) {
      loadTruth(database, truthFiles);
      loadLinks(database, links);
      database.executeSql(
          """
          CREATE TABLE scored AS FROM links JOIN truth USING (site, record_id);
          CREATE TABLE parts AS
          SELECT linked, labelled, count(*) AS size, min(rowid) AS representative
          FROM scored GROUP BY ALL
          """);
      long recordCount = database.queryLong("SELECT count(*) FROM scored");
      if (recordCount == 0) {
        throw new IOException("no linked record has a site and record_id of " + truthFiles);
      }
      PairCounts all = countPairs(database, "");
      PairCounts sameSite = countPairs(database, ", site");
      PairCounts crossSite = all.subtractPairs(sameSite);
      long truePersons = database.queryLong("SELECT count(DISTINCT labelled) FROM parts");
      long linkedPersons = database.queryLong("SELECT count(DISTINCT linked) FROM parts");
      long exactPersons =
          database.queryLong(
              """
              SELECT count(*) FROM parts
              WHERE linked NOT IN (SELECT linked FROM parts GROUP BY ALL HAVING count(*) > 1)
                AND labelled NOT IN (SELECT labelled FROM parts GROUP BY ALL HAVING count(*) > 1)
              """);
      ErrorAnalysis analysis = new ErrorAnalysis(database, truthFiles);
      boolean hasSiteFiles = analysis.loadSiteFiles();
      return new LinkageQuality(
          recordCount,
          database.queryLong("SELECT count(*) FROM links") - recordCount,
          database.queryLong("SELECT count(*) FROM truth") - recordCount,
          truePersons,
          linkedPersons,
          database.queryLong(
              "SELECT max(total) FROM (SELECT sum(size) AS total FROM parts GROUP BY linked)"),
          all.getPrecision(),
          all.getRecall(),
          all.getF1(),
          crossSite.getPrecision(),
          crossSite.getRecall(),
          crossSite.getF1(),
          (double) exactPersons / truePersons,
          (double) linkedPersons / truePersons - 1,
          hasSiteFiles ? analysis.classifyErrors() : null,
          hasSiteFiles ? analysis.measureReadmission() : null);
    }
  }

  private static void loadTruth(Database database, List<Path> truthFiles) throws IOException {
    for (Path file : truthFiles) {
      if (!Files.isRegularFile(file)) {
        throw new NoSuchFileException(file.toString());
      }
      List<String> header = database.listCsvColumns(file);
      if (!header.containsAll(List.of("site", "record_id", "person_id"))) {
        throw new IOException(
            file + " must have the columns site, record_id and person_id, but has " + header);
      }
    }
    String labels =
        IntStream.range(0, truthFiles.size())
            .mapToObj(index ->
                "SELECT site, record_id, person_id, %d AS file_index FROM %s"
                    .formatted(index, formatCsvSource(truthFiles.get(index))))
            .collect(Collectors.joining(" UNION ALL "));
    database.executeSql(
        """
        CREATE TABLE truth AS
        SELECT site, record_id, arg_max_null(person_id, file_index) AS labelled,
               max(file_index) AS file_index
        FROM (%s) GROUP BY ALL HAVING labelled IS NOT NULL
        """
            .formatted(labels));
  }

  private static void loadLinks(Database database, LinkSource links) throws IOException {
    database.executeSql("CREATE TABLE links (site VARCHAR, record_id VARCHAR, linked BIGINT)");
    database.appendRows(
        "links",
        appender ->
            links.exportLinks((site, recordId, personId) -> {
              try {
                appender.beginRow().append(site).append(recordId).append(personId).endRow();
              } catch (SQLException e) {
                throw new IllegalStateException("cannot store a link of " + site, e);
              }
            }));
  }

  static PairCounts countPairs(Database database, String extraKey) {
    double[] counts =
        List.of("linked, labelled", "linked", "labelled").stream()
            .mapToDouble(key ->
                (double)
                    database.queryLong(
                        "SELECT sum(n * (n - 1) // 2) FROM (SELECT count(*) AS n FROM scored GROUP BY %s%s)"
                            .formatted(key, extraKey)))
            .toArray();
    return new PairCounts(counts[0], counts[1], counts[2]);
  }
}
