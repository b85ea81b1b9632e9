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
   * Writes {@code count} words of {@code target} from {@code offset}: those of {@code source}, XOR
   * those of {@code bytes} from word {@code firstWord}.
   */
  static void addBytes(
      byte[] bytes, int firstWord, long[] source, long[] target, int offset, int count) {
    int index = 0;
    for (int bound = SPECIES.loopBound(count); index < bound; index += SPECIES.length()) {
      ByteVector.fromArray(ByteVector.SPECIES_PREFERRED, bytes, (firstWord + index) * Long.BYTES)
          .reinterpretAsLongs()
          .lanewise(VectorOperators.XOR, LongVector.fromArray(SPECIES, source, offset + index))
          .intoArray(target, offset + index);
    }
    for (; index < count; index++) {
      target[offset + index] =
          source[offset + index] ^ (long) WORDS.get(bytes, (firstWord + index) * Long.BYTES);
    }
  }
}
