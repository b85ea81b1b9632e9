package org.ruvale.verification.evaluation;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.ruvale.verification.evaluation.LinkageEvaluation.PairCounts;
import org.ruvale.verification.oracle.Database;

/** Counts of links against labels, which add up over partitions of the persons. */
public record LinkageCounts(
    long records,
    long linkedPersons,
    long truePersons,
    PairCounts pairs,
    PairCounts sameSitePairs) {
  /** The figures of {@link LinkageQuality} that follow from the counts. */
  public record Scores(
      long records,
      double precision,
      double recall,
      double f1,
      double crossSiteF1,
      double personCountError) {}

  /**
   * Labels the links of some sites' initial loads, and partitions them twice.
   *
   * @param linkFile from {@code Oracle.exportFirstLinks}
   */
  public static void partitionLinks(
      Path linkFile, Path truthFile, List<Path> filesByLink, List<Path> filesByLabel)
      throws IOException {
    try (Database database = new Database(linkFile.resolveSibling(""))) {
      database.executeSql(
          """
          CREATE TABLE truth AS FROM %s;
          CREATE TABLE scored AS
          SELECT site, linked, person_id AS labelled FROM %s JOIN truth USING (site, record_id)
          JOIN (SELECT site, count(*) AS loaded_count FROM truth GROUP BY site) USING (site)
          WHERE row_index < loaded_count
          """
              .formatted(
                  Database.formatCsvSource(truthFile),
                  Database.formatParquetSource(List.of(linkFile))));
      database.exportPartitions("scored", "linked", filesByLink);
      database.exportPartitions("scored", "labelled", filesByLabel);
    }
  }

  /** Counts one partition from the files that {@link #partitionLinks} wrote for it. */
  public static LinkageCounts countPartition(
      List<Path> filesByLink, List<Path> filesByLabel, Path workDirectory) throws IOException {
    try (Database database = new Database(workDirectory)) {
      database.executeSql(
          "CREATE VIEW scored AS FROM " + Database.formatParquetSource(filesByLabel));
      long truePersons = database.queryLong("SELECT count(DISTINCT labelled) FROM scored");
      double truePairs = LinkageEvaluation.countPairs(database, "").labelled();
      double trueSameSitePairs = LinkageEvaluation.countPairs(database, ", site").labelled();
      database.executeSql(
          "CREATE OR REPLACE VIEW scored AS FROM " + Database.formatParquetSource(filesByLink));
      PairCounts all = LinkageEvaluation.countPairs(database, "");
      PairCounts sameSite = LinkageEvaluation.countPairs(database, ", site");
      return new LinkageCounts(
          database.queryLong("SELECT count(*) FROM scored"),
          database.queryLong("SELECT count(DISTINCT linked) FROM scored"),
          truePersons,
          new PairCounts(all.correct(), all.linked(), truePairs),
          new PairCounts(sameSite.correct(), sameSite.linked(), trueSameSitePairs));
    }
  }

  public static Scores computeScores(List<LinkageCounts> partitions) {
    PairCounts all = sumPairs(partitions.stream().map(LinkageCounts::pairs).toList());
    PairCounts sameSite = sumPairs(partitions.stream().map(LinkageCounts::sameSitePairs).toList());
    double linkedPersons =
        partitions.stream().mapToDouble(part -> (double) part.linkedPersons).sum();
    return new Scores(
        partitions.stream().mapToLong(LinkageCounts::records).sum(),
        all.getPrecision(),
        all.getRecall(),
        all.getF1(),
        all.subtractPairs(sameSite).getF1(),
        linkedPersons / (double) partitions.stream().mapToLong(LinkageCounts::truePersons).sum()
            - 1);
  }

  private static PairCounts sumPairs(List<PairCounts> counts) {
    return new PairCounts(
        counts.stream().mapToDouble(PairCounts::correct).sum(),
        counts.stream().mapToDouble(PairCounts::linked).sum(),
        counts.stream().mapToDouble(PairCounts::labelled).sum());
  }
}
