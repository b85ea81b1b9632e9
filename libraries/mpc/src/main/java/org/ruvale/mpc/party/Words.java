package org.ruvale.mpc.party;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import jdk.incubator.vector.ByteVector;
import jdk.incubator.vector.LongVector;
import jdk.incubator.vector.VectorOperators;
import jdk.incubator.vector.VectorSpecies;

/** Combines the bytes of ciphers and links with the words of planes, without a copy. */
final class Words {
  private static final VectorSpecies<Long> SPECIES = LongVector.SPECIES_PREFERRED;
  private static final VarHandle WORDS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  private Words() {}

  /**
   * XORs the first {@code count} words of {@code bytes} into {@code words}, from {@code offset}.
   */
  static void addBytes(byte[] bytes, long[] words, int offset, int count) {
    int index = 0;
    for (int bound = SPECIES.loopBound(count); index < bound; index += SPECIES.length()) {
      ByteVector.fromArray(ByteVector.SPECIES_PREFERRED, bytes, index * Long.BYTES)
          .reinterpretAsLongs()
          .lanewise(VectorOperators.XOR, LongVector.fromArray(SPECIES, words, offset + index))
          .intoArray(words, offset + index);
    }
    for (; index < count; index++) {
      words[offset + index] ^= (long) WORDS.get(bytes, index * Long.BYTES);
    }
  }
}
