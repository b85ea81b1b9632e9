package org.ruvale.verification.privacy;

import com.google.common.hash.Hashing;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import org.ruvale.verification.linkage.LabelledRecords;

/** The {@link Field} values of records as they were typed, with each record's person and site. */
final class Plaintext {
  private static final Field[] FIELDS = Field.values();

  private final String[][] values = new String[FIELDS.length][];
  private final int[] personIds;
  private final int[] siteIndexes;
  private final long[] recordIdHashes;

  private record Chunk(
      String[][] values, int[] personIds, int[] siteIndexes, long[] recordIdHashes) {}

  Plaintext(LabelledRecords records) {
    var distinctValues = new ConcurrentHashMap<String, String>();
    List<Chunk> chunks =
        IntStream.range(0, records.chunkCount())
            .parallel()
            .mapToObj(chunk -> readChunk(records.chunks().apply(chunk), distinctValues))
            .toList();
    personIds = chunks.stream().flatMapToInt(chunk -> Arrays.stream(chunk.personIds())).toArray();
    siteIndexes =
        chunks.stream().flatMapToInt(chunk -> Arrays.stream(chunk.siteIndexes())).toArray();
    recordIdHashes =
        chunks.stream().flatMapToLong(chunk -> Arrays.stream(chunk.recordIdHashes())).toArray();
    Arrays.parallelSetAll(
        values,
        field ->
            chunks.stream()
                .flatMap(chunk -> Arrays.stream(chunk.values()[field]))
                .toArray(String[]::new));
  }

  int getRecordCount() {
    return personIds.length;
  }

  /** Returns the empty string for a missing value. */
  String getValue(int record, Field field) {
    return values[field.ordinal()][record];
  }

  int getPersonId(int record) {
    return personIds[record];
  }

  int getSiteIndex(int record) {
    return siteIndexes[record];
  }

  long getRecordIdHash(int record) {
    return recordIdHashes[record];
  }

  static long hashRecordId(String recordId) {
    return Hashing.farmHashFingerprint64().hashUnencodedChars(recordId).asLong();
  }

  private static Chunk readChunk(
      List<LabelledRecords.Row> rows, Map<String, String> distinctValues) {
    var values = new String[FIELDS.length][];
    Arrays.setAll(
        values,
        field ->
            rows.stream()
                .map(row -> FIELDS[field].getValue(row.identity()))
                .map(value -> distinctValues.computeIfAbsent(value, _ -> value))
                .toArray(String[]::new));
    return new Chunk(
        values,
        rows.stream().mapToInt(LabelledRecords.Row::personId).toArray(),
        rows.stream().mapToInt(LabelledRecords.Row::siteIndex).toArray(),
        rows.stream().mapToLong(row -> hashRecordId(row.identity().recordId())).toArray());
  }
}
