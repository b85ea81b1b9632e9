package org.ruvale.mpc.compact;

import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import org.ruvale.mpc.circuit.PlaneKernels;
import org.ruvale.mpc.circuit.PlanePool;
import org.ruvale.mpc.compact.ColumnShuffle.Values;
import org.ruvale.mpc.noise.Padding;
import org.ruvale.mpc.party.CorruptShareException;
import org.ruvale.mpc.party.Party;
import org.ruvale.mpc.party.Replicator;
import org.ruvale.mpc.party.Replicator.PairShare;
import org.ruvale.mpc.party.RowDigests;
import org.ruvale.mpc.party.SharedPlane;
import org.ruvale.mpc.party.Syndrome;

/**
 * Compacts a table exactly, in four rounds, or five from additive shares: adds a secret number of
 * dummy members, permutes the lanes twice, verifies that, opens the lanes' marks, and keeps the
 * marked ones.
 *
 * <p>The <i>first</i> party and the <i>middle</i> party know the first permutation, and the middle
 * and the <i>last</i> party the second. Only the first and the last party see the marks. Each lacks
 * one permutation, so it sees a uniformly random set of {@code capacity} lanes.
 */
public final class ShuffleCompaction {
  /**
   * A table and its dummies.
   *
   * @param capacity the number of members plus {@code padding}
   * @param middleParty sends and permutes the most; rotate it
   */
  public record Input(SharedTable table, Padding padding, int capacity, int middleParty) {}

  private final Party party;
  private final Input input;
  private final PlanePool pool;
  private final ShuffleRole role;
  private final int outputWordCount;
  private final ShuffleSource source;
  private final ColumnShuffle shuffle;

  /** The checks after the opening. The roles make them in different rounds. */
  private final Syndrome laterChecks = new Syndrome();

  /** The rows of {@link #source}, of which up to 64 travel together. */
  private final List<List<BitRow>> columns = new ArrayList<>();

  /** The terms of this party's share of the current column: a message, and the last's masks. */
  private final List<Values> terms = new ArrayList<>();

  /** For each of those terms, the indexes of the kept values. */
  private final List<int[]> keptIndexes = new ArrayList<>();

  /** The 2-of-2 shares of the kept lanes: the members, and then each field. */
  private final List<PairShare> keptShares = new ArrayList<>();

  /** Where each of the rows goes in those shares; empty for the middle party. */
  private final List<BitRow> keptRows = new ArrayList<>();

  /** By column: this party's share of the digest of its kept lanes. */
  private long[] keptDigests = new long[0];

  private long[] marks = new long[0];

