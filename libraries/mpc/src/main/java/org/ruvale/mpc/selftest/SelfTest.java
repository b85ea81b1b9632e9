package org.ruvale.mpc.selftest;

import com.google.common.base.Suppliers;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.ruvale.mpc.check.LocalReplay;
import org.ruvale.mpc.check.Transcript;
import org.ruvale.mpc.circuit.Bit;
import org.ruvale.mpc.circuit.Execution;
import org.ruvale.mpc.circuit.LanePacking;
import org.ruvale.mpc.circuit.PlanePool;
import org.ruvale.mpc.circuit.Rows;
import org.ruvale.mpc.circuit.SharedCircuit;
import org.ruvale.mpc.compact.AdditiveTable;
import org.ruvale.mpc.compact.FirstMemberCompaction;
import org.ruvale.mpc.compact.GroupSchedule;
import org.ruvale.mpc.compact.PlaneTable;
import org.ruvale.mpc.compact.ShuffleCompaction;
import org.ruvale.mpc.noise.DiscreteGaussian;
import org.ruvale.mpc.noise.DiscreteLaplace;
import org.ruvale.mpc.noise.NoiseKeys;
import org.ruvale.mpc.noise.Padding;
import org.ruvale.mpc.party.InMemoryNetwork;
import org.ruvale.mpc.party.PairKeys;
import org.ruvale.mpc.party.Party;
import org.ruvale.mpc.party.Peer;
import org.ruvale.mpc.party.SharedPlane;
import org.ruvale.mpc.sum.ExactDivision;
import org.ruvale.mpc.sum.LaneSums;
import org.ruvale.mpc.sum.ParityCounter;
import org.ruvale.mpc.sum.ParitySet;
import org.ruvale.mpc.sum.ProductSums;
import org.ruvale.mpc.sum.RingConversion;
import org.ruvale.mpc.sum.SortedCounts;
import org.ruvale.mpc.sum.SortedSums;

/**
 * Known-answer tests of the protocols that are checked by a repetition, as in {@link LocalReplay}.
 * Each runs once among three local parties on random data, before the JIT compiler has compiled it.
 * Later replays of these transcripts must give the same messages and results.
 */
public enum SelfTest {
  COMPACTION {
    @Override
    long runProtocol(Party party, PlanePool pool) {
      int wordCount = 20;
      long[] members = new long[wordCount];
      members[1] = 1;
      members[wordCount - 1] = 1L << 40;
      var field = new PlaneTable.Field(drawPlanes(party, 1, 2 * wordCount).getFirst(), 2);
      var table = new PlaneTable(wordCount, SharedPlane.wrapPublic(members), List.of(field));
      // Two members are in one group with a probability of 1 / 128, and this seed separates them.
      var input = new FirstMemberCompaction.Input(table, new GroupSchedule(1, List.of(2)), 1);
      AdditiveTable extracted =
          FirstMemberCompaction.compactTables(party, List.of(input), pool).getFirst().orElseThrow();
      // Rows 0 to 64 fill one word for each lane, and start a second one.
      var wideField = new PlaneTable.Field(drawPlanes(party, 1, Long.SIZE).getFirst(), Long.SIZE);
      var wideTable = new PlaneTable(1, SharedPlane.wrapPublic(new long[] {5}), List.of(wideField));
      var padding = new Padding(1, 0, 1, 1);
      List<ShuffleCompaction.Input> inputs =
          List.of(
              new ShuffleCompaction.Input(extracted, padding, 3, 0),
              new ShuffleCompaction.Input(wideTable, padding, 3, 0));
      return LocalReplay.digestPlanes(
          ShuffleCompaction.compactTables(party, inputs, pool).stream()
              .flatMap(result -> result.listPlanes().stream())
              .toList());
    }
  },

  /** The first set has many counts, whose words are folded, and the second one has few. */
  COUNTS {
    @Override
    long runProtocol(Party party, PlanePool pool) {
      var counter = new ParityCounter(party, 0, pool);
      List<SharedPlane> planes = drawPlanes(party, 7, WORD_COUNT);
      long[] many =
          counter
              .countLanes(List.of(new ParityCounter.Input(MANY_PARITIES, planes, WORD_COUNT)))[0];
      long[] single =
          counter
              .countLanes(
                  List.of(
                      new ParityCounter.Input(ParitySet.SINGLE, planes.subList(0, 1), WORD_COUNT)))[
              0];
      return LocalReplay.digestWords(many) ^ single[0];
    }
  },

  PRODUCT_SUMS {
    @Override
    long runProtocol(Party party, PlanePool pool) {
      var pairs =
          List.of(
              new ProductSums.Pair(0, 1),
              new ProductSums.Pair(2, 1),
              new ProductSums.Pair(2, 2),
              new ProductSums.Pair(0, 2));
      // In the widest ring, nearly every bit of an element matters.
      var sums = new ProductSums(List.of(0, 1, ProductSums.MAX_COLUMN_WIDTH), pairs);
      return sumLanes(party, sums, 1 + ProductSums.MAX_COLUMN_WIDTH, 9, pool);
    }
  },

