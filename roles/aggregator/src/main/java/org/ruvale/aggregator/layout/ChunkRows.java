package org.ruvale.aggregator.layout;

import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;

/**
 * Some rows of one chunk, as the non-zero words of a bit mask. A <em>packed</em> plane has only the
 * bits of these rows, in order.
 */
public record ChunkRows(char[] wordIndexes, long[] masks, int rowCount) {
  static final int CHUNK_WORDS = SourceChunks.CHUNK_ROWS / Long.SIZE;
  private static final int ENTRY_BYTES = Character.BYTES + Long.BYTES;

  static ChunkRows compressMask(long[] mask) {
    int entryCount = 0;
    for (long word : mask) {
      entryCount += word == 0 ? 0 : 1;
    }
    char[] wordIndexes = new char[entryCount];
    long[] masks = new long[entryCount];
    for (int word = 0, entry = 0; entry < entryCount; word++) {
      if (mask[word] != 0) {
        wordIndexes[entry] = (char) word;
        masks[entry++] = mask[word];
      }
    }
    return new ChunkRows(wordIndexes, masks);
  }

  private ChunkRows(char[] wordIndexes, long[] masks) {
    this(wordIndexes, masks, Arrays.stream(masks).mapToInt(Long::bitCount).sum());
  }

  public static ChunkRows decodeRows(ByteString encoding) {
    ByteBuffer buffer = encoding.asReadOnlyByteBuffer();
    char[] wordIndexes = new char[encoding.size() / ENTRY_BYTES];
    long[] masks = new long[wordIndexes.length];
    for (int entry = 0; entry < masks.length; entry++) {
      wordIndexes[entry] = buffer.getChar();
      masks[entry] = buffer.getLong();
    }
    return new ChunkRows(wordIndexes, masks);
  }

  public ByteString encodeRows() {
    ByteBuffer buffer = ByteBuffer.allocate(countBytes());
    for (int entry = 0; entry < masks.length; entry++) {
      buffer.putChar(wordIndexes[entry]).putLong(masks[entry]);
    }
    return ByteString.copyFrom(buffer.array());
  }

  public int countBytes() {
    return masks.length * ENTRY_BYTES;
  }

  /** Returns the number of these rows that are set in {@code plane}, which is not packed. */
  int countSetRows(PlaneView plane) {
    long[] words = plane.words();
    int setRowCount = 0;
    for (int entry = 0; entry < masks.length && wordIndexes[entry] < plane.wordCount(); entry++) {
      setRowCount += Long.bitCount(words[plane.offset() + wordIndexes[entry]] & masks[entry]);
    }
    return setRowCount;
  }

  /** Returns the size of a plane that is packed for each of {@code parts} in turn. */
  public static int countPackedWords(List<ChunkRows> parts) {
    int rowCount = 0;
    for (ChunkRows part : parts) {
      rowCount += part.rowCount;
    }
    return Math.ceilDiv(rowCount, Long.SIZE);
  }

  /** Packs {@code plane} into the zeros of {@code packed} from {@code firstWord}. */
  public static void packPlane(
      List<ChunkRows> parts, PlaneView plane, long[] packed, int firstWord) {
    int position = firstWord * Long.SIZE;
    for (ChunkRows part : parts) {
      for (int entry = 0; entry < part.masks.length; entry++) {
        int word = Objects.checkIndex(part.wordIndexes[entry], plane.wordCount());
        long bits = Long.compress(plane.words()[plane.offset() + word], part.masks[entry]);
        int end = position + Long.bitCount(part.masks[entry]);
        packed[position >>> 6] |= bits << position;
        packed[(end - 1) >>> 6] |= bits >>> 1 >>> ~position;
        position = end;
      }
    }
  }

  /** Inverts {@link #packPlane}; the other rows of the chunk become zeros. */
  static long[] unpackPlane(List<ChunkRows> parts, long[] packed, int firstWord) {
    long[] plane = new long[CHUNK_WORDS];
    int position = firstWord * Long.SIZE;
    for (ChunkRows part : parts) {
      for (int entry = 0; entry < part.masks.length; entry++) {
        int end = position + Long.bitCount(part.masks[entry]);
        long bits =
            (packed[position >>> 6] >>> position) | (packed[(end - 1) >>> 6] << 1 << ~position);
        plane[part.wordIndexes[entry]] |= Long.expand(bits, part.masks[entry]);
        position = end;
      }
    }
    return plane;
  }
}
