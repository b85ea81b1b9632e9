package org.ruvale.shuffler.epoch;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;
import org.ruvale.node.Failpoints;
import org.ruvale.node.TaskGroup;
import org.ruvale.shuffler.mix.SiteUnavailableException;
import org.ruvale.shuffler.mix.StoredCiphertexts;
import org.ruvale.wire.ControlBatch;
import org.ruvale.wire.ControlWatermark;
import org.ruvale.wire.ShufflerGeneration;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Stores the ciphertexts of the batches that are about to be acknowledged. Each site has its own
 * task. Not thread-safe.
 */
final class CiphertextTransfers implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(CiphertextTransfers.class);

  /**
   * The committed batches of one site that a transfer has stored.
   *
   * @param liveRowDigest of the published and acknowledged batches with these, if the site has one
   */
  record StoredBatches(List<Long> sequences, OptionalLong liveRowDigest) {}

  /** All that the files and the digest of a transfer depend on, besides its batches. */
  private record Inputs(
      ControlWatermark published,
      long acknowledgedCount,
      int keyVersion,
      ByteString salt,
      boolean isEarly) {}

  private record Transfer(Inputs inputs, Future<StoredBatches> task) {}

  private final ShufflerContext context;
  private final TaskGroup tasks = new TaskGroup();
  private final Map<String, Transfer> runningTransfers = new HashMap<>();

  /** Each site's last successful transfer, which may wait for those of other sites. */
  private final Map<String, Transfer> finishedTransfers = new HashMap<>();

  /** Why this node stored no file at its last attempt. */
  private @Nullable IOException storageFailure;

  CiphertextTransfers(ShufflerContext context) {
    this.context = context;
  }

  boolean isRunning() {
    return !runningTransfers.isEmpty();
  }

  /** Throws while this node fails to store files, so that it eventually resigns. */
  void checkStorage() throws IOException {
    if (storageFailure != null && isRunning()) {
      throw storageFailure;
    }
  }

  /**
   * Returns the site's stored batches. Unless they are {@code sequences}, starts to store those
   * once the site's previous transfer has ended.
   *
   * @param isEarly whether the batches are not covered yet. They then never count as stored, since
   *     a copy can be lost while they wait. The next transfer verifies their files
   */
  Optional<StoredBatches> updateTransfer(
      Backlog backlog,
      ShufflerGeneration generation,
      String site,
      List<Long> sequences,
      boolean isEarly)
      throws InterruptedException {
    collectResult(site);
    var inputs =
        new Inputs(
            backlog.getPublished(site),
            backlog.schedule().countAcknowledgedBatches(site),
            generation.getKeyVersion(),
            generation.getSalt(),
            isEarly);
    Optional<StoredBatches> stored =
        Optional.ofNullable(finishedTransfers.get(site))
            .filter(transfer -> transfer.inputs().equals(inputs))
            .map(transfer -> transfer.task().resultNow());
    if (!sequences.isEmpty()
        && !runningTransfers.containsKey(site)
        && stored.filter(batches -> batches.sequences().equals(sequences)).isEmpty()) {
      runningTransfers.put(
          site, new Transfer(inputs, startTransfer(backlog, generation, site, sequences)));
    }
    return isEarly ? Optional.empty() : stored;
  }

  @Override
  public void close() {
    tasks.close();
  }

  private Future<StoredBatches> startTransfer(
      Backlog backlog, ShufflerGeneration generation, String site, List<Long> sequences) {
    Set<Long> taken = Set.copyOf(sequences);
    ControlWatermark end = backlog.extendAcknowledged(site, taken);
    List<ControlBatch> parts =
        backlog.listNewParts(end).stream()
            .filter(part -> taken.contains(part.getSequence()))
            .toList();
    StoredCiphertexts ciphertexts =
        context.openCiphertexts(generation, name -> name.equals(site) ? parts : List.of());
    return tasks.startTask(() -> {
      if (!ciphertexts.storeFiles(backlog.listSites().indexOf(site))) {
        LOGGER.warn("No other shuffler has a copy of the ciphertexts of {}", site);
      }
      Failpoints.hit("shuffler.ciphertexts-stored");
      // The site may be down when the epoch's layout is compared with this digest. Without a
      // skipped batch, the last batch has it.
      return new StoredBatches(
          sequences,
          end.getDeferredCount() > 0
              ? OptionalLong.of(context.sites().computeLiveRowDigest(end))
              : context.findRecordedDigest(end));
    });
  }

  private void collectResult(String site) throws InterruptedException {
    Transfer transfer = runningTransfers.get(site);
    if (transfer == null || !transfer.task().isDone()) {
      return;
    }
    runningTransfers.remove(site);
    try {
      var _ = TaskGroup.awaitResult(transfer.task());
      finishedTransfers.put(site, transfer);
      storageFailure = null;
    } catch (SiteUnavailableException e) {
      LOGGER.warn("Continuing without a site: {}", e.getMessage());
    } catch (IOException e) {
      storageFailure = e;
    }
  }
}
