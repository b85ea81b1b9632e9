package org.ruvale.verification.history;

import com.google.common.base.Splitter;
import com.google.common.hash.HashCode;
import com.google.common.hash.Hashing;
import java.io.IOException;
import java.net.http.HttpRequest;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.ruvale.client.IngestOptions;
import org.ruvale.cluster.NodeMonitor;
import org.ruvale.config.NodeDescriptor;
import org.ruvale.controlclient.NetworkState;
import org.ruvale.shuffler.epoch.LinkageRegisters;
import org.ruvale.synthetic.Population;
import org.ruvale.synthetic.SyntheticRecord;
import tools.jackson.databind.JsonNode;

/**
 * The staff of one site: they upload batches in order, and repeat each until it is acknowledged.
 */
final class SiteUploader {
  private static final Duration ATTEMPT_TIMEOUT = Duration.ofSeconds(30);
  private static final Duration RECREATION_TIMEOUT = Duration.ofSeconds(5);
  static final Duration LOAD_TIMEOUT = Duration.ofMinutes(20);
  private static final int MAX_ROW_COUNT = 400;

  /** One batch in so many is a backfill, which a small network defers. */
  private static final int BACKFILL_PERIOD = 30;

  private static final int BACKFILL_ROW_COUNT = 4000;

  private final Clients clients;
  private final HistoryWriter history;
  private final Population population;
  private final String site;
  private final RandomGenerator random;
  private final List<Event.Upload> uploads = new ArrayList<>();
  private final Map<String, HashCode> liveRecords = new HashMap<>();
  private volatile boolean hasMixDelay;

  SiteUploader(Clients clients, Population population, String site) {
    this.clients = clients;
    this.population = population;
    this.site = site;
    history = clients.history();
    random = new SplittableRandom(population.seed() * 31 + site.hashCode());
  }

  /** Uploads the site's part of the population, and waits until it is acknowledged. */
  void loadPopulation(Path file) throws IOException, InterruptedException {
    Event.Upload upload = recordUpload(file);
    if (!Retries.waitUntil(LOAD_TIMEOUT, () -> sendBatch(upload, true, LOAD_TIMEOUT))) {
      throw new IOException("the population of " + site + " was not acknowledged");
    }
  }

  /** Uploads new batches, and repeats some old ones, while {@code isRunning}. */
  void uploadBatches(PlantedRecords planted, Duration meanInterval, BooleanSupplier isRunning)
      throws IOException, InterruptedException {
    while (isRunning.getAsBoolean()) {
      Event.Upload upload = recordUpload(writeBatch(planted));
      if (random.nextInt(4) == 0) {
        clients.tasks().startTask(() -> sendBatch(upload, false, ATTEMPT_TIMEOUT));
      }
      if (!repeatBatch(upload, false, isRunning)) {
        return;
      }
      clients.tasks().startTask(() -> repeatBatch(upload, true, isRunning));
      if (random.nextInt(4) == 0) {
        Event.Upload earlier = uploads.get(random.nextInt(1, uploads.size()));
        clients.tasks().startTask(() -> sendBatch(earlier, true, ATTEMPT_TIMEOUT));
      }
      Thread.sleep(random.nextLong(2 * meanInterval.toMillis()));
    }
  }

  /**
   * Sends the files that {@code replica} lacks again, as docs/guides/restore.md tells the staff of
   * a site whose disks have all returned to an older copy. A retry of the workload can send one
   * first.
   */
  static void recreateBatches(Clients clients, NodeDescriptor replica) throws InterruptedException {
    HistoryWriter history = clients.history();
    String site = replica.organization();
    List<Event.Upload> batches =
        history.getHistory().listUploads(site).stream()
            .filter(upload -> upload.rowCount() > 0)
            .toList();
    for (int sequence = 1; sequence < batches.size(); sequence++) {
      Event.Upload upload = batches.get(sequence);
      int batchCount = sequence + 1;
      Retries.Probe sendUnlessStored =
          () ->
              hasBatches(replica, batchCount)
                  || clients
                      .connectSite(site)
                      .ingestBatch(
                          readFile(history, upload),
                          createOptions(upload, false, RECREATION_TIMEOUT))
                      .isObject();
      if (!Retries.waitUntil(Workload.RECOVERY_TIMEOUT, sendUnlessStored)) {
        history.appendFailure(
            "%s does not take its lost batch %d again".formatted(site, upload.index()));
        return;
      }
    }
  }

  private static boolean hasBatches(NodeDescriptor replica, int batchCount)
      throws InterruptedException {
    return NodeMonitor.fetchHealth(replica)
        .filter(health -> health.at("/details/batch_count").asInt(0) >= batchCount)
        .isPresent();
  }

  private static HttpRequest.BodyPublisher readFile(HistoryWriter history, Event.Upload upload)
      throws IOException {
    return HttpRequest.BodyPublishers.ofFile(history.getDirectory().resolve(upload.file()));
  }

  private static IngestOptions createOptions(
      Event.Upload upload, boolean waitForAcknowledgement, Duration timeout) {
    return new IngestOptions(
        "batch-" + upload.index(), false, waitForAcknowledgement, timeout, List.of());
  }

