package org.ruvale.site.ingest;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Funnels;
import com.google.common.hash.Hasher;
import com.google.protobuf.ByteString;
import java.io.Closeable;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Semaphore;
import java.util.zip.ZipException;
import org.apache.commons.io.IOUtils;
import org.apache.commons.io.input.TeeInputStream;
import org.jspecify.annotations.Nullable;
import org.ruvale.site.input.InputFormat;
import org.ruvale.site.input.InvalidBatchException;
import org.ruvale.site.input.RowSource;
import org.ruvale.storage.TemporaryFile;

/**
 * Receives an upload into a temporary file, and then parses it. A slow or stalled sender therefore
 * holds none of the few parsers.
 */
final class UploadReader {
  private static final int MAX_CONCURRENT_PARSERS = 4;

  private final Ingester.Environment environment;
  private final Semaphore parsers = new Semaphore(MAX_CONCURRENT_PARSERS, true);

  /**
   * A valid file.
   *
   * @param digest the keyed digest of its uncompressed bytes and its input format
   */
  record Upload(ParsedBatch batch, ByteString digest) implements Closeable {
    @Override
    public void close() throws IOException {
      batch.rows().close();
    }
  }

  UploadReader(Ingester.Environment environment) {
    this.environment = environment;
  }

  Upload readUpload(InputStream body, InputFormat format, @Nullable RejectedRows rejectedRows)
      throws IOException, InterruptedException {
    try (TemporaryFile file = environment.segments().createTemporaryFile()) {
      IOUtils.copyLarge(body, file, new byte[RowSource.BUFFER_BYTES]);
      parsers.acquire();
      try {
        return parseFile(file.getPath(), format, rejectedRows);
      } finally {
        parsers.release();
      }
    } catch (ZipException e) {
      throw new InvalidBatchException(1, String.valueOf(e.getMessage()));
    } catch (EOFException e) {
      throw new InvalidBatchException(1, "the upload is truncated: " + e.getMessage());
    }
  }

  private Upload parseFile(Path file, InputFormat format, @Nullable RejectedRows rejectedRows)
      throws IOException {
    String options = format.formatOptions();
    Hasher hasher = environment.secrets().uploadDigests().newHasher();
    hasher.putInt(options.length()).putString(options, UTF_8);
    var rows = new SortedRows(environment.segments().createTemporaryFile());
    try (InputStream input = Files.newInputStream(file);
        RowSource source =
            RowSource.open(
                input,
                format,
                content -> new TeeInputStream(content, Funnels.asOutputStream(hasher)),
                environment.spoolDirectory())) {
      ParsedBatch batch =
          new BatchParser(source, rows, rejectedRows)
              .parseBatch(
                  environment.schema().get(),
                  format,
                  environment.secrets()::computeRecordKey,
                  environment.threadCount());
      return new Upload(batch, ByteString.copyFrom(hasher.hash().asBytes()));
    } catch (IOException | RuntimeException e) {
      rows.close();
      throw e;
    }
  }
}
