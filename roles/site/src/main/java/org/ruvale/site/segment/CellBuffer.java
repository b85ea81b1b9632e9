package org.ruvale.site.segment;

import com.google.protobuf.CodedOutputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;

/**
 * Collects encoded cells: a text is its size and its UTF-8 bytes, and a value is a varint. An empty
 * cell of either kind is one zero byte.
 */
public final class CellBuffer {
  private final ByteArrayOutputStream bytes = new ByteArrayOutputStream();
  private final CodedOutputStream output = CodedOutputStream.newInstance(bytes);

  public void addText(String text) {
    try {
      output.writeStringNoTag(text);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Adds a value, or {@link RowGroup#NULL}. */
  public void addValue(long value) {
    try {
      // Zigzag encoding maps NULL to -1, so that adding 1 stores it in a single zero byte.
      output.writeUInt64NoTag(CodedOutputStream.encodeZigZag64(value) + 1);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Adds eight bytes, the highest first. */
  public void addWord(long word) {
    try {
      output.writeFixed64NoTag(Long.reverseBytes(word));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Adds cells that are already encoded. */
  public void addEncoded(byte[] cells, int start, int end) {
    try {
      output.writeRawBytes(cells, start, end - start);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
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

  public int getSize() {
    return output.getTotalBytesWritten();
  }

  public byte[] toByteArray() {
    try {
      output.flush();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return bytes.toByteArray();
  }
}
