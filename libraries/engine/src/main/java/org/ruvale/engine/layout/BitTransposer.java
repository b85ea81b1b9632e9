package org.ruvale.engine.layout;

import jdk.incubator.vector.ByteVector;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.VectorMask;
import jdk.incubator.vector.VectorOperators;
import jdk.incubator.vector.VectorSpecies;

/** Converts between up to eight bit planes and one byte for each row. */
final class BitTransposer {
  private static final VectorSpecies<Byte> SPECIES =
      ByteVector.SPECIES_PREFERRED.length() <= Long.SIZE
          ? ByteVector.SPECIES_PREFERRED
          : ByteVector.SPECIES_512;
  private static final int LANE_COUNT = SPECIES.length();

  private BitTransposer() {}

  /** Sets bit {@code bit} of {@code bytes[r]} for each row r that is set in {@code plane}. */
  static void insertPlane(PlaneView plane, int bit, byte[] bytes) {
    long[] words = plane.words();
    int offset = plane.offset();
    ByteVector value = ByteVector.broadcast(SPECIES, (byte) (1 << bit));
    for (int word = 0; word < plane.wordCount(); word++) {
      for (int lane = 0; lane < Long.SIZE; lane += LANE_COUNT) {
        int row = word * Long.SIZE + lane;
        VectorMask<Byte> mask = VectorMask.fromLong(SPECIES, words[offset + word] >>> lane);
        ByteVector.fromArray(SPECIES, bytes, row)
            .lanewise(VectorOperators.OR, value, mask)
            .intoArray(bytes, row);
      }
    }
  }

  /** Returns the sum of the first {@code length} unsigned bytes, a multiple of 64 up to 2^23. */
  static int sumBytes(byte[] bytes, int length) {
    IntVector sums = ByteVector.zero(SPECIES).reinterpretAsInts();
    for (int row = 0; row < length; row += LANE_COUNT) {
      IntVector rows = ByteVector.fromArray(SPECIES, bytes, row).reinterpretAsInts();
      IntVector pairs =
          rows.and(0x00ff_00ff).add(rows.lanewise(VectorOperators.LSHR, 8).and(0x00ff_00ff));
      sums = sums.add(pairs.and(0xffff)).add(pairs.lanewise(VectorOperators.LSHR, 16));
    }
    return sums.reduceLanes(VectorOperators.ADD);
  }

  /** Writes bit {@code bit} of the first {@code length} bytes, a multiple of 64, to a plane. */
  static void extractPlane(byte[] bytes, int length, int bit, long[] plane, int firstWord) {
    ByteVector value = ByteVector.broadcast(SPECIES, (byte) (1 << bit));
    for (int word = 0; word < length / Long.SIZE; word++) {
      long bits = 0;
      for (int lane = 0; lane < Long.SIZE; lane += LANE_COUNT) {
        ByteVector rows = ByteVector.fromArray(SPECIES, bytes, word * Long.SIZE + lane);
        bits |= rows.and(value).eq(value).toLong() << lane;
      }
      plane[firstWord + word] = bits;
    }
  }
}
