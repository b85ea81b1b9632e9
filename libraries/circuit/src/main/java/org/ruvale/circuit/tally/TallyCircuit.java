package org.ruvale.circuit.tally;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.IntStream;
import org.ruvale.circuit.tally.SumBuilder.Contribution;
import org.ruvale.mpc.check.LocalReplay;
import org.ruvale.mpc.check.SumChecksum;
import org.ruvale.mpc.circuit.Bit;
import org.ruvale.mpc.circuit.BitVector;
import org.ruvale.mpc.circuit.Execution;
import org.ruvale.mpc.circuit.PlanePool;
import org.ruvale.mpc.circuit.SharedCircuit;
import org.ruvale.mpc.party.Party;
import org.ruvale.mpc.party.Peer;
import org.ruvale.mpc.party.SharedPlane;
import org.ruvale.mpc.selftest.SelfTest;
import org.ruvale.mpc.sum.LaneSums;
import org.ruvale.mpc.sum.ParityCounter;
import org.ruvale.mpc.sum.ParitySet;
import org.ruvale.mpc.sum.SortedSums;
import org.ruvale.query.plan.Tabulation;

/**
 * The tally of units of which some planes are zero by construction. Persons with one record, for
 * example, have no readmission, which halves their histogram. It is thread-safe.
 */
final class TallyCircuit {
  /** Parities of the next {@code planeCount} outputs; {@code masks[i]} fills {@code totals[i]}. */
  private record Counts(ParitySet set, int planeCount, int[] masks, int[] totals) {}

  private final List<Counts> counts = new ArrayList<>();
  private final SharedCircuit circuit;
  private final LaneSums sumProtocol;
  private final List<Contribution> contributions;

  /** Compiles the tally for the unit planes {@code usedPlanes}, and zeros in the others. */
  TallyCircuit(
      Tabulation tabulation,
      UnitFields fields,
      List<HistogramBasis> histograms,
      BitSet usedPlanes,
      int partyIndex) {
    List<Bit> planes =
        BitVector.generate(fields.getPlaneCount(), i -> usedPlanes.get(i) ? Bit.input() : Bit.ZERO)
            .bits();
    List<Bit> outputs = new ArrayList<>();
    histograms.forEach(basis -> addHistogram(basis, fields, planes, outputs));
    SumBuilder.Sums sums = SumBuilder.buildSums(tabulation, fields, planes);
    outputs.addAll(sums.planes());
    this.circuit =
        new SharedCircuit(partyIndex, usedPlanes.stream().mapToObj(planes::get).toList(), outputs);
    this.sumProtocol = sums.protocol();
    this.contributions = sums.contributions();
  }

  double estimateSentBitsPerUnit() {
    return counts.stream().map(Counts::set).mapToDouble(ParityCounter::estimateSentBits).sum()
        + circuit.getSentBitsPerLane()
        + sumProtocol.estimateSentBitsPerLane();
  }

  /** {@link ParityCounter} bounds its own memory. The replay holds all received bytes. */
  long estimateMemoryBitsPerUnit() {
    return circuit.getMemoryBitsPerLane()
        + sumProtocol.estimateMemoryBitsPerLane()
        + Math.round(estimateSentBitsPerUnit());
  }

  /** Adds this party's additive shares to {@code totals}, which end with a {@link SumChecksum}. */
  void addTotals(
      Party party,
      int dealer,
      List<SharedPlane> units,
      int wordCount,
      PlanePool pool,
      long[] totals) {
    Execution execution = circuit.prepareExecution(units, wordCount, pool);
    Execution.runAll(party, List.of(execution));
    List<SharedPlane> planes = execution.viewOutputs();
    int totalCount = totals.length - SumChecksum.WORD_COUNT;
    SumChecksum.addInto(
        totals,
        LocalReplay.computeSums(
            party, nested -> sumPlanes(nested, dealer, planes, wordCount, pool, totalCount)));
    planes.forEach(plane -> party.getSyndrome().addPlane(plane, 0, wordCount));
    int parameterHash = computeParameterHash();
    for (Peer peer : Peer.values()) {
      party.getSyndrome().addCommonDigest(peer, parameterHash);
    }
    execution.releaseOutputs();
  }

  /** Returns the self-tests of the protocols that {@link #addTotals} replays. */
  Set<SelfTest> listSelfTests() {
    if (contributions.isEmpty()) {
      return Set.of(SelfTest.COUNTS);
    }
    return Set.of(
        SelfTest.COUNTS,
        sumProtocol instanceof SortedSums ? SelfTest.SORTED_SUMS : SelfTest.PRODUCT_SUMS);
  }

  /** A replay would read the same corrupt parameter again, so the parties compare them. */
  private int computeParameterHash() {
    int hash = 31 * sumProtocol.computeParameterHash() + contributions.hashCode();
    for (Counts count : counts) {
      hash =
          Objects.hash(
              hash,
              count.set().computeHash(),
              Arrays.hashCode(count.masks()),
              Arrays.hashCode(count.totals()));
    }
    return hash;
  }

  private long[] sumPlanes(
      Party party,
      int dealer,
      List<SharedPlane> outputs,
      int wordCount,
      PlanePool pool,
      int totalCount) {
    long[] totals = new long[totalCount];
    List<SharedPlane> planes = outputs;
    List<ParityCounter.Input> inputs = new ArrayList<>();
    for (Counts count : counts) {
      inputs.add(
          new ParityCounter.Input(count.set(), planes.subList(0, count.planeCount()), wordCount));
      planes = planes.subList(count.planeCount(), planes.size());
    }
    long[][] results = new ParityCounter(party, dealer, pool).countLanes(inputs);
    for (int index = 0; index < results.length; index++) {
      Counts count = counts.get(index);
      for (int cell = 0; cell < count.masks().length; cell++) {
        if (count.masks()[cell] != 0) {
          totals[count.totals()[cell]] += results[index][count.set().getIndex(count.masks()[cell])];
        }
      }
    }
    long[] sums = sumProtocol.evaluate(party, dealer, planes, wordCount, pool);
    for (Contribution term : contributions) {
      totals[term.totalIndex()] += term.coefficient() * sums[term.sumIndex()];
    }
    return totals;
  }

  private void addHistogram(
      HistogramBasis basis, UnitFields fields, List<Bit> planes, List<Bit> outputs) {
    Bit mask = fields.getMask(planes, basis.histogram);
    outputs.add(mask);
    counts.add(new Counts(ParitySet.SINGLE, 1, new int[] {1}, new int[] {basis.totalIndexes[0]}));
    List<Bit> code = basis.listCodePlanes(fields, planes);
    int[] usedBits = IntStream.range(0, code.size()).filter(i -> code.get(i) != Bit.ZERO).toArray();
    for (int bit : usedBits) {
      outputs.add(basis.histogram.countsPersons() ? code.get(bit).and(mask) : code.get(bit));
    }
    int usedMask = IntStream.of(usedBits).map(bit -> 1 << bit).sum();
    if (usedMask != 0) {
      int[] masks = IntStream.of(basis.codes).map(c -> Integer.compress(c, usedMask)).toArray();
      counts.add(new Counts(new ParitySet(masks), usedBits.length, masks, basis.totalIndexes));
    }
  }
}
