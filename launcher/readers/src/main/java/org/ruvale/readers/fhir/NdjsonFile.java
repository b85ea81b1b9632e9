package org.ruvale.readers.fhir;

import com.google.common.collect.AbstractIterator;
import com.google.common.collect.Streams;
import com.google.common.primitives.Bytes;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Iterator;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;
import org.ruvale.readers.Source;
import org.ruvale.readers.fhir.ResourceParser.Block;
import org.ruvale.readers.fhir.ResourceParser.Content;
import org.ruvale.readers.fhir.ResourceParser.Line;
import org.ruvale.site.input.RowSource;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;

/** A file of resources, plain or in gzip. A few blocks are in memory, and parsed concurrently. */
record NdjsonFile(Path path) {
  private static final int BLOCK_BYTES = 1 << 19;
  private static final int CONCURRENT_BLOCK_COUNT = 8;
  private static final int MAX_LINE_MEBIBYTES = 64;

  interface LineHandler {
    void acceptLine(long lineNumber, Content content) throws IOException;
  }

  Source getSource() {
    return new Source(path.toString(), "line");
  }

  /** Returns the type of the first resource, or an empty text if the file starts with none. */
  String findFirstTypeName() throws IOException {
    try (InputStream file = Files.newInputStream(path);
        JsonParser parser = ResourceParser.MAPPER.createParser(RowSource.decompressInput(file))) {
      parser.nextToken();
      parser.nextToken();
      return ResourceParser.findTypeName(parser);
    } catch (JacksonException _) {
      return "";
    }
  }

  /** Calls {@code handler} in this thread, in the order of the lines. */
  void readLines(LineHandler handler) throws IOException {
    try (InputStream file = Files.newInputStream(path)) {
      Iterator<Block> blocks =
          Streams.stream(new BlockSplitter(RowSource.decompressInput(file)))
              .gather(Gatherers.mapConcurrent(CONCURRENT_BLOCK_COUNT, ResourceParser::parseBlock))
              .iterator();
      for (long precedingLineCount = 0; blocks.hasNext(); ) {
        Block block = blocks.next();
        for (Line line : block.lines()) {
          handler.acceptLine(precedingLineCount + line.number(), line.content());
        }
        precedingLineCount += block.lineBreakCount();
      }
    } catch (UncheckedIOException e) {
      throw new IOException(path + ": " + e.getMessage(), e);
    }
  }

  /** Cuts a stream after line breaks. */
  private static final class BlockSplitter extends AbstractIterator<byte[]> {
    private final InputStream input;
    private byte[] buffer = new byte[BLOCK_BYTES];
    private int length;

    BlockSplitter(InputStream input) {
      this.input = input;
    }

    @Override
    protected byte @Nullable [] computeNext() {
      try {
        int end = fillBuffer();
        if (end == 0) {
          return endOfData();
        }
        byte[] block = Arrays.copyOf(buffer, end);
        length -= end;
        System.arraycopy(buffer, end, buffer, 0, length);
        return block;
      } catch (IOException e) {
        throw new UncheckedIOException(e.getMessage(), e);
      }
    }

    /** Returns the end of the buffer's last whole line. */
    private int fillBuffer() throws IOException {
      while (true) {
        length += input.readNBytes(buffer, length, buffer.length - length);
        int end = length < buffer.length ? length : Bytes.lastIndexOf(buffer, (byte) '\n') + 1;
        if (end > 0 || length == 0) {
          return end;
        }
        if (length >= MAX_LINE_MEBIBYTES << 20) {
          throw new IOException(
              "a line has over %d MiB; expected one resource on each line"
                  .formatted(MAX_LINE_MEBIBYTES));
        }
        buffer = Arrays.copyOf(buffer, 2 * length);
      }
    }
  }
}
