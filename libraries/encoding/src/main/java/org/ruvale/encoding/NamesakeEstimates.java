package org.ruvale.encoding;

import static org.ruvale.encoding.IdentitySummary.GIVEN_MASK;
import static org.ruvale.encoding.IdentitySummary.NAME_MASK;

import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongCollection;
import java.util.BitSet;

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
  private final Marginal identities;
  private final Marginal names;
  private final Marginal dates;
  private final Marginal givenNames;
  private final Marginal familyNamesAndDates;

  /** The candidates' given names and hashed dates. Most rows have neither, and are only counted. */
  private final BitSet givenCodes = new BitSet();

  private final BitSet dateHashes = new BitSet();
  private long rowCount;
  private long datedRowCount;

  /** Takes the {@link IdentitySummary#getIdentity identities} that will be estimated. */
  NamesakeEstimates(LongCollection candidates) {
    identities = new Marginal(candidates, -1L);
    names = new Marginal(candidates, NAME_MASK);
    dates = new Marginal(candidates, ~NAME_MASK);
    givenNames = new Marginal(candidates, GIVEN_MASK);
    familyNamesAndDates = new Marginal(candidates, ~GIVEN_MASK);
    candidates.forEach((long identity) -> {
      givenCodes.set(IdentitySummary.getGivenCode(identity));
      dateHashes.set(hashDate(identity));
    });
  }

  /** Takes the two words of an {@link IdentitySummary}, and ignores a row without an identity. */
  void addRow(long nameAndDate, long details) {
    long identity = IdentitySummary.getIdentity(nameAndDate, details);
    if (identity == 0) {
      return;
    }
    rowCount++;
    datedRowCount += IdentitySummary.hasBirthYear(identity) ? 1 : 0;
    if (givenCodes.get(IdentitySummary.getGivenCode(identity))) {
      int patientIdHash = IdentitySummary.getPatientHash(details);
      identities.addRow(identity, patientIdHash);
      names.addRow(identity, patientIdHash);
      givenNames.addRow(identity, patientIdHash);
    }
    if (dateHashes.get(hashDate(identity))) {
      dates.addRow(identity);
      familyNamesAndDates.addRow(identity);
    }
  }

  private static int hashDate(long identity) {
    return (char) HashCommon.mix(identity & ~NAME_MASK);
  }

  long getRowCount() {
    return rowCount;
  }

  boolean hasMostlyBirthYears() {
    return datedRowCount > rowCount / 2;
  }

  double estimatePatientCount(long identity) {
    return Math.max(
        estimateCell(identity, names, dates),
        estimateCell(identity, givenNames, familyNamesAndDates));
  }

  private double estimateCell(long identity, Marginal first, Marginal second) {
    Counts both = identities.getCounts(identity);
    Counts firstCounts = first.getCounts(identity);
    double firstOnlyPatients = firstCounts.patientIdHashes.size() - both.patientIdHashes.size();
    long secondOnlyRows = second.getCounts(identity).rowCount - both.rowCount;
    long otherRows = rowCount - firstCounts.rowCount - secondOnlyRows;
    return otherRows == 0 ? 0 : firstOnlyPatients * secondOnlyRows / otherRows;
  }

  private static final class Counts {
    final IntSet patientIdHashes = new IntOpenHashSet();
    long rowCount;
  }

  /** Counts the rows that agree with a candidate in the bits of {@code mask}. */
  private static final class Marginal {
    private final long mask;
    private final Long2ObjectMap<Counts> countsByValue = new Long2ObjectOpenHashMap<>();

    Marginal(LongCollection candidates, long mask) {
      this.mask = mask;
      candidates.forEach((long identity) -> countsByValue.put(identity & mask, new Counts()));
    }

    Counts getCounts(long identity) {
      return countsByValue.get(identity & mask);
    }

    void addRow(long identity) {
      Counts counts = countsByValue.get(identity & mask);
      if (counts != null) {
        counts.rowCount++;
      }
    }

    void addRow(long identity, int patientIdHash) {
      Counts counts = countsByValue.get(identity & mask);
      if (counts != null) {
        counts.rowCount++;
        counts.patientIdHashes.add(patientIdHash);
      }
    }
  }
}
