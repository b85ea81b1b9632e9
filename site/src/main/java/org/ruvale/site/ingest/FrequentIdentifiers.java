package org.ruvale.site.ingest;

import com.google.common.hash.Hashing;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.ruvale.site.linkage.Identities;
import org.ruvale.site.segment.CellBuffer;

/**
 * Finds a name with birth date, or a {@code patient_id}, that implausibly many rows of a batch
 * have: usually a default value or a failed join in the export. A note gives a line, and not the
 * value.
 */
final class FrequentIdentifiers {
  /** Dialysis three times a week reaches this after six years. */
  private static final int MIN_ROW_COUNT = 1000;

  /** More patient numbers or spellings than one person has, unless the person has many rows. */
  private static final int MIN_DISTINCT_COUNT = 20;

  private static final int MAX_NOTE_COUNT = 5;
  private static final int MISSING = 0;

  private final SortedRows rows;
  private final int[] patientHashes;
  private final int[] nameHashes;

  /** The rows with one hash, and how many different values of the other identifier they have. */
  private record Group(int hash, int rowCount, int distinctCount) {}

  private FrequentIdentifiers(SortedRows rows) {
    this.rows = rows;
    patientHashes = new int[rows.getRowCount()];
    nameHashes = new int[rows.getRowCount()];
  }

  static List<String> listNotes(SortedRows rows, RecordSchema schema) {
    var identifiers = new FrequentIdentifiers(rows);
    int birthDateIndex = schema.listIdentifiers().indexOf(Identities.BIRTH_DATE);
    IntStream.range(0, rows.getRowCount())
        .parallel()
        .forEach(index -> identifiers.hashRow(index, birthDateIndex));
    return Stream.concat(
            identifiers.describeGroups(
                identifiers.nameHashes,
                identifiers.patientHashes,
                "name and birth date",
                "patient_id"),
            identifiers.describeGroups(
                identifiers.patientHashes,
                identifiers.nameHashes,
                "patient_id",
                "name or birth date"))
        .toList();
  }

  /** The identifiers start with {@code patient_id}, the names and the birth date. */
  private void hashRow(int index, int birthDateIndex) {
    EncodedRow row = rows.getRow(index);
    int patientOffset = CellBuffer.skipCell(row.bytes(), row.getContentOffset(), false);
    int nameOffset = CellBuffer.skipCell(row.bytes(), patientOffset, true);
    int dateOffset = nameOffset;
    for (int cell = 1; cell < birthDateIndex; cell++) {
      dateOffset = CellBuffer.skipCell(row.bytes(), dateOffset, true);
    }
    int end = CellBuffer.skipCell(row.bytes(), dateOffset, true);
    boolean hasName = dateOffset - nameOffset > birthDateIndex - 1;
    patientHashes[index] =
        nameOffset - patientOffset > 1 ? hashCells(row, patientOffset, nameOffset) : MISSING;
    nameHashes[index] = hasName ? hashCells(row, nameOffset, end) : MISSING;
  }

  private static int hashCells(EncodedRow row, int start, int end) {
    return Hashing.murmur3_32_fixed().hashBytes(row.bytes(), start, end - start).asInt();
  }

  private Stream<String> describeGroups(
      int[] hashes, int[] otherHashes, String identifier, String otherIdentifier) {
    return findGroups(hashes, otherHashes).stream()
        .sorted(Comparator.comparingInt(Group::rowCount).reversed())
        .limit(MAX_NOTE_COUNT)
        .map(group ->
            ("implausibly many rows have the same %s as line %d: %d rows, with %d values of %s."
                    + " If it is a default value, send these rows again without it")
                .formatted(
                    identifier,
                    findFirstLine(hashes, group.hash()),
                    group.rowCount(),
                    group.distinctCount(),
                    otherIdentifier));
  }

  private static List<Group> findGroups(int[] hashes, int[] otherHashes) {
    long[] pairs =
        IntStream.range(0, hashes.length)
            .filter(index -> hashes[index] != MISSING)
            .mapToLong(
                index -> (long) hashes[index] << 32 | Integer.toUnsignedLong(otherHashes[index]))
            .toArray();
    LongArrays.radixSort(pairs);
    List<Group> groups = new ArrayList<>();
    for (int start = 0, end; start < pairs.length; start = end) {
      int distinctCount = (int) pairs[start] == MISSING ? 0 : 1;
      for (end = start + 1; end < pairs.length && pairs[end] >> 32 == pairs[start] >> 32; end++) {
        distinctCount += pairs[end] == pairs[end - 1] ? 0 : 1;
      }
      int rowCount = end - start;
      if (rowCount >= MIN_ROW_COUNT
          || distinctCount >= Math.max(MIN_DISTINCT_COUNT, rowCount / 4)) {
        groups.add(new Group((int) (pairs[start] >> 32), rowCount, distinctCount));
      }
    }
    return groups;
  }

  private long findFirstLine(int[] hashes, int hash) {
    return IntStream.range(0, hashes.length)
        .filter(index -> hashes[index] == hash)
        .mapToLong(index -> rows.getRow(index).getLine())
        .min()
        .orElseThrow();
  }
}
