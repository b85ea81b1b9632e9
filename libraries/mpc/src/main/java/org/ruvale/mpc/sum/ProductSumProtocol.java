package org.ruvale.mpc.sum;

import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.ruvale.mpc.party.Party;
import org.ruvale.mpc.party.Peer;
import org.ruvale.mpc.party.Prg;

/**
 * One party's run of {@link ProductSums}. Tiles stream through three roles, so the number of rounds
 * does not grow with the number of lanes.
 *
 * <p>A shared bit is {@code a XOR c = c + (1 - 2c) a}. The <i>dealer</i> knows a; the
 * <i>combiner</i> (next after the dealer) and the <i>helper</i> know c. The dealer gives the helper
 * a random mask and the combiner {@code a + mask}, so that a {@link SplitColumn} x is the
 * combiner's part minus the helper's.
 *
 * <p>x then becomes the shares {@code x + r} at the combiner, {@code x - r} at the helper and r at
 * the dealer. Since {@code (x + r)(y + q) + (x - r)(y - q) - 2rq = 2xy}, a product takes one
 * multiplication at each party. r is s + t, where the dealer has s in common with the helper and t
 * with the combiner. The helper sends its part minus s, and the combiner answers {@code x + s - t}.
 */
final class ProductSumProtocol {
  private static final int SEED_BYTES = 16;

  /** The helper is at most two windows ahead, which fills a link of 1 Gbit/s and 16 ms. */
  private static final int WINDOW_BYTES = 1 << 20;

  /** A column that is not constant, with this party's share of its current tile. */
  private record Column(
      SplitColumn planes, int lowWidth, RingCodec codec, RingCodec highCodec, int[] share) {}

  private final ProductSums.Pair[] pairs;
  private final Party party;
  private final int dealer;
  private final int wordCount;
  private final int tileCount;
  private final int tilesPerWindow;
  private final List<Column> columns = new ArrayList<>();
  private final int[][] shares;
  private final long[] tileWords = new long[Tile.WORD_COUNT];
  private final int[] part = new int[Tile.SIZE];
  private final int[] operand = new int[Tile.SIZE];
  private final int[] stripeSums;
  private final StripeSumLifter lifter;

  ProductSumProtocol(
      ProductSums sums, Party party, int dealer, List<SplitColumn> planes, int wordCount) {
    this.pairs = sums.pairs;
    this.party = party;
    this.dealer = dealer;
    this.wordCount = wordCount;
    this.tileCount = Math.ceilDiv(wordCount, Tile.WORD_COUNT);
    this.tilesPerWindow =
        Math.ceilDiv(
            WINDOW_BYTES, Arrays.stream(sums.columnRingWidths).sum() * Tile.SIZE / Byte.SIZE);
    this.shares = new int[sums.columnWidths.length][Tile.SIZE];
    this.stripeSums = new int[pairs.length * Tile.STRIPE_COUNT];
    this.lifter = new StripeSumLifter(party, dealer, sums.pairRingWidths, tileCount);
    Map<Integer, RingCodec> codecs = new HashMap<>();
    for (int index = 0; index < shares.length; index++) {
      if (sums.columnWidths[index] == 0) {
        Arrays.fill(shares[index], party.getIndex() == dealer ? 0 : 1);
        continue;
      }
      int lowWidth = SplitColumn.getLowWidth(sums.columnWidths[index]);
      int ringWidth = sums.columnRingWidths[index];
      columns.add(
          new Column(
              planes.get(columns.size()),
              lowWidth,
              codecs.computeIfAbsent(ringWidth, RingCodec::createForTile),
              codecs.computeIfAbsent(ringWidth - lowWidth, RingCodec::createForTile),
              shares[index]));
    }
  }

  long[] run() {
    if (party.getIndex() == dealer) {
      runDealer();
    } else if (party.getIndex() == Peer.NEXT.getIndex(dealer)) {
      runCombiner();
    } else {
      runHelper();
    }
    party.flush();
    return lifter.finish();
  }

