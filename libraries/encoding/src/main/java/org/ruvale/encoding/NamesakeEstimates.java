package org.ruvale.encoding;

import static it.unimi.dsi.fastutil.HashCommon.murmurHash3;

import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongCollection;

/**
 * Estimates how many of a site's patients have an identity by chance, from the site's rows with
 * other identities. Not thread-safe.
 *
 * <p>An estimate is the missing cell of a 2x2 table under independence, and the higher of two
 * counts. One table crosses the full name with the birth date, and so allows for given and family
 * names that occur together. The other crosses the given name with the rest, and so needs no rows
 * with another birth date.
 */
final class NamesakeEstimates {
  /** Holds every {@link BirthDate#getBlockingValue}, and few of the 8,918 Soundex codes collide. */
  private static final int FIELD_BITS = 21;

  private static final long DATE_MASK = (1L << FIELD_BITS) - 1;
  private static final long FAMILY_MASK = DATE_MASK << FIELD_BITS;
  private static final long GIVEN_MASK = FAMILY_MASK << FIELD_BITS;
  private static final long NAME_MASK = GIVEN_MASK | FAMILY_MASK;

  private final Marginal identities;
  private final Marginal names;
  private final Marginal dates;
  private final Marginal givenNames;
  private final Marginal familyNamesAndDates;
  private long rowCount;

  /** Takes the {@link #packFields} of the identities that will be estimated. */
  NamesakeEstimates(LongCollection candidates) {
    identities = new Marginal(candidates, NAME_MASK | DATE_MASK);
    names = new Marginal(candidates, NAME_MASK);
    dates = new Marginal(candidates, DATE_MASK);
    givenNames = new Marginal(candidates, GIVEN_MASK);
    familyNamesAndDates = new Marginal(candidates, FAMILY_MASK | DATE_MASK);
  }

  /** Returns a separate hash of each field of {@link NormalizedIdentity#hashPerson}. */
  static long packFields(NormalizedIdentity identity) {
    return (murmurHash3(identity.given().sound()) & GIVEN_MASK)
        | (murmurHash3(identity.family().sound()) & FAMILY_MASK)
        | identity.birthDate().getBlockingValue();
  }

  void addRow(long fields, int patientIdHash) {
    rowCount++;
    identities.addRow(fields, patientIdHash);
    names.addRow(fields, patientIdHash);
    givenNames.addRow(fields, patientIdHash);
    dates.addRow(fields);
    familyNamesAndDates.addRow(fields);
  }

  double estimatePatientCount(long fields) {
    return Math.max(
        estimateCell(fields, names, dates), estimateCell(fields, givenNames, familyNamesAndDates));
  }

  private double estimateCell(long fields, Marginal first, Marginal second) {
    Counts both = identities.getCounts(fields);
    Counts firstCounts = first.getCounts(fields);
    double firstOnlyPatients = firstCounts.patientIdHashes.size() - both.patientIdHashes.size();
    long secondOnlyRows = second.getCounts(fields).rowCount - both.rowCount;
    long otherRows = rowCount - firstCounts.rowCount - secondOnlyRows;
    return otherRows == 0 ? 0 : firstOnlyPatients * secondOnlyRows / otherRows;
  }

  private static final class Counts {
    final IntSet patientIdHashes = new IntOpenHashSet();
    long rowCount;
  }

  /** Counts the rows that agree with a candidate in the fields of {@code mask}. */
  private static final class Marginal {
    private final long mask;
    private final Long2ObjectMap<Counts> countsByValue = new Long2ObjectOpenHashMap<>();

    Marginal(LongCollection candidates, long mask) {
      this.mask = mask;
      candidates.forEach((long fields) -> countsByValue.put(fields & mask, new Counts()));
    }

    Counts getCounts(long fields) {
      return countsByValue.get(fields & mask);
    }

    void addRow(long fields) {
      Counts counts = countsByValue.get(fields & mask);
      if (counts != null) {
        counts.rowCount++;
      }
    }

    void addRow(long fields, int patientIdHash) {
      Counts counts = countsByValue.get(fields & mask);
      if (counts != null) {
        counts.rowCount++;
        counts.patientIdHashes.add(patientIdHash);
      }
    }
  }
}
