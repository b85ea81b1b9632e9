package org.ruvale.site.ingest;

import com.google.common.hash.Hashing;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.ruvale.encoding.DataQualityFlag;
import org.ruvale.encoding.Encoder;
import org.ruvale.encoding.Identity;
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

  private static final int MIN_DISTINCT_COUNT = 20;
  private static final int MAX_NOTE_COUNT = 5;
  private static final int MAX_INSPECTED_COUNT = 50;
  private static final int BIRTH_DATE_INDEX =
      Identities.STANDARD_IDENTIFIERS.indexOf(Identities.BIRTH_DATE);
  private static final int MISSING = 0;
  private static final String NAME = "name and birth date";
  private static final int AMBIGUOUS_IDENTITY_FLAGS =
      DataQualityFlag.PLACEHOLDER_IDENTITY.getMask()
          | DataQualityFlag.MISSING_BIRTH_DATE.getMask()
          | DataQualityFlag.PARTIAL_BIRTH_DATE.getMask()
          | DataQualityFlag.PLACEHOLDER_BIRTH_DATE.getMask();

  private final SortedRows rows;
  private final int identifierCount;

  /** One patient can have thousands of measurements, so their number alone shows nothing. */
  private final boolean hasEvents;

  /**
   * An identifier whose rows are grouped.
   *
   * @param rotation the bits by which {@link #hashIdentifiers} is rotated, so that the hash of this
   *     identifier is the upper half
   * @param minDistinctShare of a group's rows, the share with different values of the other
   *     identifier from which it is not one person. Typing errors alone vary a quarter of names
   */
  private record Grouping(String name, String otherName, int rotation, double minDistinctShare) {}

  /** The rows with one hash, and how many different values of the other identifier they have. */
  private record Group(int hash, int rowCount, int distinctCount) {}

  private FrequentIdentifiers(SortedRows rows, List<String> identifiers, boolean hasEvents) {
    this.hasEvents = hasEvents;
    identifierCount = identifiers.size();
    this.rows = rows;
  }

  static List<String> listNotes(SortedRows rows, RecordSchema schema, boolean hasEvents) {
    return new FrequentIdentifiers(rows, schema.listIdentifiers(), hasEvents).listNotes();
  }

  private List<String> listNotes() {
    return Stream.of(
            new Grouping(NAME, "patient_id", 0, 0.1),
            new Grouping("patient_id", "name or birth date", Integer.SIZE, 0.75))
        .parallel()
        .flatMap(this::describeGroups)
        .toList();
  }

  /**
   * Returns a hash of the names and the birth date in the upper half, and of {@code patient_id} in
   * the lower. The identifiers start with those.
   */
  static long hashIdentifiers(EncodedRow row) {
    int patientOffset = row.getIdentifiersOffset();
    int nameOffset = CellBuffer.skipCell(row.bytes(), patientOffset, true);
    int dateOffset = nameOffset;
    for (int cell = 1; cell < BIRTH_DATE_INDEX; cell++) {
      dateOffset = CellBuffer.skipCell(row.bytes(), dateOffset, true);
    }
    int end = CellBuffer.skipCell(row.bytes(), dateOffset, true);
    boolean hasName = dateOffset - nameOffset > BIRTH_DATE_INDEX - 1;
    int patientHash =
        nameOffset - patientOffset > 1 ? hashCells(row, patientOffset, nameOffset) : MISSING;
    int nameHash = hasName ? hashCells(row, nameOffset, end) : MISSING;
    return (long) nameHash << Integer.SIZE | Integer.toUnsignedLong(patientHash);
  }

  private long getHashes(Grouping grouping, int index) {
    return Long.rotateLeft(rows.getIdentifierHashes(index), grouping.rotation());
  }

  private static int hashCells(EncodedRow row, int start, int end) {
    return Hashing.murmur3_32_fixed().hashBytes(row.bytes(), start, end - start).asInt();
  }

  private Stream<String> describeGroups(Grouping grouping) {
    return findGroups(grouping).stream()
        .sorted(Comparator.comparingInt(Group::rowCount).reversed())
        .limit(MAX_INSPECTED_COUNT)
        .flatMap(group -> describeGroup(grouping, group).stream())
        .limit(MAX_NOTE_COUNT);
  }

  /**
   * Returns nothing for an identity such as "John Doe", which linkage ignores, or for one without a
   * full birth date, which any number of namesakes can have. The site's shared identities, which
   * allow for name frequencies, have their own note.
   */
  private Optional<String> describeGroup(Grouping grouping, Group group) {
    EncodedRow firstRow =
        IntStream.range(0, rows.getRowCount())
            .filter(index -> getHashes(grouping, index) >> Integer.SIZE == group.hash())
            .mapToObj(rows::getRow)
            .min(Comparator.comparingLong(EncodedRow::getLine))
            .orElseThrow();
    Identity identity =
        Identities.createIdentity(firstRow.getRecordId(), firstRow.getIdentifiers(identifierCount));
    if (grouping.name().equals(NAME)
        && (Encoder.inspect(identity) & AMBIGUOUS_IDENTITY_FLAGS) != 0) {
      return Optional.empty();
    }
    return Optional.of(
        ("implausibly many rows have the same %s as line %d: %d rows, with %d values of %s."
                + " If it is a default value, send these rows again without it")
            .formatted(
                grouping.name(),
                firstRow.getLine(),
                group.rowCount(),
                group.distinctCount(),
                grouping.otherName()));
  }

  private List<Group> findGroups(Grouping grouping) {
    long[] pairs = new long[rows.getRowCount()];
    Arrays.setAll(pairs, index -> getHashes(grouping, index));
    LongArrays.radixSort(pairs);
    List<Group> groups = new ArrayList<>();
    for (int start = 0, end; start < pairs.length; start = end) {
      int distinctCount = (int) pairs[start] == MISSING ? 0 : 1;
      for (end = start + 1; end < pairs.length && pairs[end] >> 32 == pairs[start] >> 32; end++) {
        distinctCount += pairs[end] == pairs[end - 1] ? 0 : 1;
      }
      int rowCount = end - start;
      boolean isFrequent =
          (rowCount >= MIN_ROW_COUNT && (!hasEvents || distinctCount >= MIN_DISTINCT_COUNT))
              || distinctCount
                  >= Math.max(MIN_DISTINCT_COUNT, rowCount * grouping.minDistinctShare());
      if (isFrequent && pairs[start] >> 32 != MISSING) {
        groups.add(new Group((int) (pairs[start] >> 32), rowCount, distinctCount));
      }
    }
    return groups;
  }
}
