package org.ruvale.site.ingest;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import org.ruvale.encoding.Identity;
import org.ruvale.site.input.InputError;
import org.ruvale.site.input.NumericText;
import org.ruvale.site.linkage.Identities;
import org.ruvale.site.log.BatchLog;
import org.ruvale.site.log.RecordIndex;
import org.ruvale.site.log.RecordIndex.IndexedRowGroup;
import org.ruvale.site.segment.RowGroup;

/**
 * Rejects a batch with a {@code patient_id} that has lost its leading zeros: a live record that the
 * batch does not replace has that number with zeros, and the same birth date. Thread-safe.
 */
final class PaddedPatientIds {
  private static final String COLUMN = "patient_id";

  private final BatchLog log;
  private final RecordIndex index;

  /** Includes replaced rows, and covers the first {@link #indexedRowCount} rows of the log. */
  private final LongSet storedKeys = new LongOpenHashSet();

  private long indexedRowCount;

  PaddedPatientIds(BatchLog log, RecordIndex index) {
    this.log = log;
    this.index = index;
  }

  /** Checks {@code rows} as the batch after the first {@code endRow} rows of the log. */
  void checkRows(SortedRows rows, long endRow) {
    Long2LongMap linesByKey = findCandidates(rows, endRow);
    if (linesByKey.isEmpty()) {
      return;
    }
    var errors = new BatchStatistics();
    BitSet liveRows = index.findLiveRows(endRow);
    for (IndexedRowGroup group : index.listRowGroups(0, endRow).toList()) {
      List<Identity> identities = readIfPadded(log.readRowGroup(group.reference()));
      for (int row = 0; row < identities.size(); row++) {
        Identity identity = identities.get(row);
        if (isPadded(identity.patientId())
            && liveRows.get((int) group.reference().getFirstRow() + row)
            && !rows.containsKey(group.keys()[row])
            && linesByKey.containsKey(computeKey(identity))) {
          String cause =
              "a stored record of the same patient has this number with leading zeros; export the"
                  + " column as text, or send all the patient's records in one file";
          errors.addError(new InputError(linesByKey.remove(computeKey(identity)), COLUMN, cause));
        }
      }
    }
    errors.checkErrors();
  }

  /** Reads the rows before {@code endRow} that are not indexed yet. */
  synchronized void indexRows(long endRow) {
    log.listRowGroups(indexedRowCount, Math.max(indexedRowCount, endRow))
        .forEachOrdered(group -> {
          readIfPadded(log.readRowGroup(group)).stream()
              .filter(identity -> isPadded(identity.patientId()))
              .forEach(identity -> storedKeys.add(computeKey(identity)));
          indexedRowCount = group.getEndRow();
        });
  }

  /** Returns a line for each id without zeros that a stored row may have with zeros. */
  private synchronized Long2LongMap findCandidates(SortedRows rows, long endRow) {
    indexRows(endRow);
    var linesByKey = new Long2LongOpenHashMap();
    for (int row = 0; !storedKeys.isEmpty() && row < rows.getRowCount(); row++) {
      Identity identity = rows.getRow(row).getIdentity();
      if (!identity.patientId().isEmpty()
          && !isPadded(identity.patientId())
          && storedKeys.contains(computeKey(identity))) {
        linesByKey.mergeLong(computeKey(identity), rows.getRow(row).getLine(), Math::min);
      }
    }
    return linesByKey;
  }

  private static List<Identity> readIfPadded(RowGroup rowGroup) {
    return Arrays.stream(rowGroup.readTexts(RowGroup.getIdentifierColumn(COLUMN)))
            .anyMatch(PaddedPatientIds::isPadded)
        ? Identities.readIdentities(rowGroup)
        : List.of();
  }

  private static boolean isPadded(String patientId) {
    return patientId.startsWith("0") && !NumericText.normalizeInteger(patientId).startsWith("0");
  }

  /** Without a birth date, the names tell the patients {@code 007} and {@code 7} apart. */
  private static long computeKey(Identity identity) {
    String person =
        identity.birthDate().isEmpty()
            ? identity.givenName() + "\n" + identity.familyName()
            : identity.birthDate();
    return Hashing.farmHashFingerprint64()
        .hashString(NumericText.normalizeInteger(identity.patientId()) + "\n" + person, UTF_8)
        .asLong();
  }
}
