package org.ruvale.storage;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.google.common.hash.HashCode;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * The last 64 bytes of every file, big-endian: magic (4), format name (16, zero-padded), format
 * version (4), payload size (8), and the SHA-256 digest of all preceding bytes of the file (32).
 */
final class Trailer {
  static final int SIZE = 64;
  private static final int DIGEST_BYTES = 32;
  private static final int NAME_BYTES = 16;
  private static final int MAGIC = 0x52555631; // "RUV1"
  private static final int HASH_BUFFER_BYTES = 1 << 16;

  private Trailer() {}

  /** Returns the trailer without its digest. */
  static byte[] encodeFields(FileFormat format, long payloadSize) {
    return ByteBuffer.allocate(SIZE - DIGEST_BYTES)
        .putInt(MAGIC)
        .put(Arrays.copyOf(format.name().getBytes(US_ASCII), NAME_BYTES))
        .putInt(format.version())
        .putLong(payloadSize)
        .array();
  }

  /** Checks the complete contents of a file against their trailer. */
  static StoredFile verifyContents(String name, MemorySegment contents)
      throws CorruptFileException {
    long payloadSize = contents.byteSize() - SIZE;
    if (payloadSize < 0) {
      throw new CorruptFileException(name, "it is shorter than its trailer");
    }
    ByteBuffer trailer =
        ByteBuffer.wrap(contents.asSlice(payloadSize).toArray(ValueLayout.JAVA_BYTE));
    int magic = trailer.getInt();
    byte[] formatName = new byte[NAME_BYTES];
    trailer.get(formatName);
    int version = trailer.getInt();
    if (magic != MAGIC || trailer.getLong() != payloadSize) {
      throw new CorruptFileException(name, "its trailer is missing or has the wrong size");
    }
    byte[] expectedDigest = new byte[DIGEST_BYTES];
    trailer.get(expectedDigest);
    HashCode digest = computeDigest(contents.asSlice(0, contents.byteSize() - DIGEST_BYTES));
    if (!Arrays.equals(digest.asBytes(), expectedDigest)) {
      throw new CorruptFileException(name, "its checksum does not match");
    }
    FileFormat format = new FileFormat(new String(formatName, US_ASCII).trim(), version);
    return new StoredFile(name, format, payloadSize, digest);
  }

  private static HashCode computeDigest(MemorySegment bytes) {
    Hasher hasher = Hashing.sha256().newHasher();
    byte[] buffer = new byte[Math.clamp(bytes.byteSize(), 1, HASH_BUFFER_BYTES)];
    for (long offset = 0; offset < bytes.byteSize(); offset += buffer.length) {
      int length = (int) Math.min(buffer.length, bytes.byteSize() - offset);
      MemorySegment.copy(bytes, ValueLayout.JAVA_BYTE, offset, buffer, 0, length);
      hasher.putBytes(buffer, 0, length);
    }
    return hasher.hash();
  }
}
