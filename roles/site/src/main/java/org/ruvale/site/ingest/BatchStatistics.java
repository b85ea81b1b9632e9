package org.ruvale.site.ingest;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.ruvale.query.schema.DataDictionary;
import org.ruvale.site.input.InputError;
import org.ruvale.site.input.InvalidBatchException;
import org.ruvale.site.segment.QualitySummary;

/**
 * The errors and data-quality counts of a row group, or of all row groups so far. Not thread-safe.
 */
final class BatchStatistics {
  private static final int MAX_LISTED_ERRORS = 1000;

  final Multiset<String> emptyCells = HashMultiset.create();
  final Multiset<String> identifierProblems = HashMultiset.create();
  final UnreadableCells birthDates = new UnreadableCells("birth dates that give no age");
  final UnreadableCells sexes = new UnreadableCells("values of sex that count as unknown");
  long rowCount;
  long withdrawalCount;
  long ageCount;
  long maxRecordType;
  final Set<String> columnsWithValues = new HashSet<>();

  private final List<InputError> errors = new ArrayList<>();
  private long errorCount;

  void addError(InputError error) {
    errorCount++;
    if (errors.size() < MAX_LISTED_ERRORS) {
      errors.add(error);
    }
  }

  boolean hasErrors() {
    return errorCount > 0;
  }

  /** Returns the first errors. */
  List<InputError> listErrors() {
    return errors;
  }

  /** Throws {@link InvalidBatchException} if there is an error. */
  void checkErrors() {
    if (hasErrors()) {
      errors.sort(Comparator.comparingLong(InputError::line));
      throw new InvalidBatchException(errors, errorCount);
    }
  }

  /** Adds the statistics of the following row group. */
  void addAll(BatchStatistics other) {
    emptyCells.addAll(other.emptyCells);
    identifierProblems.addAll(other.identifierProblems);
    rowCount += other.rowCount;
    withdrawalCount += other.withdrawalCount;
    ageCount += other.ageCount;
    maxRecordType = Math.max(maxRecordType, other.maxRecordType);
    columnsWithValues.addAll(other.columnsWithValues);
    birthDates.addAll(other.birthDates);
    sexes.addAll(other.sexes);
    other.errors.forEach(this::addError);
    errorCount += other.errorCount - other.errors.size();
  }

  /**
   * Returns the summary of a whole batch.
   *
   * @throws InvalidBatchException if the batch has an error
   */
  QualitySummary summarizeBatch(List<String> ignoredColumns, List<String> sourceNotes) {
    List<String> notes = new ArrayList<>(sourceNotes);
    for (UnreadableCells cells : List.of(birthDates, sexes)) {
      cells.findRejection().ifPresent(this::addError);
      cells.findNote().ifPresent(notes::add);
    }
    if (ageCount == 0 && identifierProblems.contains("partial_birth_date")) {
      notes.add(
          "no row has an age, which needs start_date and either a full birth_date or birth_year; send"
              + " years of birth in the column birth_year");
    }
    checkErrors();
    return new QualitySummary(
        withdrawalCount, toCounts(emptyCells), toCounts(identifierProblems), ignoredColumns, notes);
  }

  private static Map<String, Long> toCounts(Multiset<String> names) {
    Map<String, Long> counts = new TreeMap<>();
    names.forEachEntry((name, count) -> counts.put(name, (long) count));
    return counts;
  }

  /** Returns {@code dictionary} with the event types and optional columns that the rows use. */
  DataDictionary selectColumns(DataDictionary dictionary) {
    return dictionary.selectUsedColumns(hasEvents(dictionary), columnsWithValues);
  }

  /** Returns whether a row has one of {@link DataDictionary#EVENT_TYPES}. */
  boolean hasEvents(DataDictionary dictionary) {
    return maxRecordType
        >= dictionary.findColumn(DataDictionary.RECORD_TYPE).orElseThrow().countLevels();
  }
}