  SORTED_SUMS {
    @Override
    long runProtocol(Party party, PlanePool pool) {
      return sumLanes(
          party, new SortedSums(3, 7, List.of(2), List.of(new ProductSums.Pair(0, 0))), 5, 2, pool);
    }
  },

  SORTED_COUNTS {
    @Override
    long runProtocol(Party party, PlanePool pool) {
      return sumLanes(party, new SortedCounts(3, 7), 3, 2, pool);
    }
  },

  /** Has every kind of stride: a gather, a scatter, a broadcast and a reduction. */
  PACKED_LANES {
    @Override
    long runProtocol(Party party, PlanePool pool) {
      var lanes = LanePacking.keepLanes(new long[] {0b110_0101});
      Execution execution =
          PACKED_CIRCUITS
              .get(party.getIndex())
              .prepareExecution(lanes.packPlanes(drawPlanes(party, 1, WORD_COUNT)), lanes, pool);
      Execution.runAll(party, List.of(execution));
      return LocalReplay.digestPlanes(List.of(execution.getOutput(0), execution.getOutput(1)));
    }
  },

  GAUSSIAN_NOISE {
    @Override
    long runProtocol(Party party, PlanePool pool) {
      var keys = new NoiseKeys(party.exchangeKeys(new byte[PairKeys.KEY_BYTES]));
      return LocalReplay.digestWords(DiscreteGaussian.sample(party, keys, new double[] {2}, 3)[0]);
    }
  },

  /** Covers the release's division and conversions too. */
  NOISE {
    @Override
    long runProtocol(Party party, PlanePool pool) {
      var keys = new NoiseKeys(party.exchangeKeys(new byte[PairKeys.KEY_BYTES]));
      long[] samples = DiscreteLaplace.sample(party, keys, new double[] {4}, 3)[0];
      samples[0] += DiscreteGaussian.sample(party, keys, new double[] {6}, 1)[0][0];
      return LocalReplay.digestWords(ExactDivision.shiftRight(party, samples, 1))
          ^ LocalReplay.digestPlanes(RingConversion.convertToPlanes(party, samples));
    }
  };

  /** Enough for the vector loops and a scalar tail of every kernel. */
  private static final int WORD_COUNT = 35;

  private static final ParitySet MANY_PARITIES =
      new ParitySet(IntStream.rangeClosed(1, 64).toArray());

  private static final List<SharedCircuit> PACKED_CIRCUITS =
      IntStream.range(0, Party.COUNT).mapToObj(SelfTest::compilePackedCircuit).toList();

  @SuppressWarnings("ImmutableEnumChecker") // The transcripts do not change after their recording.
  private final Supplier<List<Transcript<Long>>> transcripts =
      Suppliers.memoize(this::recordTranscripts);

  /** Records all transcripts, unless that is done. Call it before any protocol is hot. */
  public static void recordAll() {
    for (SelfTest test : values()) {
      var _ = test.transcripts.get();
    }
  }

  /** Replays all three roles, and adds any difference to the syndrome of {@code party}. */
  public void replayTranscripts(Party party) {
    transcripts
        .get()
        .forEach(transcript -> party.getSyndrome().addLocalError(transcript.replayRun()));
  }

  /** Returns a digest of the protocol's result. */
  abstract long runProtocol(Party party, PlanePool pool);

  private List<Transcript<Long>> recordTranscripts() {
    return new InMemoryNetwork()
        .runParties(party -> {
          var transcript = new Transcript<>(party, this::runInPool, Long::longValue);
          var _ = transcript.recordRun(party);
          party.verify();
          return transcript;
        });
  }

  private long runInPool(Party party) {
    try (PlanePool pool = PlanePool.acquire()) {
      return runProtocol(party, pool);
    }
  }

  private static SharedCircuit compilePackedCircuit(int partyIndex) {
    Bit input = Bit.input(WORD_COUNT);
    Bit evenRows =
        input.sumRows(Rows.createGather(WORD_COUNT, row -> row % 2 == 0 ? row : Rows.ZERO_ROW));
    Bit parity = input.not().sumProducts(evenRows, Rows.createReduction(WORD_COUNT - 1));
    Bit masked = input.and(Rows.createMask(WORD_COUNT, row -> row % 3 > 0));
    // One step writes this whole word, so no second error can cancel its error.
    Bit oneWord = input.sliceRows(1, 17);
    return new SharedCircuit(
        partyIndex, List.of(input), List.of(masked.xor(parity.and(input)).xor(evenRows), oneWord));
  }

  private static long sumLanes(
      Party party, LaneSums sums, int planeCount, int wordCount, PlanePool pool) {
    List<SharedPlane> planes = drawPlanes(party, planeCount, wordCount);
    return LocalReplay.digestWords(sums.evaluate(party, 0, planes, wordCount, pool));
  }

  private static List<SharedPlane> drawPlanes(Party party, int planeCount, int length) {
    List<SharedPlane> planes =
        Stream.generate(() -> SharedPlane.allocate(length)).limit(planeCount).toList();
    for (SharedPlane plane : planes) {
      for (Peer peer : Peer.values()) {
        party.getPrg(peer).fill(plane.getCommonShare(peer), 0, length);
      }
    }
    return planes;
  }
}
