package org.ruvale.mpc.compact;

import static java.util.Objects.requireNonNull;
import static org.ruvale.mpc.compact.PackedValues.TILE_LANES;
import static org.ruvale.mpc.compact.PackedValues.TILE_WORDS;

import com.google.common.collect.Lists;
import com.google.common.primitives.Longs;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.EnumMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.ruvale.mpc.circuit.PlanePool;
import org.ruvale.mpc.noise.Padding;
import org.ruvale.mpc.party.BitMatrix;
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
 */
public final class ShuffleCompaction {
  /**
   * A table and its dummies.
   *
   * @param capacity the number of members plus {@code padding}
   * @param middleParty sends and permutes the most; rotate it
   */
  public record Input(PlaneTable table, Padding padding, int capacity, int middleParty) {}

  private enum Role {
    MIDDLE,
    LAST,
    FIRST
  }

  /** One bit of each lane: {@code wordCount} words from {@code offset}, and zeros after them. */
  private record BitRow(SharedPlane plane, int offset, int wordCount) {}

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
  private final PlanePool pool;
  private final Role role;
  private final int laneCount;
  private final int outputWordCount;

  /** Up to 64 bit rows travel together. The first one of the first column is opened. */
  private final List<List<BitRow>> columns;

  /** The permutation and the masks that this party has in common with each peer, if it has. */
  private final Map<Peer, Shuffle> shuffles = new EnumMap<>(Peer.class);

  /** The 2-of-2 shares of the kept lanes, for each bit row. */
  private final List<long[]> keptRows = new ArrayList<>();

  private int[] keptLanes = new int[0];

  private ShuffleCompaction(Party party, Input input, PlanePool pool) {
    this.party = party;
    this.input = input;
    this.pool = pool;
    role = Role.values()[Math.floorMod(party.getIndex() - input.middleParty(), Party.COUNT)];
    PlaneTable table = input.table();
    int wordCount = table.wordCount();
    SharedPlane dummies = input.padding().createDummyBits();
    SharedPlane kept = SharedPlane.allocate(wordCount + dummies.own().length);
    table.members().copyTo(0, kept, 0, wordCount);
    dummies.copyTo(0, kept, wordCount, dummies.own().length);
    laneCount = Math.ceilDiv(kept.own().length, TILE_WORDS) * TILE_LANES;
    outputWordCount = countOutputWords(input.capacity());

    List<BitRow> rows = new ArrayList<>();
    rows.add(new BitRow(kept, 0, kept.own().length));
    rows.add(new BitRow(table.members(), 0, wordCount));
    for (PlaneTable.Field field : table.fields()) {
      for (int row = 0; row < field.rowCount(); row++) {
        rows.add(new BitRow(field.plane(), row * wordCount, wordCount));
      }
    }
    columns = Lists.partition(rows, Long.SIZE);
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
      long laneCount, long bitsPerLane, int paddingWidth, long capacity) {
    long paddedLaneCount = laneCount + (1L << paddingWidth) + TILE_LANES / 2;
    return (paddedLaneCount * (bitsPerLane + 3) + capacity * (bitsPerLane + 1)) * 2 / 3;
  }

  /** Compacts the tables in common rounds. A lane of a result that is no member is all zeros. */
  public static List<PlaneTable> compactTables(Party party, List<Input> inputs) {
    try (PlanePool pool = PlanePool.acquire()) {
      List<ShuffleCompaction> runs =
          inputs.stream().map(input -> new ShuffleCompaction(party, input, pool)).toList();
      runs.forEach(run -> run.sendColumn(run.columns.getFirst()));
      party.flush();
      List<ShuffleCompaction> openers = runs.stream().filter(x -> x.role != Role.MIDDLE).toList();
      List<long[]> firstColumns = openers.stream().map(x -> x.receiveFirstColumn()).toList();
      List<long[]> keptBits = new ArrayList<>();
      openers.forEach(run -> keptBits.add(run.sendKeptBits(firstColumns.get(keptBits.size()))));
      runs.forEach(run -> run.listLaterColumns().forEach(run::sendColumn));
      party.flush();
      receiveKeptLanes(openers, firstColumns, keptBits);
      Iterator<SharedPlane> planes =
          Replicator.replicate(party, runs.stream().flatMap(x -> x.listKeptShares()).toList())
              .iterator();
      return runs.stream().map(run -> run.createTable(planes)).toList();
    }
  }

