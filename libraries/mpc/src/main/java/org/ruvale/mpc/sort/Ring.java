package org.ruvale.mpc.sort;

import java.lang.foreign.MemorySegment;
import jdk.incubator.vector.ShortVector;
import jdk.incubator.vector.VectorOperators;
import jdk.incubator.vector.VectorSpecies;

/** The additive group of the elements of an array of type {@code T}. */
interface Ring<T> {
  Ring<long[]> VALUES = new Values();
  Ring<short[]> POSITIONS = new Positions();

  VectorSpecies<Short> SPECIES = ShortVector.SPECIES_PREFERRED;

  int POSITION_WIDTH = 14;
  int POSITION_MASK = (1 << POSITION_WIDTH) - 1;

  /** Returns zeros of the length of {@code array}. */
  T createZeros(T array);

  MemorySegment viewBytes(T array);

  /** Adds {@code sign}, which is 1 or -1, times {@code source} to {@code target}. */
  void addInto(T target, T source, int sign);

  /** Returns {@code source[order[i]]} for each i, and so for each further column of source. */
  T gatherElements(T source, int[] order);

  /** Returns the array from which {@link #gatherElements} gives {@code source}. */
  T scatterElements(T source, int[] order);

  /** Integers modulo 2^64. */
  final class Values implements Ring<long[]> {
    @Override
    public long[] createZeros(long[] array) {
      return new long[array.length];
    }

    @Override
    public MemorySegment viewBytes(long[] array) {
      return MemorySegment.ofArray(array);
    }

    @Override
    public void addInto(long[] target, long[] source, int sign) {
      for (int index = 0; index < target.length; index++) {
        target[index] += sign * source[index];
      }
    }

    @Override
    public long[] gatherElements(long[] source, int[] order) {
      long[] target = new long[source.length];
      for (int offset = 0; offset < source.length; offset += order.length) {
        for (int index = 0; index < order.length; index++) {
          target[offset + index] = source[offset + order[index]];
        }
      }
      return target;
    }

    @Override
    public long[] scatterElements(long[] source, int[] order) {
      long[] target = new long[source.length];
      for (int offset = 0; offset < source.length; offset += order.length) {
        for (int index = 0; index < order.length; index++) {
          target[offset + order[index]] = source[offset + index];
        }
      }
      return target;
    }
  }

  /** One column of positions modulo 2^14, each below a two-bit digit that is added by XOR. */
  final class Positions implements Ring<short[]> {
    @Override
    public short[] createZeros(short[] array) {
      return new short[array.length];
    }

    @Override
    public MemorySegment viewBytes(short[] array) {
      return MemorySegment.ofArray(array);
    }

    @Override
    public void addInto(short[] target, short[] source, int sign) {
      int index = 0;
      for (; index < SPECIES.loopBound(target.length); index += SPECIES.length()) {
        ShortVector left = ShortVector.fromArray(SPECIES, target, index);
        ShortVector right = ShortVector.fromArray(SPECIES, source, index);
        left.lanewise(VectorOperators.XOR, right)
            .bitwiseBlend(right.mul((short) sign).add(left), (short) POSITION_MASK)
            .intoArray(target, index);
      }
      for (; index < target.length; index++) {
        int position = (target[index] + sign * source[index]) & POSITION_MASK;
        target[index] = (short) (position | ((target[index] ^ source[index]) & ~POSITION_MASK));
      }
    }

    @Override
    public short[] gatherElements(short[] source, int[] order) {
      short[] target = new short[order.length];
      for (int index = 0; index < order.length; index++) {
        target[index] = source[order[index]];
      }
      return target;
    }

    @Override
    public short[] scatterElements(short[] source, int[] order) {
      short[] target = new short[order.length];
      for (int index = 0; index < order.length; index++) {
        target[order[index]] = source[index];
      }
      return target;
    }
  }
}
