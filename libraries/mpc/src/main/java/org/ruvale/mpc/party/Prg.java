package org.ruvale.mpc.party;

import java.lang.foreign.MemorySegment;
import java.security.GeneralSecurityException;
import javax.crypto.Cipher;
import javax.crypto.spec.IvParameterSpec;
import javax.crypto.spec.SecretKeySpec;

/**
 * A pseudorandom byte stream: AES-CTR with a zero initial counter. The stream does not depend on
 * how it is split into calls. Words are in the platform's (little-endian) byte order.
 */
public final class Prg {
  /** The JIT uses the AES intrinsic early only if calls are short: 20 GB/s against 0.3 GB/s. */
  static final int BUFFER_BYTES = 16 * 1024;

  private static final int FORK_SEED_BYTES = 16;
  private static final byte[] ZEROS = new byte[BUFFER_BYTES];

  private final Cipher cipher;
  private byte[] buffer = new byte[0];

  /** Starts the stream of a 16-byte or 32-byte {@code seed}. A seed must mask one value only. */
  public Prg(byte[] seed) {
    try {
      cipher = Cipher.getInstance("AES/CTR/NoPadding");
      cipher.init(
          Cipher.ENCRYPT_MODE, new SecretKeySpec(seed, "AES"), new IvParameterSpec(new byte[16]));
    } catch (GeneralSecurityException exception) {
      throw new IllegalArgumentException("seed is not an AES key", exception);
    }
  }

  /** Writes the next {@code length} bytes of the stream. */
  public void fill(byte[] target, int offset, int length) {
    for (int done = 0; done < length; done += BUFFER_BYTES) {
      mask(ZEROS, 0, target, offset + done, Math.min(BUFFER_BYTES, length - done));
    }
  }

  /** Writes the next {@code length} words of the stream. */
  public void fill(long[] target, int offset, int length) {
    fill(MemorySegment.ofArray(target).asSlice(8L * offset, 8L * length));
  }

  /** Fills {@code target} with the next bytes of the stream. */
  public void fill(MemorySegment target) {
    long size = target.byteSize();
    for (long done = 0; done < size; done += BUFFER_BYTES) {
      int length = (int) Math.min(BUFFER_BYTES, size - done);
      MemorySegment.copy(MemorySegment.ofArray(fillBuffer(length)), 0, target, done, length);
    }
  }

  private byte[] fillBuffer(int length) {
    if (buffer.length < length) {
      buffer = new byte[Math.min(2 * length, BUFFER_BYTES)];
    }
    mask(ZEROS, 0, buffer, 0, length);
    return buffer;
  }

  /** Returns an independent stream, whose seed is the next bytes of this one. */
  public Prg fork() {
    byte[] seed = new byte[FORK_SEED_BYTES];
    fill(seed, 0, seed.length);
    return new Prg(seed);
  }

  /** XORs the next {@code length} words of the stream into {@code words}. */
  public void maskWords(long[] words, int length) {
    for (int done = 0; done < length; done += BUFFER_BYTES / Long.BYTES) {
      int count = Math.min(BUFFER_BYTES / Long.BYTES, length - done);
      Words.addBytes(fillBuffer(count * Long.BYTES), 0, words, words, done, count);
    }
  }

  /** Returns a uniform permutation of 0 to {@code size - 1}, by Fisher and Yates's shuffle. */
  public int[] drawPermutation(int size) {
    int[] order = new int[size];
    int[] draws = new int[Math.min(size, BUFFER_BYTES / Integer.BYTES)];
    for (int index = 0; index < size; ) {
      fill(MemorySegment.ofArray(draws));
      for (int draw = 0; draw < draws.length && index < size; draw++) {
        // Lemire's rejection test makes the product's high half exactly uniform up to index.
        long bound = index + 1L;
        long product = Integer.toUnsignedLong(draws[draw]) * bound;
        long lowHalf = product & 0xffff_ffffL;
        if (lowHalf >= bound || lowHalf >= (1L << Integer.SIZE) % bound) {
          int other = (int) (product >>> Integer.SIZE);
          order[index] = order[other];
          order[other] = index++;
        }
      }
    }
    return order;
  }

  /** Writes {@code source} XOR the stream. It is fastest if the two arrays are different. */
  public void mask(byte[] source, int sourceOffset, byte[] target, int targetOffset, int length) {
    try {
      for (int done = 0; done < length; done += BUFFER_BYTES) {
        int stepLength = Math.min(BUFFER_BYTES, length - done);
        cipher.update(source, sourceOffset + done, stepLength, target, targetOffset + done);
      }
    } catch (GeneralSecurityException exception) {
      throw new IllegalArgumentException("target is shorter than length " + length, exception);
    }
  }
}
