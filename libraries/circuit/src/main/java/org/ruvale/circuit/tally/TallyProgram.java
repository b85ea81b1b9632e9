package org.ruvale.circuit.tally;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.ruvale.mpc.check.SumChecksum;
import org.ruvale.mpc.circuit.PlanePool;
import org.ruvale.mpc.party.Party;
import org.ruvale.mpc.party.SharedPlane;
import org.ruvale.mpc.selftest.SelfTest;
import org.ruvale.mpc.sum.ExactDivision;
import org.ruvale.query.plan.CostModel;
import org.ruvale.query.plan.Tabulation;
import org.ruvale.query.plan.Tabulation.Histogram;

/** Turns the planes of units into shares of each group's totals. It is thread-safe. */
public final class TallyProgram {
  private final Tabulation tabulation;
  private final List<TallyCircuit.Part> parts = new ArrayList<>();
  private final int partyIndex;
  private final List<HistogramBasis> histograms = new ArrayList<>();
  private final Map<BitSet, TallyCircuit> circuits = new ConcurrentHashMap<>();

  public TallyProgram(Tabulation tabulation, int partyIndex) {
    this.tabulation = tabulation;

    this.partyIndex = partyIndex;
    for (UnitFields fields : UnitFields.listParts(tabulation)) {
      Tabulation part = fields.getTabulation();
      int firstTotal = parts.size() * part.getGroupCount() * part.getTotalCount();
      parts.add(new TallyCircuit.Part(fields, listHistograms(part, firstTotal), firstTotal));
      histograms.addAll(parts.getLast().histograms());
    }
  }

  private static List<HistogramBasis> listHistograms(Tabulation part, int firstTotal) {
    List<HistogramBasis> bases = new ArrayList<>();
    int total = firstTotal;
    for (Tabulation.Tally tally : part.tallies()) {
      if (tally instanceof Histogram histogram && !SumBuilder.isSummed(part, histogram)) {
        bases.add(new HistogramBasis(part, histogram, total));
      }
      total += tally.getCellCount();
    }
    return bases;
  }

  /** Returns the length of the partial totals, with their {@link SumChecksum}. */
  public int getResultLength() {
    return tabulation.getGroupCount() * tabulation.getTotalCount() + SumChecksum.WORD_COUNT;
  }

  /** Returns about how many bits a party sends for each unit. */
  public double estimateSentBitsPerUnit(BitSet usedPlanes) {
    return getCircuit(usedPlanes).estimateSentBitsPerUnit()
        + (double) CostModel.estimateFitGates(tabulation);
  }

  /** Returns about how many bits of memory each unit needs, with its planes. */
  public long estimateMemoryBitsPerUnit(BitSet usedPlanes) {
    return 2L * usedPlanes.cardinality() + getCircuit(usedPlanes).estimateMemoryBitsPerUnit();
  }

  /**
   * Adds additive shares modulo 2^64 to the partial totals, which {@link #finishTotals} takes.
   *
   * @param usedPlanes the indices of {@code units} among the unit planes; the others are zero
   */
  public void addTotals(
      Party party,
      int dealer,
      BitSet usedPlanes,
      List<SharedPlane> units,
      int wordCount,
      PlanePool pool,
      long[] totals) {
    getCircuit(usedPlanes).addTotals(party, dealer, units, wordCount, pool, totals);
  }

  /** Returns the self-tests of the protocols of {@link #addTotals}. */
  public Set<SelfTest> listSelfTests(BitSet usedPlanes) {
    return getCircuit(usedPlanes).listSelfTests();
  }

  /** Returns the number of planes of {@link #retainUnits}, or 0 if it retains nothing. */
  public int countRetainedPlanes() {
    return tabulation.listUnitFits().isEmpty() ? 0 : parts.getFirst().fields().getPlaneCount();
  }

  /** Returns a copy of the inputs of {@link #addTotals} if a model fit needs them. */
  public Optional<UnitPlanes> retainUnits(
      BitSet usedPlanes, List<SharedPlane> units, int wordCount) {
    return tabulation.listUnitFits().isEmpty()
        ? Optional.empty()
        : Optional.of(UnitPlanes.copyPlanes(countRetainedPlanes(), usedPlanes, units, wordCount));
  }

  /**
   * Returns additive shares modulo 2^64 of the totals, in (group, total) order, and no checksum.
   */
  public long[] finishTotals(Party party, long[] checkedPartial) {
    long[] partial = SumChecksum.removeChecksum(checkedPartial);
    int shift = histograms.stream().mapToInt(HistogramBasis::getMinShift).max().orElse(0);
    long[] scaled =
        histograms.stream()
            .flatMapToLong(basis -> LongStream.of(basis.invertCounts(partial, shift)))
            .toArray();
    long[] counts = shift == 0 ? scaled : ExactDivision.shiftRight(party, scaled, shift);
    int[] indexes =
        histograms.stream().flatMapToInt(basis -> IntStream.of(basis.totalIndexes)).toArray();
    long[] totals = partial.clone();
    for (int cell = 0; cell < indexes.length; cell++) {
      totals[indexes[cell]] = counts[cell];
    }
    return totals;
  }

  private TallyCircuit getCircuit(BitSet usedPlanes) {
    return circuits.computeIfAbsent(
        usedPlanes, _ -> new TallyCircuit(parts, usedPlanes, partyIndex));
  }
}
