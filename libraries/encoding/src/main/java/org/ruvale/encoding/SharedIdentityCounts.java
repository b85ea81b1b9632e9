package org.ruvale.encoding;

import com.google.common.primitives.Ints;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.Arrays;
import java.util.function.LongUnaryOperator;

/**
 * Finds the names and birth dates that a site enters for unidentified patients: those with many
 * patient numbers, unless their rows look like one person's, or the site's name frequencies explain
 * them. The result does not depend on the order of the rows. Not thread-safe.
 */
public final class SharedIdentityCounts {
  /** More patient numbers than a site usually issues to one person. */
  private static final int MIN_PATIENT_IDS = 32;

  /**
   * A default identity has this many times the patients that {@link NamesakeEstimates} expects. A
   * Poisson count passes both this limit and {@link #MIN_PATIENT_IDS} with probability below 1e-9.
   */
  private static final int MIN_EXCESS_RATIO = 4;

  /** One person has one sex, and an address, in at least this share of the rows. */
  private static final double MIN_CONSISTENT_SHARE = 0.8;

  /** With a third of the patient numbers, more addresses than moves and typos give one person. */
  private static final int MIN_ADDRESS_COUNT = 20;

  /** However many typing errors it has, one person has this share of its rows at 3 addresses. */
  private static final double MIN_MAIN_ADDRESS_SHARE = 0.9;

  private static final int MAIN_ADDRESS_COUNT = 3;

  /** About this many rows decide whether the site numbers each visit. */
  private static final int SAMPLED_ROW_COUNT = 50_000;

  /** Namesakes and second registrations give fewer identities several patient numbers. */
  private static final double MIN_RENUMBERED_SHARE = 0.05;

  private static final long SEX_MASK = 3;
  private static final long BIRTH_YEAR_FLAG = 4;
  private static final long ADDRESS_MASK = 0xFFFF_FFF8L;

  private final LongArrayList identityKeys = new LongArrayList();
  private final LongArrayList details = new LongArrayList();
  private final LongArrayList fields = new LongArrayList();

  /**
   * What is counted of a row.
   *
   * @param identityKey a hash of the names and birth date; 0 without a name or a patient number
   * @param details a hash of the patient number in the upper half; a hash of the address, whether
   *     there is a year of birth, and the sex in the lower
   * @param fields see {@link NamesakeEstimates#packFields}
   */
  public record Entry(long identityKey, long details, long fields) {}

  /** Thread-safe. */
  public static Entry parseEntry(Identity identity) {
    return createEntry(identity, NormalizedIdentity.parse(identity, NameCounts.EMPTY));
  }

  static Entry createEntry(Identity identity, NormalizedIdentity normalized) {
    if ((normalized.given().isMissing() && normalized.family().isMissing())
        || NormalizedIdentity.isPlaceholderIdentifier(identity.patientId())) {
      return new Entry(0, 0, 0);
    }
    return new Entry(
        normalized.hashPerson(),
        Fingerprints.hashText(identity.patientId().strip()) >>> Integer.SIZE << Integer.SIZE
            | (normalized.address().getLocation() & ADDRESS_MASK)
            | (normalized.birthDate().year() == 0 ? 0 : BIRTH_YEAR_FLAG)
            | normalized.sex(),
        NamesakeEstimates.packFields(normalized));
  }

  /** Returns {@code identity} without its names, and the date and address invented with them. */
  public static Identity removeSharedFields(Identity identity) {
    return new Identity(
        identity.recordId(),
        identity.patientId(),
        "",
        "",
        "",
        identity.sex(),
        "",
        "",
        "",
        identity.extraIdentifiers());
  }

  public void addEntry(Entry entry) {
    if (entry.identityKey() != 0) {
      identityKeys.add(entry.identityKey());
      details.add(entry.details());
      fields.add(entry.fields());
    }
  }

  /**
   * Returns their {@link Entry#identityKey}s. At a site that numbers each visit, only two sexes
   * with no address, or with many, show that the numbers are not one patient's.
   */
  public LongSet findSharedIdentities() {
    int[] bucketCounts = new int[identityKeys.size() / 2 + 1];
    identityKeys.forEach((long key) -> bucketCounts[Math.floorMod(key, bucketCounts.length)]++);
    int stride = 1 + identityKeys.size() / SAMPLED_ROW_COUNT;
    Long2ObjectMap<LongArrayList> groups = new Long2ObjectOpenHashMap<>();
    for (int row = 0; row < identityKeys.size(); row++) {
      long key = identityKeys.getLong(row);
      if (key % stride == 0
          || bucketCounts[Math.floorMod(key, bucketCounts.length)] >= MIN_PATIENT_IDS) {
        groups.computeIfAbsent(key, (long _) -> new LongArrayList(1)).add(details.getLong(row));
      }
    }
    boolean hasBirthYears =
        details.longStream().filter(row -> (row & BIRTH_YEAR_FLAG) != 0).count()
            > details.size() / 2;
    LongSet sharedKeys = new LongOpenHashSet();
    int sampledCount = 0;
    int repeatedCount = 0;
    int renumberedCount = 0;
    for (Long2ObjectMap.Entry<LongArrayList> group : groups.long2ObjectEntrySet()) {
      LongArrayList rows = group.getValue();
      // Without a year of birth, an identity's rows are often those of namesakes.
      boolean isSampled =
          group.getLongKey() % stride == 0 && (rows.getLong(0) & BIRTH_YEAR_FLAG) != 0;
      sampledCount += isSampled ? 1 : 0;
      if (rows.size() > 1) {
        int patientIdCount = countDistinct(rows, row -> row >>> Integer.SIZE);
        if (isSampled) {
          repeatedCount++;
          renumberedCount += patientIdCount == rows.size() ? 1 : 0;
        }
        if (patientIdCount >= MIN_PATIENT_IDS && isShared(rows, patientIdCount, hasBirthYears)) {
          sharedKeys.add(group.getLongKey());
        }
      }
    }
    boolean numbersEachVisit =
        renumberedCount > 10 + 0.8 * repeatedCount
            && renumberedCount >= MIN_RENUMBERED_SHARE * sampledCount;
    if (numbersEachVisit) {
      sharedKeys.removeIf(
          (long key) -> !hasTwoSexes(groups.get(key)) || hasFewAddresses(groups.get(key)));
    }
    removeCommonIdentities(sharedKeys, groups);
    return sharedKeys;
  }

