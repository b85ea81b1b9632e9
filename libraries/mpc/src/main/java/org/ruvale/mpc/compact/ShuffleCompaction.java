package org.ruvale.mpc.compact;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.EnumMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.ruvale.mpc.check.LocalReplay;
import org.ruvale.mpc.circuit.PlanePool;
import org.ruvale.mpc.noise.Padding;
import org.ruvale.mpc.party.CorruptShareException;
import org.ruvale.mpc.party.Party;
import org.ruvale.mpc.party.Peer;
import org.ruvale.mpc.party.Prg;
import org.ruvale.mpc.party.Replicator;
import org.ruvale.mpc.party.Replicator.PairShare;
import org.ruvale.mpc.party.SharedPlane;

/**
 * Compacts a table exactly, in three rounds: adds a secret number of dummy members, permutes the
 * lanes twice, opens their member bits, and keeps the members.
 *
 * <p>The <i>first</i> party and the <i>middle</i> party know the first permutation, and the middle
 * and the <i>last</i> party the second. Only the first and the last party see the member bits. Each
 * lacks one permutation, so it sees a uniformly random set of {@code capacity} lanes.
 *
 * <p>It starts from 2-of-2 shares of the first and the middle party. Replicated shares contain
 * those. For additive shares, the last party sends its own to the middle one, in one more round.
 */
public final class ShuffleCompaction {
  /**
   * A table and its dummies.
   *
   * @param capacity the number of members plus {@code padding}
   * @param middleParty sends and permutes the most; rotate it
   */
  public record Input(SharedTable table, Padding padding, int capacity, int middleParty) {}

  private enum Role {
    MIDDLE,
    LAST,
    FIRST
  }

  /** Lane i of the result is lane {@code order[i]} of the source. */
  private record Shuffle(int[] order, Prg masks) {
    Shuffle selectLanes(int[] lanes) {
      int[] selected = new int[lanes.length];
      for (int index = 0; index < lanes.length; index++) {
        selected[index] = order[lanes[index]];
      }
      return new Shuffle(selected, masks);
    }
  }

  private final Party party;
  private final Input input;

  /** The input table, or a copy of its additive shares, which are masked in place. */
  private final SharedTable source;

  private final PlanePool pool;
  private final Role role;
  private final int laneCount;
  private final int outputWordCount;

  /** This party's 2-of-2 share of the input. Row 0 is opened, and row 1 has the members. */
  private final List<BitRow> rows = new ArrayList<>();

  /** Up to 64 rows travel together. */
  private final List<List<BitRow>> columns = Lists.partition(rows, Long.SIZE);

  /** The permutation and the masks that this party has in common with each peer, if it has. */
  private final Map<Peer, Shuffle> shuffles = new EnumMap<>(Peer.class);

  /** The 2-of-2 shares of the kept lanes: the members, and then each field. */
  private final List<PairShare> keptShares = new ArrayList<>();

  /** Where each of {@link #rows} goes in those shares; empty for the middle party. */
  private final List<BitRow> keptRows = new ArrayList<>();

  private int[] keptLanes = new int[0];

  private ShuffleCompaction(Party party, Input input, PlanePool pool) {
    this.party = party;
    this.input = input;
    source = input.table() instanceof AdditiveTable table ? table.copyPlanes(pool) : input.table();
    this.pool = pool;
    role = Role.values()[Math.floorMod(party.getIndex() - input.middleParty(), Party.COUNT)];
    laneCount = Long.SIZE * (input.table().wordCount() + input.padding().countDummyWords());
    outputWordCount = countOutputWords(input.capacity());
    for (Peer peer : Peer.values()) {
      if (role == Role.MIDDLE || peer.getIndex(party.getIndex()) == input.middleParty()) {
        Prg prg = party.getPrg(peer).fork();
        shuffles.put(peer, new Shuffle(prg.drawPermutation(laneCount), prg));
      }
    }
  }

  public static int countOutputWords(int capacity) {
    return Math.max(1, Math.ceilDiv(capacity, Long.SIZE));
  }

  /** Returns about how many bits a party sends, on average over the roles. */
  public static long estimateSentBits(
      long laneCount, long bitsPerLane, boolean isAdditive, int paddingWidth, long capacity) {
    long shuffledBits = (laneCount + (1L << paddingWidth)) * (bitsPerLane + 3);
    long convertedLaneCount = (isAdditive ? laneCount : 0) + 2 * capacity;
    return (2 * shuffledBits + convertedLaneCount * (bitsPerLane + 1)) / Party.COUNT;
  }

