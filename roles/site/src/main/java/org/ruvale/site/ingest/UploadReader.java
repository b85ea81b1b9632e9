package org.ruvale.site.ingest;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Funnels;
import com.google.common.hash.Hasher;
import com.google.protobuf.ByteString;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.io.ByteArrayInputStream;
import java.io.Closeable;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.function.Supplier;
import java.util.zip.ZipException;
import org.apache.commons.io.IOUtils;
import org.apache.commons.io.input.TeeInputStream;
import org.jspecify.annotations.Nullable;
import org.ruvale.site.input.Header;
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
  private final Supplier<PatientResolver.History> history;
  private final Semaphore parsers = new Semaphore(MAX_CONCURRENT_PARSERS, true);

  /**
   * A valid file.
   *
   * @param digest the keyed digest of its uncompressed bytes and its options
   * @param rejectedKeys the record keys of a snapshot's rejected rows
   * @param withdrawnIds the records that an opt-out withdraws
   */
  record Upload(
      ParsedBatch batch,
      ByteString digest,
      UploadOptions.@Nullable Snapshot snapshot,
      LongSet rejectedKeys,
      List<String> withdrawnIds)
      implements Closeable {
    /** The digest of every opt-out, whose batch has no file. */
    static final ByteString OPT_OUT_DIGEST = ByteString.copyFromUtf8("opt-out");

    /** Returns whether it cannot change a record. */
    boolean isEmpty() {
      return batch.rows().getRowCount() == 0 && snapshot == null && withdrawnIds.isEmpty();
    }

    @Override
    public void close() throws IOException {
      batch.rows().close();
    }
  }

  UploadReader(Ingester.Environment environment, Supplier<PatientResolver.History> history) {
    this.history = history;
    this.environment = environment;
  }

  /** Returns an upload without rows that withdraws {@code recordIds}. */
  Upload createOptOut(List<String> recordIds) throws IOException, InterruptedException {
    Upload empty =
        readUpload(
            new ByteArrayInputStream(Header.RECORD_ID.getBytes(UTF_8)),
            new UploadOptions(InputFormat.DEFAULT, null, null));
    return new Upload(empty.batch(), Upload.OPT_OUT_DIGEST, null, LongSet.of(), recordIds);
  }

  Upload readUpload(InputStream body, UploadOptions options)
      throws IOException, InterruptedException {
    try (TemporaryFile file = environment.segments().createTemporaryFile()) {
      IOUtils.copyLarge(body, file, new byte[RowSource.BUFFER_BYTES]);
      parsers.acquire();
      try {
        return parseFile(file.getPath(), options);
      } finally {
        parsers.release();
      }
    } catch (ZipException e) {
      throw new InvalidBatchException(1, String.valueOf(e.getMessage()));
    } catch (EOFException e) {
      throw new InvalidBatchException(1, "the upload is truncated: " + e.getMessage());
    }
  }

  /** Reads {@code file} in a pass of its own if the options ask to resolve patients. */
  private RowSource resolvePatients(Path file, RowSource source, UploadOptions options)
      throws IOException {
    String prefix = options.patientPrefix();
    if (prefix == null) {
      return source;
    }
    try (InputStream input = Files.newInputStream(file);
        RowSource firstPass =
            RowSource.open(
                input, options.format(), content -> content, environment.spoolDirectory())) {
      return new PatientResolver(firstPass, environment.schema().get(), options.format())
          .resolveRows(source, history.get(), prefix);
    }
  }

  private Upload parseFile(Path file, UploadOptions options) throws IOException {
    InputFormat format = options.format();
    RejectedRows rejectedRows = options.rejectedRows();
    String optionText = options.formatOptions();
    Hasher hasher = environment.secrets().uploadDigests().newHasher();
    hasher.putInt(optionText.length()).putString(optionText, UTF_8);
    var rows = new SortedRows(environment.segments().createTemporaryFile());
    try (InputStream input = Files.newInputStream(file);
        RowSource source =
            RowSource.open(
                input,
                format,
                content -> new TeeInputStream(content, Funnels.asOutputStream(hasher)),
                environment.spoolDirectory())) {
      ParsedBatch batch =
          new BatchParser(resolvePatients(file, source, options), rows, rejectedRows)
              .parseBatch(
                  environment.schema().get(),
                  format,
                  environment.secrets()::computeRecordKey,
                  environment.threadCount());
      var rejectedKeys = new LongOpenHashSet();
      if (options.snapshot() != null && rejectedRows != null) {
        rejectedRows
            .listRecordIds()
            .forEach(id -> rejectedKeys.add(environment.secrets().computeRecordKey(id)));
      }
      return new Upload(
          batch,
          ByteString.copyFrom(hasher.hash().asBytes()),
          options.snapshot(),
          rejectedKeys,
          List.of());
    } catch (IOException | RuntimeException e) {
      rows.close();
      throw e;
    }
  }
}
