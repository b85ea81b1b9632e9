package org.ruvale.verification.history;

import com.github.luben.zstd.ZstdInputStreamNoFinalizer;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.function.LongConsumer;

/**
 * Passes each 8-byte window of a stream to a consumer. Sites compress their segments, so it also
 * passes the windows of the Zstandard frames that lie within one write.
 */
final class MarkerScanner extends OutputStream {
  private static final int ZSTD_MAGIC = 0x28b52ffd;

  private final LongConsumer acceptWindow;
  private long window;

  MarkerScanner(LongConsumer acceptWindow) {
    this.acceptWindow = acceptWindow;
  }

  @Override
  public void write(int value) {
    window = (window << Byte.SIZE) | (value & 0xff);
    acceptWindow.accept(window);
  }

  @Override
  public void write(byte[] bytes, int offset, int length) {
    for (int index = offset; index < offset + length; index++) {
      write(bytes[index]);
      int frameOffset = index + 1 - Integer.BYTES;
      if ((int) window == ZSTD_MAGIC && frameOffset >= offset) {
        scanFrame(new ByteArrayInputStream(bytes, frameOffset, offset + length - frameOffset));
      }
    }
  }

  private void scanFrame(InputStream compressed) {
    try (var frame = new ZstdInputStreamNoFinalizer(compressed)) {
      frame.transferTo(new MarkerScanner(acceptWindow));
    } catch (IOException _) {
      // The bytes after the frame are not Zstandard, or the frame continues in the next write.
    }
  }
}
