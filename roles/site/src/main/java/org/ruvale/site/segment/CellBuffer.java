package org.ruvale.site.segment;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.CodedOutputStream;
import java.util.Arrays;

/**
 * Collects encoded cells: a text is its size and its UTF-8 bytes, and a value is a varint. An empty
 * cell of either kind is one zero byte.
 */
public final class CellBuffer {
  private static final int MAX_VARINT_BYTES = 10;

  private byte[] bytes;
  private int size;

  public CellBuffer() {
    this(0);
  }

  public CellBuffer(int expectedSize) {
    bytes = new byte[expectedSize];
  }

  public void addText(String text) {
    byte[] utf8 = text.getBytes(UTF_8);
    addVarint(utf8.length);
    addEncoded(utf8, 0, utf8.length);
  }

  /** Adds a value, or {@link RowGroup#NULL}. */
  public void addValue(long value) {
    // Zigzag encoding maps NULL to -1, so that adding 1 stores it in a single zero byte.
    addVarint(CodedOutputStream.encodeZigZag64(value) + 1);
  }

  /** Adds eight bytes, the highest first. */
  public void addWord(long word) {
    reserveBytes(Long.BYTES);
    for (int shift = Long.SIZE - Byte.SIZE; shift >= 0; shift -= Byte.SIZE) {
      bytes[size++] = (byte) (word >>> shift);
    }
  }

  /** Adds cells that are already encoded. */
  public void addEncoded(byte[] cells, int start, int end) {
    reserveBytes(end - start);
    System.arraycopy(cells, start, bytes, size, end - start);
    size += end - start;
  }

  private void addVarint(long value) {
    reserveBytes(MAX_VARINT_BYTES);
    long remaining = value;
    for (; remaining >>> 7 != 0; remaining >>>= 7) {
      bytes[size++] = (byte) (remaining | 0x80);
    }
    bytes[size++] = (byte) remaining;
  }

  private void reserveBytes(int count) {
    if (size + count > bytes.length) {
      bytes = Arrays.copyOf(bytes, Math.max(size + count, 2 * bytes.length));
    }
  }

  /** Returns the offset after the encoded cell that starts at {@code offset}. */
  public static int skipCell(byte[] cells, int offset, boolean isText) {
    int end = offset;
    int textSize = 0;
    do {
      textSize |= (cells[end] & 0x7f) << (7 * (end - offset));
    } while (cells[end++] < 0);
    return isText ? end + textSize : end;
  }

  /** Decodes the text cell from {@code start} to before {@code end}. */
  public static String decodeText(byte[] cells, int start, int end) {
    int textStart = skipCell(cells, start, false);
    return textStart == end ? "" : new String(cells, textStart, end - textStart, UTF_8);
  }

  public int getSize() {
    return size;
  }

  public byte[] toByteArray() {
    return copyBytes(0);
  }

  /** Returns the cells from {@code offset} on. */
  public byte[] copyBytes(int offset) {
    return Arrays.copyOfRange(bytes, offset, size);
  }
}
