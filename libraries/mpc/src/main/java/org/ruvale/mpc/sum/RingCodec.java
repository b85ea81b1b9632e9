package org.ruvale.mpc.sum;

import static jdk.incubator.vector.VectorOperators.LSHL;
import static jdk.incubator.vector.VectorOperators.LSHR;
import static org.ruvale.mpc.sum.Tile.SPECIES;
import static org.ruvale.mpc.sum.Tile.STRIPE_COUNT;

import java.lang.foreign.MemorySegment;
import java.util.Arrays;
import jdk.incubator.vector.IntVector;
import org.ruvale.mpc.party.Party;
import org.ruvale.mpc.party.Peer;
import org.ruvale.mpc.party.Prg;

/**
 * Sends, receives and draws rows of {@link Tile#STRIPE_COUNT} ring elements with no unused bit.
 * Each stripe packs its elements into its own sequence of integers, so the format is the same for
 * every vector width. One thread uses a codec.
 */
final class RingCodec {
  private final int[] rowWidths;
  private final int[] packed;
  private final MemorySegment packedBytes;

  /** Creates a codec whose row i is in the ring of {@code rowWidths[i]} bits, fewer than 32. */
  RingCodec(int[] rowWidths) {
    int packedRowCount = Math.ceilDiv(Arrays.stream(rowWidths).sum(), Integer.SIZE);
    this.rowWidths = rowWidths;
    this.packed = new int[(packedRowCount + 1) * STRIPE_COUNT];
    this.packedBytes =
        MemorySegment.ofArray(packed)
            .asSlice(0, (long) packedRowCount * STRIPE_COUNT * Integer.BYTES);
  }

  static RingCodec createForTile(int ringWidth) {
    int[] rowWidths = new int[Tile.STRIPE_SIZE];
    Arrays.fill(rowWidths, ringWidth);
    return new RingCodec(rowWidths);
  }

  void fillRandom(Prg prg, int[] elements) {
    prg.fill(packedBytes);
    unpack(elements);
  }

  void send(Party party, Peer peer, int[] elements) {
    pack(elements);
    party.send(peer, packedBytes);
  }

  void receive(Party party, Peer peer, int[] elements) {
    party.receive(peer, packedBytes);
    unpack(elements);
  }

  /** Drops the bits above each ring's width, which no mask covers. */
  private void pack(int[] elements) {
    for (int stripe = 0; stripe < STRIPE_COUNT; stripe += SPECIES.length()) {
      IntVector pending = IntVector.zero(SPECIES);
      int position = 0;
      for (int row = 0; row < rowWidths.length; row++) {
        int width = rowWidths[row];
        int shift = position % Integer.SIZE;
        IntVector element =
            IntVector.fromArray(SPECIES, elements, row * STRIPE_COUNT + stripe)
                .and((1 << width) - 1);
        pending = pending.or(element.lanewise(LSHL, shift));
        pending.intoArray(packed, position / Integer.SIZE * STRIPE_COUNT + stripe);
        int keepMask = (shift + width - Integer.SIZE) >> 31;
        pending = pending.and(keepMask).or(element.lanewise(LSHR, 1).lanewise(LSHR, 31 - shift));
        position += width;
      }
      pending.intoArray(packed, position / Integer.SIZE * STRIPE_COUNT + stripe);
    }
  }

  private void unpack(int[] elements) {
    for (int stripe = 0; stripe < STRIPE_COUNT; stripe += SPECIES.length()) {
      int position = 0;
      for (int row = 0; row < rowWidths.length; row++) {
        int index = (position >>> 5) * STRIPE_COUNT + stripe;
        int shift = position & 31;
        IntVector upperBits =
            IntVector.fromArray(SPECIES, packed, index + STRIPE_COUNT).lanewise(LSHL, 1);
        IntVector.fromArray(SPECIES, packed, index)
            .lanewise(LSHR, shift)
            .or(upperBits.lanewise(LSHL, 31 - shift))
            .intoArray(elements, row * STRIPE_COUNT + stripe);
        position += rowWidths[row];
      }
    }
  }
}
