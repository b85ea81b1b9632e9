package org.ruvale.circuit.tally;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.EnumSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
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
  /** One of {@link Tabulation#listParts}, whose totals start at the index {@code firstTotal}. */
  record Part(UnitFields fields, List<HistogramBasis> histograms, int firstTotal) {}

  /** The sums of one part, over the next {@code planeCount} outputs. */
  private record PartSums(
      LaneSums protocol, int planeCount, List<Contribution> contributions, int firstTotal) {}

  /** Parities of the next {@code planeCount} outputs; {@code masks[i]} fills {@code totals[i]}. */
  private record Counts(ParitySet set, int planeCount, int[] masks, int[] totals) {}

  private final List<Counts> counts = new ArrayList<>();
  private final List<SortedHistogram> sorts = new ArrayList<>();
  private final SharedCircuit circuit;
  private final List<PartSums> sums = new ArrayList<>();

  /** Compiles the tally for the unit planes {@code usedPlanes}, and zeros in the others. */
  TallyCircuit(List<Part> parts, BitSet usedPlanes, int partyIndex) {
    List<Bit> inputs = new ArrayList<>();
    List<Bit> outputs = new ArrayList<>();
    List<Bit> keyPlanes = new ArrayList<>();
    List<Bit> sumPlanes = new ArrayList<>();
    for (Part part : parts) {
      int firstPlane = inputs.size();
      List<Bit> planes =
          BitVector.generate(
                  part.fields.getPlaneCount(),
                  i -> usedPlanes.get(firstPlane + i) ? Bit.input() : Bit.ZERO)
              .bits();
      inputs.addAll(planes);
      part.histograms.forEach(
          basis -> addHistogram(basis, part.fields, planes, outputs, keyPlanes));
      SumBuilder.Sums built =
          SumBuilder.buildSums(part.fields.getTabulation(), part.fields, planes);
      if (!built.contributions().isEmpty()) {
        sumPlanes.addAll(built.planes());
        sums.add(
            new PartSums(
                built.protocol(), built.planes().size(), built.contributions(), part.firstTotal));
      }
    }
    outputs.addAll(keyPlanes);
    outputs.addAll(sumPlanes);
    this.circuit =
        new SharedCircuit(partyIndex, usedPlanes.stream().mapToObj(inputs::get).toList(), outputs);
  }

  double estimateSentBitsPerUnit() {
    return counts.stream().map(Counts::set).mapToDouble(ParityCounter::estimateSentBits).sum()
        + (double) sorts.stream().mapToLong(sort -> sort.protocol.estimateSentBitsPerLane()).sum()
        + circuit.getSentBitsPerLane()
        + (double) sums.stream().mapToLong(x -> x.protocol.estimateSentBitsPerLane()).sum();
  }

  /** {@link ParityCounter} bounds its own memory. The replay holds all received bytes. */
  long estimateMemoryBitsPerUnit() {
    return circuit.getMemoryBitsPerLane()
        + sorts.stream()
            .mapToLong(sort -> sort.protocol.estimateMemoryBitsPerLane())
            .max()
            .orElse(0)
        + sums.stream().mapToLong(x -> x.protocol.estimateMemoryBitsPerLane()).max().orElse(0)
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
    Set<SelfTest> tests = EnumSet.of(SelfTest.COUNTS);
    if (!sorts.isEmpty()) {
      tests.add(SelfTest.SORTED_COUNTS);
    }
    for (PartSums part : sums) {
      tests.add(part.protocol instanceof SortedSums ? SelfTest.SORTED_SUMS : SelfTest.PRODUCT_SUMS);
    }
    return tests;
  }

  /** A replay would read the same corrupt parameter again, so the parties compare them. */
  private int computeParameterHash() {
    int hash = 0;
    for (PartSums part : sums) {
      hash =
          Objects.hash(
              hash, part.protocol.computeParameterHash(), part.contributions, part.firstTotal);
    }
    for (Counts count : counts) {
      hash =
          Objects.hash(
              hash,
              count.set().computeHash(),
              Arrays.hashCode(count.masks()),
              Arrays.hashCode(count.totals()));
    }
    for (SortedHistogram sort : sorts) {
      hash = 31 * hash + sort.computeParameterHash();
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
    for (SortedHistogram sort : sorts) {
      List<SharedPlane> key = planes.subList(0, sort.protocol.keyWidth());
      sort.addCounts(sort.protocol.evaluate(party, dealer, key, wordCount, pool), totals);
      planes = planes.subList(key.size(), planes.size());
    }
    for (PartSums part : sums) {
      long[] values =
          part.protocol.evaluate(
              party, dealer, planes.subList(0, part.planeCount), wordCount, pool);
      planes = planes.subList(part.planeCount, planes.size());
      for (Contribution term : part.contributions) {
        totals[part.firstTotal + term.totalIndex()] += term.coefficient() * values[term.sumIndex()];
      }
    }
    return totals;
  }

  /**
   * Appends the planes of {@link #counts} to {@code outputs}, and a sort's to {@code keyPlanes}.
   */
  private void addHistogram(
      HistogramBasis basis,
      UnitFields fields,
      List<Bit> planes,
      List<Bit> outputs,
      List<Bit> keyPlanes) {
    Bit mask = fields.getMask(planes, basis.histogram);
    outputs.add(mask);
    counts.add(new Counts(ParitySet.SINGLE, 1, new int[] {1}, new int[] {basis.totalIndexes[0]}));
    List<BitVector> levels = basis.listLevels(fields, planes);
    List<Bit> code = levels.reversed().stream().flatMap(level -> level.bits().stream()).toList();
    int[] usedBits = IntStream.range(0, code.size()).filter(i -> code.get(i) != Bit.ZERO).toArray();
    int usedMask = IntStream.of(usedBits).map(bit -> 1 << bit).sum();
    if (usedMask == 0) {
      return;
    }
    Bit codeMask = basis.histogram.countsPersons() ? mask : Bit.ONE;
    int[] masks = IntStream.of(basis.codes).map(c -> Integer.compress(c, usedMask)).toArray();
    ParitySet set = new ParitySet(masks);
    Optional<SortedHistogram.Keyed> sort =
        SortedHistogram.planSort(basis, levels, ParityCounter.estimateSentBits(set));
    if (sort.isPresent()) {
      sorts.add(sort.get().histogram());
      sort.get().keyPlanes().forEach(bit -> keyPlanes.add(bit.and(codeMask)));
    } else {
      counts.add(new Counts(set, usedBits.length, masks, basis.totalIndexes));
      IntStream.of(usedBits).forEach(bit -> outputs.add(code.get(bit).and(codeMask)));
    }
  }
}
