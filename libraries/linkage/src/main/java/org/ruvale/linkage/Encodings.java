package org.ruvale.linkage;

import static org.ruvale.linkage.EncodingLayout.ENTRY_BYTES;
import static org.ruvale.linkage.EncodingLayout.ENTRY_WORDS;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.function.Predicate;

/**
 * Reads serialized encodings. Empty slots come last, so an encoding may be cut to {@link
 * #countEntries} entries for storage.
 */
public final class Encodings {
  private static final VarHandle WORDS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  private Encodings() {}

  public static int countEntries(byte[] encoding) {
    int entryCount = encoding.length / ENTRY_BYTES;
    while (entryCount > 0 && getToken(encoding, entryCount - 1) == 0) {
      entryCount--;
    }
    return entryCount;
  }

  public static long getToken(byte[] encoding, int slot) {
    return EncodingLayout.getToken((long) WORDS.get(encoding, slot * ENTRY_BYTES));
  }

  /** Returns whether the first entry is that of a patient number, as in every site's encodings. */
  public static boolean hasPatientEntry(byte[] encoding) {
    if (countEntries(encoding) == 0) {
      return false;
    }
    long[] words = new long[ENTRY_WORDS];
    copyEntry(encoding, 0, words, 0);
    return BlockKind.fromEntry(words, 0) == BlockKind.PATIENT_ID;
  }

  /**
   * Copies the two entries of each common block to {@code words}, until {@code isAccepted} holds
   * for them, and returns whether it did.
   */
  static boolean findCommonBlock(
      byte[] left, byte[] right, long[] words, Predicate<long[]> isAccepted) {
    int leftCount = countEntries(left);
    int rightCount = countEntries(right);
    for (int leftSlot = 0; leftSlot < leftCount; leftSlot++) {
      long token = getToken(left, leftSlot);
      for (int rightSlot = 0; rightSlot < rightCount; rightSlot++) {
        if (token == getToken(right, rightSlot)) {
          copyEntry(left, leftSlot, words, 0);
          copyEntry(right, rightSlot, words, ENTRY_WORDS);
          if (isAccepted.test(words)) {
            return true;
          }
        }
      }
    }
    return false;
  }

  /** Copies the entry in {@code slot} to {@code words[offset]}. */
  public static void copyEntry(byte[] encoding, int slot, long[] words, int offset) {
    for (int word = 0; word < ENTRY_WORDS; word++) {
      words[offset + word] = (long) WORDS.get(encoding, slot * ENTRY_BYTES + word * Long.BYTES);
    }
  }
}
