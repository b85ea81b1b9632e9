package org.ruvale.cli;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.net.http.HttpRequest.BodyPublishers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import me.tongfei.progressbar.ProgressBar;
import me.tongfei.progressbar.wrapped.ProgressBarWrappedInputStream;
import org.jspecify.annotations.Nullable;
import org.ruvale.client.IngestOptions;
import org.ruvale.client.RefusalException;
import org.ruvale.client.SiteClient;
import org.ruvale.readers.Conversion;
import org.ruvale.readers.ScratchDirectory;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

@Command(
    description =
        "Ingest files at a site, one batch for each, and wait until they are acknowledged.")
final class IngestCommand implements Callable<Integer> {
  /** All files are durable, but one is deferred. Status 0 would promise the next epoch. */
  private static final int DEFERRED_EXIT_STATUS = 3;

  private static final Path STANDARD_INPUT = Path.of("-");

  @Mixin ProfileOption profileOption;
  @Mixin OutputOption output;
  @Mixin InputFormatOptions format;
  @Mixin SnapshotOptions snapshot;
  @Mixin ReaderOptions reader;

  @Option(
      names = "--site",
      required = true,
      paramLabel = "NAME",
      description = "The site that owns the records.")
  String site;

  @Parameters(
      paramLabel = "FILE",
      arity = "0..*",
      description = "CSV, gzipped CSV or Parquet files, in ingest order; - is standard input.")
  List<Path> files = new ArrayList<>();

  @Option(
      names = "--no-wait",
      description = "Return once the batches are durable, before they are acknowledged.")
  boolean noWait;

  @Option(names = "--dry-run", description = "Validate and summarize; ingest nothing.")
  boolean dryRun;

  @Option(
      names = "--idempotency-key",
      paramLabel = "KEY",
      description = "Identifies the batch instead of its bytes.")
  @Nullable String idempotencyKey;

  @Option(
      names = "--replace-lost-batch",
      paramLabel = "BATCH_ID",
      description = "If this batch is lost for good: replace all the site's records by the file's.")
  @Nullable String lostBatchId;

  @Option(
      names = "--rejects",
      paramLabel = "FILE",
      description =
          "Accept the valid rows, and write the others to this CSV file with their causes.")
  @Nullable Path rejectsPath;