  /** Sets the site's mix delay to 0, since its last batch may find no other site's rows. */
  void acceptLoneMixes(Duration timeout) throws InterruptedException {
    hasMixDelay = true;
    JsonNode policy = History.JSON.createObjectNode().put("mix_delay_seconds", 0);
    if (!Retries.waitUntil(
        timeout, () -> clients.connectSite(site).replacePolicy(policy).isObject())) {
      history.appendFailure("cannot set the mix delay of " + site);
    }
  }

  /**
   * Sends every batch but the population again, once the faults have ended. Each must be
   * acknowledged, or else deferred while the site has no mix delay.
   */
  void finishUploads(Duration timeout) throws InterruptedException {
    for (Event.Upload upload : uploads.subList(1, uploads.size())) {
      if (!Retries.waitUntil(timeout, () -> isSettled(upload))) {
        history.appendFailure(
            "batch %d of %s is not acknowledged %d s after the last fault"
                .formatted(upload.index(), site, timeout.toSeconds()));
        return;
      }
    }
  }

  private boolean isSettled(Event.Upload upload) throws IOException, InterruptedException {
    return submitBatch(upload, hasMixDelay, ATTEMPT_TIMEOUT)
        .filter(receipt ->
            receipt.has("deferred")
                || !receipt.path("status").asString().equals(Event.Receipt.COMMITTED))
        .isPresent();
  }

  private boolean repeatBatch(
      Event.Upload upload, boolean waitForAcknowledgement, BooleanSupplier isRunning)
      throws InterruptedException {
    while (isRunning.getAsBoolean()) {
      if (Retries.testOnce(() -> sendBatch(upload, waitForAcknowledgement, ATTEMPT_TIMEOUT))) {
        return true;
      }
      Thread.sleep(500);
    }
    return false;
  }

  private Path writeBatch(PlantedRecords planted) throws IOException {
    int siteIndex = population.sites().indexOf(site);
    int number = (uploads.size() - 1) * population.sites().size() + siteIndex + 1;
    StringBuilder text = new StringBuilder(SyntheticRecord.CSV_HEADER);
    population
        .generateSiteBatch(
            number,
            random.nextInt(BACKFILL_PERIOD) == 0
                ? BACKFILL_ROW_COUNT
                : random.nextInt(MAX_ROW_COUNT),
            siteIndex)
        .forEach(record -> text.append(record.formatCsvLine()));
    planted.createLines(site, random).forEach(text::append);
    Path directory = Files.createDirectories(history.getDirectory().resolve("batches"));
    return Files.writeString(directory.resolve(site + "-" + uploads.size() + ".csv"), text);
  }

  private Event.Upload recordUpload(Path file) throws IOException {
    try (Stream<String> lines = Files.lines(file)) {
      Event.Upload upload =
          new Event.Upload(
              history.getTime(),
              site,
              uploads.size(),
              history.getDirectory().relativize(file).toString(),
              lines.skip(1).filter(this::applyLine).count());
      history.appendEvent(upload);
      uploads.add(upload);
      return upload;
    }
  }

  private void recordAcknowledgement(Event.Upload upload) throws InterruptedException {
    Retries.testOnce(() -> {
      NetworkState state = clients.shufflerControl().readState();
      long latestEpoch =
          Math.max(
              state.latestEpoch().getNumber(), LinkageRegisters.parsePlan(state).getEpochNumber());
      history.appendEvent(new Event.Acknowledgement(site, upload.index(), latestEpoch));
      return true;
    });
  }

  /** Returns whether a CSV line changes a record, so that the site has to store it. */
  private boolean applyLine(String line) {
    List<String> cells = Splitter.on(',').trimResults().splitToList(line);
    if (cells.get(1).equals("true")) {
      return liveRecords.remove(cells.getFirst()) != null;
    }
    HashCode content = Hashing.murmur3_128().hashUnencodedChars(String.join(",", cells));
    return !content.equals(liveRecords.put(cells.getFirst(), content));
  }

  /** Records one attempt, and returns whether the site answered with a receipt. */
  private boolean sendBatch(Event.Upload upload, boolean waitForAcknowledgement, Duration timeout)
      throws IOException, InterruptedException {
    return submitBatch(upload, waitForAcknowledgement, timeout).isPresent();
  }

  private Optional<JsonNode> submitBatch(
      Event.Upload upload, boolean waitForAcknowledgement, Duration timeout)
      throws IOException, InterruptedException {
    var body = readFile(history, upload);
    IngestOptions options = createOptions(upload, waitForAcknowledgement, timeout);
    long start = history.getTime();
    try {
      JsonNode receipt = clients.connectSite(site).ingestBatch(body, options);
      history.appendEvent(
          new Event.Receipt(
              start,
              history.getTime(),
              site,
              upload.index(),
              receipt.path("status").asString(),
              receipt.path("batch_id").asString(),
              Stream.of("added", "corrected", "withdrawn")
                  .mapToLong(name -> receipt.path(name).asLong())
                  .sum(),
              receipt.path("epoch").asLong(0)));
      if (receipt.path("status").asString().equals(Event.Receipt.ACKNOWLEDGED)) {
        recordAcknowledgement(upload);
      }
      return Optional.of(receipt);
    } catch (IOException e) {
      history.appendEvent(
          new Event.Receipt(
              start, history.getTime(), site, upload.index(), Clients.getOutcome(e), "", 0, 0));
      return Optional.empty();
    }
  }
}
