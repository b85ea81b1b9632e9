package org.ruvale.encoding;

import static org.ruvale.encoding.IdentitySummary.getAddressHash;
import static org.ruvale.encoding.IdentitySummary.getPatientHash;
import static org.ruvale.encoding.IdentitySummary.getSex;
import static org.ruvale.encoding.IdentitySummary.hasBirthYear;

import com.google.common.base.Suppliers;
import com.google.common.primitives.Ints;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMaps;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.List;
import java.util.function.LongPredicate;
import java.util.function.LongToIntFunction;
import java.util.function.Supplier;

/**
 * Finds the names and birth dates that a site enters for unidentified patients: those with many
 * patient numbers, unless their rows look like one person's, or the site's name frequencies explain
 * them. The result does not depend on the order of the rows.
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

  /**
   * {@link #MIN_PATIENT_IDS} random hashes set fewer than this many of 64 bits with probability
   * 2e-13.
   */
  private static final int MIN_SKETCH_BIT_COUNT = 12;

  /** So that a bucket of ordinary patients rarely reaches {@link #MIN_SKETCH_BIT_COUNT}. */
  private static final int ROWS_PER_BUCKET = 4;

  private SharedIdentityCounts() {}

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

  /**
   * Returns their {@link IdentitySummary#getIdentityKey keys}. At a site that numbers each visit,
   * only two sexes with no address, or with many, show that the numbers are not one patient's.
   *
   * @param maxRowCount an upper bound of the number of {@code rows}
   */
  static LongSet findSharedIdentities(IdentitySummary.Rows rows, int maxRowCount) {
    return selectSharedIdentities(findCandidates(rows, maxRowCount), rows);
  }

  /** Takes the {@link #findCandidates} of all {@code rows}. */
  static LongSet selectSharedIdentities(
      Long2ObjectMap<LongArrayList> groups, IdentitySummary.Rows rows) {
    if (groups.isEmpty()) {
      return LongSet.of();
    }
    var estimates = new NamesakeEstimates(groups.keySet());
    rows.forEachRow(estimates::addRow);
    boolean hasBirthYears = estimates.hasMostlyBirthYears();
    Supplier<Boolean> numbersEachVisit =
        Suppliers.memoize(() -> numbersEachVisit(rows, estimates.getRowCount()));
    LongSet sharedKeys = new LongOpenHashSet();
    for (Long2ObjectMap.Entry<LongArrayList> entry : groups.long2ObjectEntrySet()) {
      long identity = entry.getLongKey();
      LongArrayList group = entry.getValue();
      int patientIdCount = countPatientIds(group);
      if (patientIdCount >= MIN_EXCESS_RATIO * estimates.estimatePatientCount(identity)
          && isShared(group, patientIdCount, hasBirthYear(identity), hasBirthYears)
          && ((hasTwoSexes(group) && !hasFewAddresses(group)) || !numbersEachVisit.get())) {
        sharedKeys.add(IdentitySummary.hashIdentity(identity));
      }
    }
    return sharedKeys;
  }

  /** Groups the rows of the identities that have {@link #MIN_PATIENT_IDS}. */
  static Long2ObjectMap<LongArrayList> findCandidates(IdentitySummary.Rows rows, int maxRowCount) {
    if (maxRowCount < MIN_PATIENT_IDS) {
      return Long2ObjectMaps.emptyMap();
    }
    // Each bucket has a bit for the hash of each of its patient numbers.
    long[] sketches = new long[HashCommon.nextPowerOfTwo(1 + maxRowCount / ROWS_PER_BUCKET)];
    int mask = sketches.length - 1;
    forEachIdentity(
        rows,
        (identity, details) ->
            sketches[(int) HashCommon.mix(identity) & mask] |= 1L << getPatientHash(details));
    var fullBuckets = new BitSet();
    for (int bucket = 0; bucket < sketches.length; bucket++) {
      if (Long.bitCount(sketches[bucket]) >= MIN_SKETCH_BIT_COUNT) {
        fullBuckets.set(bucket);
      }
    }
    Long2ObjectMap<LongArrayList> groups =
        groupRows(rows, identity -> fullBuckets.get((int) HashCommon.mix(identity) & mask));
    groups.values().removeIf(group -> countPatientIds(group) < MIN_PATIENT_IDS);
    return groups;
  }

  private static boolean numbersEachVisit(IdentitySummary.Rows rows, long rowCount) {
    long stride = 1 + rowCount / SAMPLED_ROW_COUNT;
    // Without a year of birth, an identity's rows are often those of namesakes.
    Collection<LongArrayList> sample =
        groupRows(
                rows,
                identity ->
                    hasBirthYear(identity) && HashCommon.murmurHash3(identity) % stride == 0)
            .values();
    List<LongArrayList> repeated = sample.stream().filter(group -> group.size() > 1).toList();
    long renumberedCount =
        repeated.stream().filter(group -> countPatientIds(group) == group.size()).count();
    return renumberedCount > 10 + 0.8 * repeated.size()
        && renumberedCount >= MIN_RENUMBERED_SHARE * sample.size();
  }

  /** Returns the {@link IdentitySummary#details} of the rows of each selected identity. */
  private static Long2ObjectMap<LongArrayList> groupRows(
      IdentitySummary.Rows rows, LongPredicate isSelected) {
    Long2ObjectMap<LongArrayList> groups = new Long2ObjectOpenHashMap<>();
    forEachIdentity(
        rows,
        (identity, details) -> {
          if (isSelected.test(identity)) {
            groups.computeIfAbsent(identity, (long _) -> new LongArrayList(1)).add(details);
          }
        });
    return groups;
  }

  /** Passes the {@link IdentitySummary#getIdentity} and the details of each row that has one. */
  private static void forEachIdentity(IdentitySummary.Rows rows, IdentitySummary.Visitor visitor) {
    rows.forEachRow((nameAndDate, details) -> {
      long identity = IdentitySummary.getIdentity(nameAndDate, details);
      if (identity != 0) {
        visitor.visitRow(identity, details);
      }
    });
  }

  private static boolean hasTwoSexes(LongArrayList rows) {
    int[] sexCounts = countSexes(rows);
    int knownCount = Arrays.stream(sexCounts).sum();
    return knownCount >= MIN_PATIENT_IDS && Ints.max(sexCounts) < MIN_CONSISTENT_SHARE * knownCount;
  }

  /** Returns whether most rows have an address, and those could be one person's. */
  private static boolean hasFewAddresses(LongArrayList rows) {
    return countAddressedRows(rows) >= MIN_CONSISTENT_SHARE * rows.size()
        && (countDistinct(rows, IdentitySummary::getAddressHash) < MIN_ADDRESS_COUNT
            || countRowsAtMainAddresses(rows) >= MIN_MAIN_ADDRESS_SHARE * countAddressedRows(rows));
  }

  private static long countRowsAtMainAddresses(LongArrayList rows) {
    var rowCounts = new Long2IntOpenHashMap();
    rows.forEach((long row) -> rowCounts.addTo(getAddressHash(row), 1));
    rowCounts.remove(0L);
    return rowCounts
        .values()
        .intStream()
        .sorted()
        .skip(Math.max(0, rowCounts.size() - MAIN_ADDRESS_COUNT))
        .sum();
  }

  private static long countAddressedRows(LongArrayList rows) {
    return rows.longStream().filter(row -> getAddressHash(row) != 0).count();
  }

  /** Returns the row count of each known sex. */
  private static int[] countSexes(LongArrayList rows) {
    int[] sexCounts = new int[4];
    rows.forEach((long row) -> sexCounts[getSex(row)]++);
    return Arrays.copyOfRange(sexCounts, 1, sexCounts.length);
  }

  /**
   * Patient numbers with their own addresses are left to the linkers, which keep them apart and
   * raise the alarm. Their rule needs a birth date, so the site decides on rows without one, if
   * most of its other rows have one.
   */
  private static boolean isShared(
      LongArrayList rows, int patientIdCount, boolean hasBirthYear, boolean siteHasBirthYears) {
    int addressCount = countDistinct(rows, IdentitySummary::getAddressHash);
    if (addressCount >= (hasBirthYear ? 0.9 * patientIdCount : MIN_ADDRESS_COUNT)) {
      return !hasBirthYear && siteHasBirthYears;
    }
    long consistentRowCount = Math.min(Ints.max(countSexes(rows)), countAddressedRows(rows));
    return consistentRowCount < MIN_CONSISTENT_SHARE * rows.size()
        || addressCount >= Math.max(MIN_ADDRESS_COUNT, patientIdCount / 3);
  }

  private static int countPatientIds(LongArrayList rows) {
    return countDistinct(rows, IdentitySummary::getPatientHash);
  }

  private static int countDistinct(LongArrayList rows, LongToIntFunction getValue) {
    var values = new IntOpenHashSet();
    rows.forEach((long row) -> values.add(getValue.applyAsInt(row)));
    return values.size();
  }
}
