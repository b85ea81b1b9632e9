package org.ruvale.site.ingest;

import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import org.ruvale.site.log.StoredBatch;

/**
 * The effect of the site's default birth dates on a batch: its rows that get no age, and the stored
 * rows whose age it corrects. No list has such a date: {@link BirthDateIndex} finds it.
 */
final class DefaultBirthDates {
  private final BitSet rowIndexes = new BitSet();
  private final IdentityRows fileRows;
  private final SharedIdentityChange identities;
  private final List<AgeCorrection> corrections;
  private final List<String> notes = new ArrayList<>();

  DefaultBirthDates(
      ParsedBatch batch,
      IntSet dates,
      SharedIdentityChange identities,
      List<AgeCorrection> corrections) {
    fileRows = batch.rows().getIdentities();
    this.identities = identities;
    this.corrections =
        corrections.stream().sorted(Comparator.comparingLong(AgeCorrection::key)).toList();
    for (int row = 0; row < fileRows.getRowCount(); row++) {
      rowIndexes.set(row, fileRows.hasDefaultDate(row, dates));
    }
    rowIndexes.stream()
        .mapToLong(row -> batch.rows().getRow(row).getLine())
        .min()
        .ifPresent(line ->
            notes.add(
                ("rows without an age, because implausibly many persons have their birth date: %d,"
                        + " the first on line %d")
                    .formatted(rowIndexes.cardinality(), line)));
    long changedAgeCount = corrections.stream().filter(AgeCorrection::changesAge).count();
    if (changedAgeCount > 0) {
      notes.add(
          "earlier records whose age follows a change of the site's default birth dates: "
              + changedAgeCount);
    }
    notes.addAll(identities.listNotes());
  }

  boolean containsRow(int index) {
    return rowIndexes.get(index);
  }

  /** Returns whether a row must be encoded again, although {@code storedBatch} has it. */
  boolean hasChangedIdentity(int index, StoredBatch storedBatch) {
    return identities.changesRow(fileRows, index, storedBatch);
  }

  List<Long> listSharedIdentities() {
    return identities.keys().stream().sorted().toList();
  }

  /** Returns the corrections in the order of their keys. */
  List<AgeCorrection> getCorrections() {
    return corrections;
  }

  /** Returns whether a batch has the same rows under {@code other}, and neither corrects a row. */
  boolean hasSameEffect(DefaultBirthDates other) {
    return rowIndexes.equals(other.rowIndexes)
        && identities.equals(other.identities)
        && corrections.isEmpty()
        && other.corrections.isEmpty();
  }

  List<String> getNotes() {
    return notes;
  }
}