  private static void receiveKeptLanes(
      List<ShuffleCompaction> openers, List<long[]> firstColumns, List<long[]> keptBits) {
    for (int index = 0; index < openers.size(); index++) {
      openers.get(index).openKeptLanes(keptBits.get(index), firstColumns.get(index));
    }
    for (ShuffleCompaction run : openers) {
      for (List<BitRow> column : run.listLaterColumns()) {
        long[] values = new long[run.outputWordCount * Long.SIZE];
        run.receiveValues(column, run.keptLanes, values);
        run.addKeptRows(column, values);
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
    PackedValues values = transposeRows(column);
    if (role == Role.MIDDLE) {
      values = permuteAndMask(values, column.size(), Peer.PREVIOUS);
    }
    values = permuteAndMask(values, column.size(), Peer.NEXT);
    party.send(Peer.PREVIOUS, values.words(), countPackedWords(column.size()));
    pool.release(values.words());
  }

  /** The first party's two shares and the middle party's own one are a 2-of-2 sharing. */
  private PackedValues transposeRows(List<BitRow> column) {
    long[] words = pool.allocate(laneCount + 1);
    long previousMask = role == Role.FIRST ? -1 : 0;
    for (int tile = 0; tile < laneCount; tile += TILE_LANES) {
      Arrays.fill(words, tile, tile + TILE_LANES, 0);
      int firstWord = tile / Long.SIZE;
      for (int bit = 0; bit < column.size(); bit++) {
        BitRow row = column.get(bit);
        long[] own = row.plane().own();
        long[] previous = row.plane().previous();
        int source = row.offset() + firstWord;
        int target = tile + bit * TILE_WORDS;
        int length = Math.min(TILE_WORDS, row.wordCount() - firstWord);
        for (int word = 0; word < length; word++) {
          words[target + word] = own[source + word] ^ (previous[source + word] & previousMask);
        }
      }
      PackedValues.transposeTile(words, tile);
    }
    return new PackedValues(words, Long.SIZE);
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
    long[] values = new long[outputWordCount * Long.SIZE];
    for (int index = 0; index < keptLanes.length; index++) {
      values[index] = firstColumn[keptLanes[index]];
    }
    pool.release(firstColumn);
    shuffles.computeIfPresent(Peer.PREVIOUS, (_, shuffle) -> shuffle.selectLanes(keptLanes));
    addKeptRows(columns.getFirst(), values);
  }

  private void addKeptRows(List<BitRow> column, long[] values) {
    keptRows.addAll(Arrays.asList(BitMatrix.convertToPlanes(values)).subList(0, column.size()));
  }

  /** Returns the members, and then each field. Row 0, which was opened, is left out. */
  private Stream<PairShare> listKeptShares() {
    List<Integer> rowCounts = new ArrayList<>(List.of(1));
    input.table().fields().forEach(field -> rowCounts.add(field.rowCount()));
    Stream.Builder<PairShare> shares = Stream.builder();
    int firstRow = 1;
    for (int rowCount : rowCounts) {
      long[] share =
          role == Role.MIDDLE
              ? null
              : Longs.concat(
                  keptRows.subList(firstRow, firstRow + rowCount).toArray(long[][]::new));
      shares.add(new PairShare(input.middleParty(), rowCount * outputWordCount, share));
      firstRow += rowCount;
    }
    return shares.build();
  }

  private PlaneTable createTable(Iterator<SharedPlane> planes) {
    SharedPlane members = planes.next();
    List<PlaneTable.Field> fields = new ArrayList<>();
    for (PlaneTable.Field field : input.table().fields()) {
      fields.add(new PlaneTable.Field(planes.next(), field.rowCount()));
    }
    return new PlaneTable(outputWordCount, members, fields);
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
