package org.ruvale.site.segment;

import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * The data quality of one batch, for the site's own staff.
 *
 * @param withdrawals the number of rows that withdraw a record; the other counts exclude them
 * @param emptyCells the number of empty cells in each column of the file that has any
 * @param identifierProblems the number of rows with each kind of defective identifier
 * @param ignoredColumns the file's columns that were not stored
 * @param notes how the file was read, and what its sender should check
 */
public record QualitySummary(
    long withdrawals,
    Map<String, Long> emptyCells,
    Map<String, Long> identifierProblems,
    List<String> ignoredColumns,
    List<String> notes) {
  public QualitySummary withNotes(List<String> furtherNotes) {
    return new QualitySummary(
        withdrawals,
        emptyCells,
        identifierProblems,
        ignoredColumns,
        Stream.concat(notes.stream(), furtherNotes.stream()).toList());
  }
}