  private void runDealer() {
    Prg bitMasks = new Prg(drawSeed(Peer.PREVIOUS));
    Prg helperMasks = new Prg(drawSeed(Peer.PREVIOUS));
    for (int tile = 0; tile < tileCount; tile++) {
      for (Column column : columns) {
        column.highCodec().fillRandom(bitMasks, operand);
        Tile.addBits(operand, loadTile(column.planes().highPlane(), tile), 1);
        column.highCodec().send(party, Peer.NEXT, operand);
        column.codec().fillRandom(party.getPrg(Peer.NEXT), column.share());
        column.codec().fillRandom(helperMasks, operand);
        Tile.addMultiple(column.share(), operand, 1);
      }
      multiplyTile(tile);
    }
  }

  private void runCombiner() {
    for (int tile = 0; tile < tileCount; tile++) {
      for (Column column : columns) {
        Arrays.fill(part, 0);
        column.highCodec().receive(party, Peer.PREVIOUS, operand);
        addPart(column, tile, true);
        column.codec().receive(party, Peer.NEXT, operand);
        column.codec().fillRandom(party.getPrg(Peer.PREVIOUS), column.share());
        Tile.combineParts(part, operand, column.share());
        column.codec().send(party, Peer.NEXT, part);
      }
      multiplyTile(tile);
      if ((tile + 1) % tilesPerWindow == 0) {
        party.flush();
      }
    }
  }

  /** Draws each mask twice: to send a tile, and one window later to receive it. */
  private void runHelper() {
    Prg bitMasks = new Prg(drawSeed(Peer.NEXT));
    byte[] maskSeed = drawSeed(Peer.NEXT);
    Prg sentMasks = new Prg(maskSeed);
    Prg receivedMasks = new Prg(maskSeed);
    int sentTileCount = 0;
    for (int tile = 0; tile < tileCount; tile++) {
      if (tile % tilesPerWindow == 0) {
        for (; sentTileCount < Math.min(tileCount, tile + 2 * tilesPerWindow); sentTileCount++) {
          sendHelperParts(sentTileCount, bitMasks, sentMasks);
        }
        party.flush();
      }
      for (Column column : columns) {
        column.codec().fillRandom(receivedMasks, operand);
        column.codec().receive(party, Peer.PREVIOUS, column.share());
        Tile.addMultiple(column.share(), operand, -2);
      }
      multiplyTile(tile);
    }
  }

  private void sendHelperParts(int tile, Prg bitMasks, Prg masks) {
    for (Column column : columns) {
      Arrays.fill(part, 0);
      column.highCodec().fillRandom(bitMasks, operand);
      addPart(column, tile, false);
      column.codec().fillRandom(masks, operand);
      Tile.addMultiple(part, operand, -1);
      column.codec().send(party, Peer.PREVIOUS, part);
    }
  }

  /** Adds the combiner's or the helper's part of a column, given its share of a in operand. */
  private void addPart(Column column, int tile, boolean isCombiner) {
    long[] commonBits = loadTile(column.planes().highPlane(), tile);
    Tile.addSigned(part, operand, commonBits, column.lowWidth(), isCombiner);
    for (int bit = 0; bit < column.lowWidth(); bit++) {
      Tile.addBits(part, loadTile(column.planes().lowPlanes().get(bit), tile), 1 << bit);
    }
  }

  private void multiplyTile(int tile) {
    int factor = party.getIndex() == dealer ? -2 : 1;
    for (int index = 0; index < pairs.length; index++) {
      Tile.sumProducts(
          shares[pairs[index].left()],
          shares[pairs[index].right()],
          factor,
          stripeSums,
          index * Tile.STRIPE_COUNT);
    }
    lifter.addTile(tile, stripeSums);
  }

  /** Returns a tile's words, valid until the next call. Lanes past the end are 0. */
  private long[] loadTile(long[] plane, int tile) {
    int length = Math.min(Tile.WORD_COUNT, wordCount - tile * Tile.WORD_COUNT);
    System.arraycopy(plane, tile * Tile.WORD_COUNT, tileWords, 0, length);
    Arrays.fill(tileWords, length, Tile.WORD_COUNT, 0);
    return tileWords;
  }

  private byte[] drawSeed(Peer peer) {
    byte[] seed = new byte[SEED_BYTES];
    party.getPrg(peer).fill(MemorySegment.ofArray(seed));
    return seed;
  }
}