  @Mixin PublicationTimeoutOption timeoutOption;

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (reader.checkInput(files)) {
      return ingestConversion();
    }
    if (!files.contains(STANDARD_INPUT)) {
      return ingestFiles(files, null);
    }
    if (files.size() > 1) {
      throw new IllegalArgumentException(
          "- reads one batch from standard input; give no other file");
    }
    // An upload declares its length and may be retried. Only the owner can read a temporary file.
    Path copy = Files.createTempFile("ruvale-ingest", "");
    copy.toFile().deleteOnExit();
    try (OutputStream stream = Files.newOutputStream(copy)) {
      System.in.transferTo(stream);
    }
    return ingestFiles(List.of(copy), null);
  }

  private int ingestConversion() throws IOException, InterruptedException {
    if (!snapshot.prefixes.isEmpty()) {
      throw new IllegalArgumentException(
          "--omop and --fhir choose the prefixes of a snapshot themselves");
    }
    if (rejectsPath != null) {
      reader.checkOutsideInput(rejectsPath);
    }
    // A wrong site or profile fails before the conversion, which can take minutes.
    var _ = profileOption.connectSite(site);
    try (var scratch = new ScratchDirectory()) {
      Conversion conversion = reader.convertInput(format, snapshot.isSnapshot, scratch.getPath());
      if (lostBatchId == null && (snapshot.isSnapshot || reader.isOmop())) {
        snapshot.isSnapshot = true;
        snapshot.prefixes = conversion.recordIdPrefixes();
      }
      if (idempotencyKey == null && lostBatchId == null && reader.isOmop()) {
        // A CDM is current also when it has returned to an earlier state, so a run is no retry.
        idempotencyKey = UUID.randomUUID().toString();
      }
      return ingestFiles(List.of(conversion.file()), conversion);
    }
  }

  /**
   * Uploads {@code sources}, which have the contents of {@link #files} or of {@code conversion}.
   */
  private int ingestFiles(List<Path> sources, @Nullable Conversion conversion)
      throws IOException, InterruptedException {
    List<String> names =
        conversion == null
            ? files.stream().map(Path::toString).toList()
            : List.of(reader.getName());
    if (idempotencyKey != null && files.size() > 1) {
      throw new IllegalArgumentException("--idempotency-key identifies one batch; give one file");
    }
    snapshot.checkFileCount(files.size());
    List<Map.Entry<String, String>> parameters =
        new ArrayList<>(
            conversion == null
                ? format.listParameters()
                : reader.listParameters(format, conversion));
    if (lostBatchId != null) {
      if (files.size() > 1) {
        throw new IllegalArgumentException("--replace-lost-batch takes one file with all records");
      }
      parameters.add(Map.entry("replace_lost_batch", lostBatchId));
    }
    for (Path file : sources) {
      if (!Files.isRegularFile(file)) {
        throw new IOException(
            file + (Files.exists(file) ? " is not a regular file" : " does not exist"));
      }
    }
    if (rejectsPath != null) {
      if (files.size() > 1) {
        throw new IllegalArgumentException("--rejects has the rows of one file; give one file");
      }
      new RejectsFile(rejectsPath).checkWritable(sources.getFirst());
      parameters.add(Map.entry("reject_rows", "true"));
    }
    SiteClient client = profileOption.connectSite(site);
    Duration timeout = timeoutOption.getTimeout();
    List<JsonNode> batches = new ArrayList<>();
    var uploads =
        new FileUploads(
            client,
            sources,
            (file, isDryRun) ->
                snapshot.sendUpload(further ->
                    uploadFile(
                        client,
                        file,
                        new IngestOptions(
                            idempotencyKey,
                            isDryRun,
                            false,
                            timeout,
                            Stream.concat(parameters.stream(), further.stream()).toList()))));
    for (String name : names) {
      try {
        batches.add(uploads.uploadFile(batches.size(), dryRun));
      } catch (IOException e) {
        System.err.println(
            name
                + " failed"
                + (batches.isEmpty() || dryRun ? ":" : "; the files before it are committed:"));
        throw conversion != null && e instanceof RefusalException refusal
            ? new ReceiptTranslator(conversion).translateRefusal(refusal)
            : e;
      }
    }
    if (conversion != null) {
      new ReceiptTranslator(conversion).translateReceipt(batches.getFirst().asObject());
    }
    if (rejectsPath != null) {
      new RejectsFile(rejectsPath).moveRows(batches.getFirst().asObject());
    }
    int exitStatus = 0;
    for (int index = 0; index < names.size(); index++) {
      String name = names.get(index);
      JsonNode batch = batches.get(index);
      if (!noWait) {
        batch = client.waitUntilAcknowledgedOrDeferred(batch, Instant.now().plus(timeout));
      }
      if (batch.has("deferred")) {
        System.err.println(name + ": " + batch.path("detail").asString());
        exitStatus = noWait ? 0 : DEFERRED_EXIT_STATUS;
      }
      ObjectNode report = batch.asObject().objectNode().put("file", name);
      report.setAll(batch.asObject());
      if (conversion != null) {
        report.set("quality", batches.get(index).get("quality"));
      }
      if (rejectsPath != null) {
        // A later receipt has only the accepted rows.
        report.setAll(batches.get(index).asObject().retain("row_count", "rejected"));
      }
      output.printDocument(report);
    }
    return exitStatus;
  }

  private static JsonNode uploadFile(SiteClient client, Path file, IngestOptions options)
      throws IOException, InterruptedException {
    long byteCount = Files.size(file);
    try (ProgressBar progress =
        ProgressBars.createBuilder(String.valueOf(file.getFileName()), byteCount)
            .setUnit(" KiB", 1024)
            .build()) {
      // A declared length lets the site tell a complete upload from a truncated one.
      return client.ingestBatch(
          byteCount == 0
              ? BodyPublishers.noBody()
              : BodyPublishers.fromPublisher(
                  BodyPublishers.ofInputStream(() -> openFile(file, progress)), byteCount),
          options);
    }
  }

  private static InputStream openFile(Path file, ProgressBar progress) {
    try {
      return new ProgressBarWrappedInputStream(Files.newInputStream(file), progress.stepTo(0));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