  /**
   * Compacts the tables in common rounds, after {@link Party#verify} has covered their members. A
   * lane of a result that is no member is all zeros.
   */
  public static List<PlaneTable> compactTables(Party party, List<Input> inputs, PlanePool pool) {
    if (inputs.isEmpty()) {
      return List.of();
    }
    for (Input input : inputs) {
      if (input.table() instanceof PlaneTable table) {
        party.getSyndrome().addPlane(table.members());
      }
    }
    party.verify();
    List<PlaneTable> results =
        LocalReplay.runProtocol(
            party,
            nested -> runShuffles(nested, inputs, pool),
            tables ->
                LocalReplay.digestPlanes(
                    tables.stream().flatMap(x -> x.listPlanes().stream()).toList()));
    for (Input input : inputs) {
      switch (input.table()) {
        case PlaneTable table -> table.listPlanes().forEach(party.getSyndrome()::addPlane);
        case AdditiveTable table -> table.releasePlanes(party, pool);
      }
    }
    return results;
  }

  private static List<PlaneTable> runShuffles(Party party, List<Input> inputs, PlanePool pool) {
    List<ShuffleCompaction> runs =
        inputs.stream().map(input -> new ShuffleCompaction(party, input, pool)).toList();
    runs.forEach(ShuffleCompaction::sendThirdShare);
    party.flush();
    runs.forEach(ShuffleCompaction::prepareRows);
    runs.forEach(run -> run.sendColumn(run.columns.getFirst()));
    party.flush();
    List<ShuffleCompaction> openers = runs.stream().filter(x -> x.role != Role.MIDDLE).toList();
    List<long[]> firstColumns = openers.stream().map(x -> x.receiveFirstColumn()).toList();
    List<long[]> keptBits = new ArrayList<>();
    openers.forEach(run -> keptBits.add(run.sendKeptBits(firstColumns.get(keptBits.size()))));
    runs.forEach(run -> run.listLaterColumns().forEach(run::sendColumn));
    party.flush();
    receiveKeptLanes(openers, firstColumns, keptBits);
    runs.forEach(ShuffleCompaction::releaseInput);
    Iterator<SharedPlane> planes =
        Replicator.replicate(party, runs.stream().flatMap(x -> x.keptShares.stream()).toList())
            .iterator();
    return runs.stream().map(run -> run.createTable(planes)).toList();
  }

  /** The last and the first party add the same mask, which the middle party lacks. */
  private void sendThirdShare() {
    if (source instanceof AdditiveTable table && role != Role.MIDDLE) {
      for (int index = 0; index < table.planes().size(); index++) {
        long[] plane = table.planes().get(index);
        party.getPrg(getOtherOpener()).maskWords(plane, table.countPlaneWords(index));
        if (role == Role.LAST) {
          party.send(Peer.PREVIOUS, plane, table.countPlaneWords(index));
        }
      }
    }
  }

  private void prepareRows() {
    SharedTable table = source;
    List<Integer> rowCounts = table.listRowCounts();
    switch (table) {
      case PlaneTable replicated -> {
        Iterator<SharedPlane> planes = replicated.listPlanes().iterator();
        rowCounts.forEach(count -> rows.addAll(listRows(planes.next(), count, table.wordCount())));
      }
      case AdditiveTable additive -> {
        for (int index = 0; index < rowCounts.size(); index++) {
          long[] plane = additive.planes().get(index);
          if (role == Role.MIDDLE) {
            party.receiveAndAdd(Peer.NEXT, plane, additive.countPlaneWords(index));
          }
          rows.addAll(BitRow.listRows(plane, null, rowCounts.get(index), table.wordCount()));
        }
      }
    }
    long[] kept = new long[laneCount / Long.SIZE];
    int dummyWordCount = input.padding().countDummyWords();
    rows.getFirst().readWords(0, table.wordCount(), kept, 0);
    listRows(input.padding().createDummyBits(), 1, dummyWordCount)
        .getFirst()
        .readWords(0, dummyWordCount, kept, table.wordCount());
    rows.addFirst(new BitRow(kept, null, 0, kept.length));
    allocateKeptRows(1);
    rowCounts.forEach(rowCount -> keptShares.add(allocateKeptRows(rowCount)));
  }

  /** The first party's two shares and the middle party's own one are a 2-of-2 sharing. */
  private List<BitRow> listRows(SharedPlane plane, int rowCount, int wordCount) {
    long[] addend = role == Role.FIRST ? plane.previous() : null;
    return BitRow.listRows(plane.own(), addend, rowCount, wordCount);
  }

  private PairShare allocateKeptRows(int rowCount) {
    int length = rowCount * outputWordCount;
    if (role == Role.MIDDLE) {
      return new PairShare(input.middleParty(), length, null);
    }
    long[] share = new long[length];
    keptRows.addAll(BitRow.listRows(share, null, rowCount, outputWordCount));
    return new PairShare(input.middleParty(), length, share);
  }

  private void releaseInput() {
    if (source instanceof AdditiveTable table) {
      table.planes().forEach(pool::release);
    }
  }

