package org.ruvale.linkage;

import static org.ruvale.linkage.EncodingLayout.ENTRY_WORDS;

import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;

/**
 * Finds the records of a component whose names and birth date belong to many persons, as when an
 * export fills those columns with one value. Such agreement is no evidence.
 *
 * <p>Records form a <i>group</i> if they share a patient number or their smallest demographic
 * block, which is that of their address. One person's patient numbers share addresses, so they form
 * far fewer groups. An identity is shared if nearly each of its patient numbers is a group.
 */
public final class SharedIdentities {
  /** With more patient numbers, an identity is shared unless they concentrate on few addresses. */
  private static final int MAX_PATIENT_IDS = 5_000;

  /** Despite moves and typos, this many addresses have most of one person's records. */
  private static final int MAX_MAIN_ADDRESS_COUNT = 100;

  /** The key of an entry that lacks a name or the birth date, or whose block is an identifier's. */
  public static final long NO_IDENTITY = 0;

  private static final int MIN_GROUPS = 20;

  /** Without patient numbers, moves and typos make up to 0.6 groups of a record. */
  private static final double MIN_GROUPS_PER_PATIENT_ID = 0.9;

  static final List<SketchField> IDENTITY_FIELDS =
      List.of(
          SketchField.GIVEN_FIRST_WORD, SketchField.FAMILY_FIRST_WORD, SketchField.BIRTH_DECADE);
  private static final List<SketchField> FURTHER_FIELDS =
      List.of(
          SketchField.GIVEN_LETTERS,
          SketchField.FAMILY_LETTERS,
          SketchField.GIVEN_ROOT,
          SketchField.BIRTH_YEAR_DIGIT,
          SketchField.BIRTH_MONTH,
          SketchField.BIRTH_DAY,
          SketchField.BIRTH_MONTH_DAY);

  private final BlockedEntries entries;
  private final BitSet sharedRecords = new BitSet();

  /** For each record, the first entry of its patient number's block. */
  private final int[] patientBlocks;

  private final int[] parents;

  SharedIdentities(BlockedEntries entries, CandidateFilter filter) {
    this.entries = entries;
    int recordCount = entries.weights().length < MIN_GROUPS ? 0 : entries.weights().length;
    patientBlocks = new int[recordCount];
    parents = new int[recordCount];
    if (recordCount > 0) {
      formGroups(filter);
      entries.forEachBlock((start, end) -> {
        if (end - start >= MIN_GROUPS && filter.isBlockUsed(entries.words(), start * ENTRY_WORDS)) {
          inspectBlock(start, end);
        }
      });
    }
  }

  /** Returns a hash of an entry's names and birth date, comparable within its block. */
  public static long computeIdentityKey(long[] words, int offset) {
    if (!BlockKind.fromEntry(words, offset).isDemographic()) {
      return NO_IDENTITY;
    }
    long key = 0;
    for (SketchField field : IDENTITY_FIELDS) {
      if (field.getValue(words, offset) == 0) {
        return NO_IDENTITY;
      }
      key = HashCommon.mix(key + field.getValue(words, offset));
    }
    for (SketchField field : FURTHER_FIELDS) {
      key = HashCommon.mix(key + field.getValue(words, offset));
    }
    return key | 1;
  }

  /**
   * Returns whether {@code encoding} has another entry of the block and identity of {@code entry}.
   */
  public static boolean differsOnlyOutsideIdentity(byte[] entry, byte[] encoding) {
    return Encodings.findCommonBlock(
        entry,
        encoding,
        new long[2 * ENTRY_WORDS],
        words ->
            computeIdentityKey(words, 0) == computeIdentityKey(words, ENTRY_WORDS)
                && !Arrays.equals(words, 0, ENTRY_WORDS, words, ENTRY_WORDS, 2 * ENTRY_WORDS));
  }

  /**
   * Returns whether an identity has too many patient numbers at too many addresses for one person.
   * The numbers alone prove nothing, since each record without one has its own.
   *
   * @param patientIdCounts for each of the identity's addresses
   */
  public static boolean hasDispersedPatientIds(int[] patientIdCounts) {
    int patientIdCount = Arrays.stream(patientIdCounts).sum();
    int otherAddressCount = Math.max(0, patientIdCounts.length - MAX_MAIN_ADDRESS_COUNT);
    return patientIdCount > MAX_PATIENT_IDS
        && (otherAddressCount > MAX_PATIENT_IDS
            || 2 * Arrays.stream(patientIdCounts).sorted().limit(otherAddressCount).sum()
                > patientIdCount);
  }

  BitSet getRecords() {
    return sharedRecords;
  }

  /** Returns whether an edge may stay in the match graph. */
  boolean isTrusted(int left, int right, int evidence) {
    return !(sharedRecords.get(left) || sharedRecords.get(right))
        || Evidence.PERSONAL_IDENTIFIER_BLOCK.getValue(evidence) == 1
        || findGroup(left) == findGroup(right);
  }

  private void formGroups(CandidateFilter filter) {
    Arrays.setAll(parents, record -> record);
    int[] smallestSizes = new int[parents.length];
    int[] smallestBlocks = new int[parents.length];
    Arrays.fill(smallestSizes, Integer.MAX_VALUE);
    entries.forEachBlock((start, end) -> {
      BlockKind kind = BlockKind.fromEntry(entries.words(), start * ENTRY_WORDS);
      boolean demographic =
          kind.isDemographic() && filter.isBlockUsed(entries.words(), start * ENTRY_WORDS);
      int blockSize = entries.countRecords(start, end);
      for (int entry = start; entry < end; entry++) {
        int record = entries.getRecord(entry);
        if (kind == BlockKind.PATIENT_ID) {
          patientBlocks[record] = start;
          joinGroups(record, entries.getRecord(start));
        } else if (demographic && blockSize < smallestSizes[record]) {
          smallestSizes[record] = blockSize;
          smallestBlocks[record] = start;
        }
      }
    });
    for (int record = 0; record < parents.length; record++) {
      if (smallestSizes[record] < Integer.MAX_VALUE) {
        joinGroups(record, entries.getRecord(smallestBlocks[record]));
      }
    }
  }

  private void inspectBlock(int start, int end) {
    Long2ObjectMap<IntArrayList> recordsByIdentity = new Long2ObjectOpenHashMap<>();
    for (int entry = start; entry < end; entry++) {
      recordsByIdentity
          .computeIfAbsent(
              computeIdentityKey(entries.words(), entry * ENTRY_WORDS), _ -> new IntArrayList())
          .add(entries.getRecord(entry));
    }
    recordsByIdentity.remove(NO_IDENTITY);
    for (IntArrayList records : recordsByIdentity.values()) {
      if (records.size() >= MIN_GROUPS) {
        var patientIds = new IntOpenHashSet();
        var patientIdCounts = new Int2IntOpenHashMap();
        records.forEach((int record) ->
            patientIdCounts.addTo(
                findGroup(record), patientIds.add(patientBlocks[record]) ? 1 : 0));
        int groupCount = patientIdCounts.size();
        int patientIdCount = patientIds.size();
        if (hasDispersedPatientIds(patientIdCounts.values().toIntArray())
            || groupCount >= Math.max(MIN_GROUPS, MIN_GROUPS_PER_PATIENT_ID * patientIdCount)) {
          records.forEach(
              (int record) -> sharedRecords.set(record, record + entries.weights()[record]));
        }
      }
    }
  }

  private void joinGroups(int left, int right) {
    parents[findGroup(left)] = findGroup(right);
  }

  private int findGroup(int record) {
    return Clustering.findRoot(parents, record);
  }
}