  /** Removes from {@code keys} the identities whose patients are plausibly namesakes. */
  private void removeCommonIdentities(LongSet keys, Long2ObjectMap<LongArrayList> groups) {
    Long2LongMap fieldsByKey = new Long2LongOpenHashMap();
    for (int row = 0; row < identityKeys.size() && fieldsByKey.size() < keys.size(); row++) {
      if (keys.contains(identityKeys.getLong(row))) {
        fieldsByKey.put(identityKeys.getLong(row), fields.getLong(row));
      }
    }
    var estimates = new NamesakeEstimates(fieldsByKey.values());
    for (int row = 0; row < fields.size() && !keys.isEmpty(); row++) {
      estimates.addRow(fields.getLong(row), (int) (details.getLong(row) >>> Integer.SIZE));
    }
    keys.removeIf((long key) ->
        countDistinct(groups.get(key), row -> row >>> Integer.SIZE)
            < MIN_EXCESS_RATIO * estimates.estimatePatientCount(fieldsByKey.get(key)));
  }

  private static boolean hasTwoSexes(LongArrayList rows) {
    int[] sexCounts = countSexes(rows);
    int knownCount = Arrays.stream(sexCounts).sum();
    return knownCount >= MIN_PATIENT_IDS && Ints.max(sexCounts) < MIN_CONSISTENT_SHARE * knownCount;
  }

  /** Returns whether most rows have an address, and those could be one person's. */
  private static boolean hasFewAddresses(LongArrayList rows) {
    return countAddressedRows(rows) >= MIN_CONSISTENT_SHARE * rows.size()
        && (countDistinct(rows, row -> row & ADDRESS_MASK) < MIN_ADDRESS_COUNT
            || countRowsAtMainAddresses(rows) >= MIN_MAIN_ADDRESS_SHARE * countAddressedRows(rows));
  }

  private static long countRowsAtMainAddresses(LongArrayList rows) {
    var rowCounts = new Long2IntOpenHashMap();
    rows.forEach((long row) -> rowCounts.addTo(row & ADDRESS_MASK, 1));
    rowCounts.remove(0L);
    return rowCounts
        .values()
        .intStream()
        .sorted()
        .skip(Math.max(0, rowCounts.size() - MAIN_ADDRESS_COUNT))
        .sum();
  }

  private static long countAddressedRows(LongArrayList rows) {
    return rows.longStream().filter(row -> (row & ADDRESS_MASK) != 0).count();
  }

  /** Returns the row count of each known sex. */
  private static int[] countSexes(LongArrayList rows) {
    int[] sexCounts = new int[4];
    rows.forEach((long row) -> sexCounts[(int) (row & SEX_MASK)]++);
    return Arrays.copyOfRange(sexCounts, 1, sexCounts.length);
  }

  /**
   * Patient numbers with their own addresses are left to the linkers, which keep them apart and
   * raise the alarm. Their rule needs a birth date, so the site decides on rows without one, if
   * most of its other rows have one.
   */
  private static boolean isShared(
      LongArrayList rows, int patientIdCount, boolean siteHasBirthYears) {
    int addressCount = countDistinct(rows, row -> row & ADDRESS_MASK);
    boolean hasBirthYear = (rows.getLong(0) & BIRTH_YEAR_FLAG) != 0;
    if (addressCount >= (hasBirthYear ? 0.9 * patientIdCount : MIN_ADDRESS_COUNT)) {
      return !hasBirthYear && siteHasBirthYears;
    }
    long consistentRowCount = Math.min(Ints.max(countSexes(rows)), countAddressedRows(rows));
    return consistentRowCount < MIN_CONSISTENT_SHARE * rows.size()
        || addressCount >= Math.max(MIN_ADDRESS_COUNT, patientIdCount / 3);
  }

  private static int countDistinct(LongArrayList rows, LongUnaryOperator getValue) {
    return LongOpenHashSet.toSet(rows.longStream().map(getValue)).size();
  }
}
