package org.ruvale.site.ingest;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.ruvale.site.ingest.IngestRefusedException.Reason.NOT_FOUND;

import com.google.common.hash.Funnels;
import com.google.common.hash.Hasher;
import com.google.protobuf.ByteString;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Path;
import java.time.Clock;
import java.time.Duration;
import java.util.concurrent.Semaphore;
import java.util.function.Supplier;
import java.util.zip.ZipException;
import org.apache.commons.io.input.TeeInputStream;
import org.jspecify.annotations.Nullable;
import org.ruvale.protocol.config.NetworkConfig;
import org.ruvale.protocol.control.ControlClient;
import org.ruvale.protocol.control.EpochSchedule;
import org.ruvale.protocol.control.NetworkState;
import org.ruvale.protocol.node.Failpoints;
import org.ruvale.protocol.wire.ControlBatch;
import org.ruvale.site.SiteSecrets;
import org.ruvale.site.input.InputFormat;
import org.ruvale.site.input.InvalidBatchException;
import org.ruvale.site.input.RowSource;
import org.ruvale.site.log.BatchLog;
import org.ruvale.site.segment.QualitySummary;
import org.ruvale.site.segment.Segment;
import org.ruvale.storage.FileOutput;
import org.ruvale.storage.FileStore;

/** The steps of an upload: validate, store, commit, and wait for the acknowledgement. */
public final class Ingester {
  private static final int MAX_CONCURRENT_PARSERS = 4;

  private final Environment environment;
  private final ControlClient control;
  private final BatchLog log;
  private final BatchCommitter committer;
  private final Semaphore parsers = new Semaphore(MAX_CONCURRENT_PARSERS, true);

  /**
   * What an upload needs of its replica.
   *
   * @param spoolDirectory for temporary files, which the next start deletes
   */
  public record Environment(
      String site,
      Supplier<NetworkConfig> network,
      Clock clock,
      Supplier<RecordSchema> schema,
      SiteSecrets secrets,
      FileStore segments,
      Path spoolDirectory,
      int threadCount) {}

  public Ingester(
      Environment environment, ControlClient control, BatchLog log, BatchCommitter committer) {
    this.environment = environment;
    this.control = control;
    this.log = log;
    this.committer = committer;
  }

  /** Validates a file and stores nothing. */
  public BatchReceipt validateUpload(InputStream upload, InputFormat format)
      throws IOException, InterruptedException {
    var summary =
        encodeUpload(upload, format, createUploadHasher(format), OutputStream.nullOutputStream());
    return new BatchReceipt(
        null, BatchProgress.VALID, summary.rowCount(), false, summary.quality());
  }

  /** Commits a file as a batch, and waits up to {@code timeout} for its acknowledgement. */
  public BatchReceipt ingestUpload(
      InputStream upload, InputFormat format, @Nullable String idempotencyKey, Duration timeout)
      throws IOException, InterruptedException {
    Hasher uploadHasher = createUploadHasher(format);
    SegmentEncoder.Summary summary;
    BatchCommitter.Outcome outcome;
    try (FileOutput segment = environment.segments().create(Segment.FORMAT)) {
      summary = encodeUpload(upload, format, uploadHasher, segment);
      Failpoints.hit("site.batch-validated");
      if (summary.rowCount() == 0) {
        long epoch = control.getState().latestEpoch().getNumber();
        return new BatchReceipt(
            null, BatchProgress.createPublished(epoch), 0, false, summary.quality());
      }
      ByteString uploadDigest = ByteString.copyFrom(uploadHasher.hash().asBytes());
      outcome = committer.commitSegment(segment, summary.rowCount(), uploadDigest, idempotencyKey);
    }
    return awaitAcknowledgement(outcome.entry(), outcome.replayed(), summary.quality(), timeout);
  }

  /**
   * Returns the state of a committed batch, after waiting up to {@code timeout} for its
   * acknowledgement.
   */
  public BatchReceipt getReceipt(String batchId, Duration timeout) {
    ControlBatch entry = getEntry(batchId);
    committer.requireRows(entry.getFirstRow() + entry.getRowCount());
    return awaitAcknowledgement(
        entry, false, log.readQuality(log.getBatchOfRow(entry.getFirstRow())), timeout);
  }

  private BatchReceipt awaitAcknowledgement(
      ControlBatch entry, boolean replayed, QualitySummary quality, Duration timeout) {
    return new BatchReceipt(
        entry.getIdempotencyKey(),
        awaitProgress(entry, timeout),
        entry.getRowCount(),
        replayed,
        quality);
  }

  private BatchProgress awaitProgress(ControlBatch entry, Duration timeout) {
    long epoch = entry.getEpoch();
    if (epoch == 0) {
      NetworkConfig network = environment.network().get();
      NetworkState state =
          control
              .awaitState(
                  newer ->
                      new EpochSchedule(network, newer)
                              .getStatus(entry.getSite())
                              .getAcknowledgedBatchCount()
                          > entry.getSequence(),
                  timeout)
              .orElseGet(control::getState);
      EpochSchedule schedule = new EpochSchedule(network, state);
      if (schedule.getPublished(entry.getSite()).getBatchCount() <= entry.getSequence()) {
        return BatchProgress.createUnpublished(entry, schedule, environment.clock().instant());
      }
      epoch = getEntry(entry.getIdempotencyKey()).getEpoch();
    }
    Failpoints.hit("site.batch-published");
    return BatchProgress.createPublished(epoch);
  }

  private ControlBatch getEntry(String batchId) {
    return control
        .findBatch(environment.site(), batchId)
        .orElseThrow(() -> new IngestRefusedException(NOT_FOUND, "The site has no such batch"));
  }

  private Hasher createUploadHasher(InputFormat format) {
    String options = format.formatOptions();
    return environment
        .secrets()
        .uploadDigests()
        .newHasher()
        .putInt(options.length())
        .putString(options, UTF_8);
  }

  private SegmentEncoder.Summary encodeUpload(
      InputStream upload, InputFormat format, Hasher uploadHasher, OutputStream output)
      throws IOException, InterruptedException {
    parsers.acquire();
    try (RowSource source =
        RowSource.open(
            upload,
            format,
            content -> new TeeInputStream(content, Funnels.asOutputStream(uploadHasher)),
            environment.spoolDirectory())) {
      return SegmentEncoder.encodeSegment(
          source, environment.schema().get(), format, environment.threadCount(), output);
    } catch (ZipException | EOFException e) {
      throw new InvalidBatchException(
          1, "the upload is truncated or its gzip stream is damaged: " + e.getMessage());
    } finally {
      parsers.release();
    }
  }
}
