package org.ruvale.verification.evaluation;

import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Links compared with labels, over the records that have both. Precision, recall and F1 count pairs
 * of records.
 *
 * @param unlabelledRecords linked records that the truth files lack
 * @param missingRecords labelled records that the epoch lacks
 * @param exactlyRecoveredPersons the share of true persons whose records are exactly one cluster
 * @param personCountError linked persons divided by true persons, minus 1
 * @param errorsByCause present if the site files are beside the truth files
 * @param readmission present if those files have inpatient stays
 */
public record LinkageQuality(
    long records,
    long unlabelledRecords,
    long missingRecords,
    long truePersons,
    long linkedPersons,
    long largestPersonRecords,
    double precision,
    double recall,
    double f1,
    double crossSitePrecision,
    double crossSiteRecall,
    double crossSiteF1,
    double exactlyRecoveredPersons,
    double personCountError,
    @Nullable Errors errorsByCause,
    @Nullable Readmission readmission) {

  /**
   * Wrongly linked records by cause. One split record can have several causes.
   *
   * @param splitRecords records outside their person's largest cluster
   * @param splits how those differ from a record of that cluster
   * @param splitsByInjectedError their errors according to causes.csv, if that file exists
   * @param mergedRecords records in a cluster whose largest part is another person
   * @param merges what those have in common with a record of that person
   */
  public record Errors(
      long splitRecords,
      Map<String, Long> splits,
      Map<String, Long> splitsByInjectedError,
      long mergedRecords,
      Map<String, Long> merges) {}

  /**
   * The share of persons with an inpatient stay 1 to 30 days after the end of their first one.
   *
   * @param bias the linked rate divided by the true rate, minus 1
   */
  public record Readmission(double trueRate, double linkedRate, double bias) {}
}