  private ShuffleCompaction(Party party, Input input, PlanePool pool) {
    this.party = party;
    this.input = input;
    this.pool = pool;
    role = ShuffleRole.findRole(party, input.middleParty());
    outputWordCount = countOutputWords(input.capacity());
    source = new ShuffleSource(party, role, input.table(), input.padding());
    shuffle = new ColumnShuffle(party, role, source.countWords(), pool);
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
   * Compacts the tables in common rounds. The marks are opened after a {@link Party#verify} that
   * covers them and all earlier checks. A lane of a result that is no member is all zeros.
   */
  public static List<PlaneTable> compactTables(Party party, List<Input> inputs, PlanePool pool) {
    if (inputs.isEmpty()) {
      return List.of();
    }
    List<ShuffleCompaction> runs =
        inputs.stream().map(input -> new ShuffleCompaction(party, input, pool)).toList();
    List<ShuffleCompaction> openers =
        runs.stream().filter(run -> run.role != ShuffleRole.MIDDLE).toList();
    party.flush();
    runs.forEach(ShuffleCompaction::prepareRows);
    runs.forEach(ShuffleCompaction::sendFirstColumn);
    party.verifyWhile(() -> openers.forEach(run -> run.receiveMessage(0)));
    openers.forEach(ShuffleCompaction::sendMarks);
    runs.forEach(ShuffleCompaction::sendLaterColumns);
    party.flush();
    openers.forEach(ShuffleCompaction::openMarks);
    openers.forEach(ShuffleCompaction::keepLanes);
    Iterator<SharedPlane> planes =
        Replicator.replicate(party, runs.stream().flatMap(x -> x.keptShares.stream()).toList())
            .iterator();
    return runs.stream().map(run -> run.createTable(planes)).toList();
  }

  private void prepareRows() {
    columns.addAll(Lists.partition(source.receiveRows(), Long.SIZE));
    keptDigests = new long[columns.size()];
    allocateKeptRows(1);
    input.table().listRowCounts().forEach(rowCount -> keptShares.add(allocateKeptRows(rowCount)));
  }

  private PairShare allocateKeptRows(int rowCount) {
    int length = rowCount * outputWordCount;
    if (role == ShuffleRole.MIDDLE) {
      return new PairShare(input.middleParty(), length, null);
    }
    long[] share = new long[length];
    keptRows.addAll(BitRow.listRows(share, null, rowCount, outputWordCount));
    return new PairShare(input.middleParty(), length, share);
  }

  private void sendFirstColumn() {
    sendColumn(0, party.getSyndrome());
    addMasks(0, party.getSyndrome());
    party.getSyndrome().addLocalError(shuffle.computeOrderError());
  }

  private void sendLaterColumns() {
    for (int column = 1; column < columns.size(); column++) {
      sendColumn(column, laterChecks);
    }
    source.releasePlanes(pool);
  }

  /** The masks of the two senders cancel, so their digests add up to that of the source. */
  private void sendColumn(int column, Syndrome syndrome) {
    long digest = role == ShuffleRole.LAST ? 0 : shuffle.sendColumn(columns.get(column), syndrome);
    syndrome.addZeroShare(digest ^ source.digestColumn(Long.SIZE * column));
  }

  private void addMasks(int column, Syndrome syndrome) {
    if (role == ShuffleRole.LAST) {
      terms.add(shuffle.drawLastMasks(columns.get(column).size(), syndrome));
    }
  }

  private void receiveMessage(int column) {
    terms.add(shuffle.receiveColumn(columns.get(column).size()));
  }

  /** Only the last party has a second term, which is the message that it must permute. */
  private void sendMarks() {
    marks = shuffle.readMarks(terms.getFirst(), false);
    if (role == ShuffleRole.LAST) {
      PlaneKernels.addRun(marks, 0, shuffle.readMarks(terms.getLast(), true), 0, marks.length);
    }
    party.send(role.getOtherOpener(party), marks, marks.length);
  }

  private void openMarks() {
    party.receiveAndAdd(role.getOtherOpener(party), marks, marks.length);
    if (Arrays.stream(marks).map(Long::bitCount).sum() != input.capacity()) {
      throw new CorruptShareException("the number of shuffled members differs from the capacity");
    }
    int[] lanes = new int[input.capacity()];
    for (int word = 0, count = 0; word < marks.length; word++) {
      for (long bits = marks[word]; bits != 0; bits &= bits - 1) {
        lanes[count++] = Long.numberOfTrailingZeros(bits) * marks.length + word;
      }
    }
    keptIndexes.add(lanes);
    if (role == ShuffleRole.LAST) {
      keptIndexes.add(shuffle.findSourceLanes(lanes));
    }
  }

  private void keepLanes() {
    int[] lanes = keptIndexes.getFirst();
    int lanesHash = Arrays.hashCode(lanes);
    keepValues(0);
    for (int column = 1; column < columns.size(); column++) {
      addMasks(column, laterChecks);
      receiveMessage(column);
      keepValues(column);
    }
    laterChecks.addCommonDigest(role.getOtherOpener(party), lanesHash);
    laterChecks.addLocalError(lanesHash ^ Arrays.hashCode(lanes));
    if (role == ShuffleRole.LAST) {
      laterChecks.addLocalError(
          Arrays.compare(keptIndexes.getLast(), shuffle.findSourceLanes(lanes)));
    }
  }

  private void keepValues(int column) {
    LaneMatrix kept = LaneMatrix.allocate(pool, outputWordCount);
    kept.clearRows(0);
    for (int term = 0; term < terms.size(); term++) {
      long[] values = terms.get(term).matrix().words();
      LaneMatrix.addValues(values, keptIndexes.get(term), kept.words());
      keptDigests[column] ^=
          LaneMatrix.digestValues(values, keptIndexes.get(term), outputWordCount);
      laterChecks.addLocalError(terms.get(term).computeError());
      pool.release(values);
    }
    terms.clear();
    kept.transpose();
    for (int row = 0; row < columns.get(column).size(); row++) {
      keptRows.get(Long.SIZE * column + row).writeWords(kept.words(), row * outputWordCount);
    }
    pool.release(kept.words());
  }

  private PlaneTable createTable(Iterator<SharedPlane> replicated) {
    List<Integer> rowCounts = input.table().listRowCounts();
    List<SharedPlane> planes = keptShares.stream().map(_ -> replicated.next()).toList();
    long[] rowDigests = new long[columns.stream().mapToInt(List::size).sum()];
    // Every kept lane must have had its mark, which is not replicated.
    rowDigests[0] = role == ShuffleRole.MIDDLE ? digestKeptMarks() : 0;
    for (int index = 0, row = 1; index < planes.size(); row += rowCounts.get(index++)) {
      long[] digests =
          RowDigests.digestRows(planes.get(index).own(), rowCounts.get(index), outputWordCount);
      System.arraycopy(digests, 0, rowDigests, row, digests.length);
      laterChecks.addPlane(planes.get(index));
    }
    for (int column = 0; column < columns.size(); column++) {
      laterChecks.addZeroShare(
          keptDigests[column] ^ LaneMatrix.combineDigests(rowDigests, Long.SIZE * column));
    }
    laterChecks.addLocalError(shuffle.computeOrderError());
    party.getSyndrome().addSyndrome(laterChecks);
    return PlaneTable.fromPlanes(outputWordCount, rowCounts, planes);
  }

  private long digestKeptMarks() {
    return LaneMatrix.digestValues(new long[] {1}, new int[input.capacity()], outputWordCount);
  }
}
