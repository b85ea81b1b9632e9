package org.ruvale.site.ingest;

import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.ruvale.site.input.InputError;

/**
 * Counts the cells of an identifier that give no clinical value. A few are typing errors, which
 * never reject a batch. Many are the format of the export, also where a spreadsheet has converted
 * only the dates with a day up to 12. Not thread-safe.
 */
final class UnreadableCells {
  private static final int MIN_COUNT = 10;
  private static final double MIN_RATIO = 0.25;

  /** Applies if no cell is readable, so that a small file in a wrong format is rejected too. */
  private static final int MIN_COUNT_WITHOUT_READABLE = 3;

  private final String description;
  private long readableCount;
  private long unreadableCount;
  private @Nullable InputError firstError;

  UnreadableCells(String description) {
    this.description = description;
  }

  void addReadable() {
    readableCount++;
  }

  void addUnreadable(InputError error) {
    unreadableCount++;
    if (firstError == null) {
      firstError = error;
    }
  }

  /** Adds the counts of the following row group. */
  void addAll(UnreadableCells other) {
    readableCount += other.readableCount;
    unreadableCount += other.unreadableCount;
    if (firstError == null) {
      firstError = other.firstError;
    }
  }

  /** Returns the error that rejects the batch, if the cells are too many to be typing errors. */
  Optional<InputError> findRejection() {
    boolean isSystematic =
        unreadableCount >= (readableCount == 0 ? MIN_COUNT_WITHOUT_READABLE : MIN_COUNT)
            && unreadableCount >= MIN_RATIO * readableCount;
    return Optional.ofNullable(firstError)
        .filter(_ -> isSystematic)
        .map(error ->
            new InputError(
                error.line(),
                error.column(),
                "%s (%s: %d)".formatted(error.cause(), description, unreadableCount)));
  }

  Optional<String> findNote() {
    return Optional.ofNullable(firstError)
        .map(error ->
            "%s: %d, the first on line %d (%s)"
                .formatted(description, unreadableCount, error.line(), error.cause()));
  }
}