  private static void receiveKeptLanes(
      List<ShuffleCompaction> openers, List<long[]> firstColumns, List<long[]> keptBits) {
    for (int index = 0; index < openers.size(); index++) {
      openers.get(index).openKeptLanes(keptBits.get(index), firstColumns.get(index));
    }
    for (ShuffleCompaction run : openers) {
      for (int index = 1; index < run.columns.size(); index++) {
        long[] values = run.pool.allocate(run.outputWordCount * Long.SIZE);
        run.receiveValues(run.columns.get(index), run.keptLanes, values);
        run.storeKeptValues(index, values);
      }
    }
  }

  private List<List<BitRow>> listLaterColumns() {
    return columns.subList(1, columns.size());
  }

  /** The first party sends to the last one, and the middle party to the first one. */
  private void sendColumn(List<BitRow> column) {
    if (role == Role.LAST) {
      return;
    }
    PackedValues values = allocateValues(Long.SIZE);
    BitRow.readValues(column, laneCount / Long.SIZE, values.words());
    if (role == Role.MIDDLE) {
      values = permuteAndMask(values, column.size(), Peer.PREVIOUS);
    }
    values = permuteAndMask(values, column.size(), Peer.NEXT);
    party.send(Peer.PREVIOUS, values.words(), countPackedWords(column.size()));
    pool.release(values.words());
  }

  private PackedValues permuteAndMask(PackedValues values, int width, Peer peer) {
    Shuffle shuffle = requireNonNull(shuffles.get(peer));
    PackedValues permuted = allocateValues(width);
    values.gatherValues(shuffle.order(), permuted);
    shuffle.masks().maskWords(permuted.words(), countPackedWords(width));
    pool.release(values.words());
    return permuted;
  }

  private long[] receiveFirstColumn() {
    long[] values = pool.allocate(laneCount);
    receiveValues(columns.getFirst(), null, values);
    return values;
  }

  /**
   * Writes this party's share of the twice permuted column.
   *
   * @param lanes ascending, or null for all
   */
  private void receiveValues(List<BitRow> column, int @Nullable [] lanes, long[] values) {
    PackedValues received = allocateValues(column.size());
    party.receive(Peer.NEXT, received.words(), countPackedWords(column.size()));
    int count = lanes == null ? laneCount : lanes.length;
    if (role == Role.FIRST) {
      Arrays.fill(values, 0, count, 0);
    } else {
      Shuffle shuffle = requireNonNull(shuffles.get(Peer.PREVIOUS));
      received.gatherValues(shuffle.order(), values);
      shuffle.masks().fill(received.words(), 0, countPackedWords(column.size()));
    }
    for (int index = 0; index < count; index++) {
      values[index] ^= received.getValue(lanes == null ? index : lanes[index]);
    }
    pool.release(received.words());
  }

  private long[] sendKeptBits(long[] firstColumn) {
    long[] bits = new long[laneCount / Long.SIZE];
    for (int word = 0; word < bits.length; word++) {
      long packed = 0;
      for (int bit = 0; bit < Long.SIZE; bit++) {
        packed |= (firstColumn[word * Long.SIZE + bit] & 1) << bit;
      }
      bits[word] = packed;
    }
    party.send(getOtherOpener(), bits, bits.length);
    return bits;
  }

  private void openKeptLanes(long[] ownBits, long[] firstColumn) {
    long[] bits = new long[ownBits.length];
    party.receive(getOtherOpener(), bits, bits.length);
    Arrays.setAll(bits, word -> bits[word] ^ ownBits[word]);
    keptLanes = BitSet.valueOf(bits).stream().toArray();
    if (keptLanes.length != input.capacity()) {
      throw new CorruptShareException("the number of shuffled members differs from the capacity");
    }
    long[] values = pool.allocate(outputWordCount * Long.SIZE);
    for (int index = 0; index < keptLanes.length; index++) {
      values[index] = firstColumn[keptLanes[index]];
    }
    pool.release(firstColumn);
    shuffles.computeIfPresent(Peer.PREVIOUS, (_, shuffle) -> shuffle.selectLanes(keptLanes));
    storeKeptValues(0, values);
  }

  private void storeKeptValues(int columnIndex, long[] values) {
    Arrays.fill(values, keptLanes.length, outputWordCount * Long.SIZE, 0);
    BitRow.writeValues(values, Lists.partition(keptRows, Long.SIZE).get(columnIndex));
    pool.release(values);
  }

  private PlaneTable createTable(Iterator<SharedPlane> planes) {
    return PlaneTable.fromPlanes(
        outputWordCount,
        input.table().listRowCounts(),
        keptShares.stream().map(_ -> planes.next()).toList());
  }

  private Peer getOtherOpener() {
    return role == Role.FIRST ? Peer.PREVIOUS : Peer.NEXT;
  }

  private PackedValues allocateValues(int width) {
    return new PackedValues(pool.allocate(countPackedWords(width) + 1), width);
  }

  private int countPackedWords(int width) {
    return laneCount / Long.SIZE * width;
  }
}
