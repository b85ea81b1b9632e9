package org.ruvale.shuffler.epoch;

import com.google.protobuf.ByteString;
import io.grpc.StatusRuntimeException;
import java.io.IOException;
import java.nio.file.Files;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.ruvale.controlclient.ControlException;
import org.ruvale.controlclient.ErasureRegisters;
import org.ruvale.controlclient.NetworkState;
import org.ruvale.shuffler.mix.CiphertextTasks;
import org.ruvale.shuffler.mix.StoredCiphertexts;
import org.ruvale.storage.FileStore;
import org.ruvale.wire.ControlBatch;
import org.ruvale.wire.ControlWatermark;
import org.ruvale.wire.ShufflerChunk;
import org.ruvale.wire.ShufflerGeneration;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps this node's share of the published batches' ciphertexts, so that lost linkage state can be
 * rebuilt while a site is down. Without an epoch interval it keeps none. It runs on every shuffler.
 */
public final class CiphertextArchive {
  private static final Logger LOGGER = LoggerFactory.getLogger(CiphertextArchive.class);
  private static final Duration POLL_INTERVAL = Duration.ofSeconds(2);

  /** A pass stops pulling after this time, and the next one follows the latest epoch. */
  private static final Duration MAX_PULL_TIME = Duration.ofMinutes(1);

  /** A file that is pulled again lacks the records that were withdrawn or corrected since. */
  private static final Duration MAX_FILE_AGE = Duration.ofDays(30);

  /** An erasure has the time of its site's clock, and a batch that of control. */
  private static final Duration MAX_CLOCK_OFFSET = Duration.ofDays(1);

  /** A pass lists every file, so passes without a cause are rare. */
  private static final Duration IDLE_PASS_INTERVAL = Duration.ofMinutes(1);

  private final ShufflerContext context;
  private final CiphertextTasks tasks;
  private final FileStore files;
  private final Map<String, List<ControlBatch>> batchesBySite = new HashMap<>();
  private volatile int missingFileCount;

  public CiphertextArchive(ShufflerContext context, CiphertextTasks tasks) {
    this.context = context;
    this.tasks = tasks;
    files = context.files().getStore().getLocalStore();
  }

  /** Opens the published batches, and the acknowledged ones, under the published key and salt. */
  static StoredCiphertexts openForRelink(
      ShufflerContext context, Backlog backlog, ShufflerGeneration generation) {
    return context.openCiphertexts(
        generation,
        site ->
            Stream.concat(
                    filterPublished(context.control().listBatches(site, 0), backlog, site).stream(),
                    backlog.listNewParts(backlog.getAcknowledged(site)).stream())
                .sorted(Comparator.comparingLong(ControlBatch::getFirstRow))
                .toList());
  }

  /** Returns how many of its files this node lacked at the end of the last pass. */
  public int getMissingFileCount() {
    return missingFileCount;
  }

  /** Runs until the thread is interrupted. */
  public void maintainArchive() throws InterruptedException {
    long checkedEpoch = -1;
    long nextPassNanos = System.nanoTime();
    while (true) {
      try {
        NetworkState state = context.control().getState();
        if (state.latestEpoch().getNumber() != checkedEpoch
            || missingFileCount > 0
            || System.nanoTime() - nextPassNanos >= 0) {
          runPass(context.createBacklog(state));
          checkedEpoch = state.latestEpoch().getNumber();
          nextPassNanos = System.nanoTime() + IDLE_PASS_INTERVAL.toNanos();
        }
      } catch (IOException | ControlException | StatusRuntimeException e) {
        LOGGER.warn("Checking the archived ciphertexts failed: {}", e.getMessage());
      } catch (RuntimeException e) {
        LOGGER.error("Checking the archived ciphertexts failed", e);
      }
      Thread.sleep(POLL_INTERVAL);
    }
  }

  private void runPass(Backlog backlog) throws IOException, InterruptedException {
    StoredCiphertexts published =
        context.openCiphertexts(
            context.getPublishedGeneration(backlog),
            site -> backlog.isScheduled() ? listPublishedBatches(backlog, site) : List.of());
    Set<String> names = new HashSet<>();
    List<ShufflerChunk> dueChunks = new ArrayList<>();
    for (int siteIndex = 0; siteIndex < backlog.listSites().size(); siteIndex++) {
      for (ShufflerChunk chunk : published.listChunks(siteIndex, 0, Long.MAX_VALUE)) {
        String name = StoredCiphertexts.getFileName(chunk);
        names.add(name);
        if (context.isOwned(name)) {
          if (!files.contains(name) || isExpired(name)) {
            dueChunks.add(chunk);
          }
        } else if (files.contains(name)) {
          context.files().deleteSurplusCopy(name, context.listOwners(name));
        }
      }
    }
    StoredCiphertexts.deletePublishedFiles(files, backlog.getState().latestEpoch(), names);
    missingFileCount = countMissingFiles(dueChunks);
    pullFiles(dueChunks);
    missingFileCount = countMissingFiles(dueChunks);
  }

  /** In a random order, the two owners of a file rarely both pull it from its site. */
  private void pullFiles(List<ShufflerChunk> chunks) throws InterruptedException {
    Collections.shuffle(chunks);
    long deadlineNanos = System.nanoTime() + MAX_PULL_TIME.toNanos();
    for (ShufflerChunk chunk : chunks) {
      if (System.nanoTime() - deadlineNanos >= 0) {
        return;
      }
      if (!files.contains(StoredCiphertexts.getFileName(chunk))) {
        var _ = tasks.fetchMissingFiles(List.of(chunk));
      } else if (context.sites().isAvailable(chunk.getBatch().getSite())) {
        try {
          tasks.refreshFile(chunk);
        } catch (IOException e) {
          LOGGER.debug("Keeping the old ciphertexts: {}", e.getMessage());
        }
      }
    }
  }

  private int countMissingFiles(List<ShufflerChunk> chunks) {
    return (int)
        chunks.stream()
            .filter(chunk -> !files.contains(StoredCiphertexts.getFileName(chunk)))
            .count();
  }

  private boolean isExpired(String name) throws IOException {
    Instant written = Files.getLastModifiedTime(files.getPath(name)).toInstant();
    return written.plus(MAX_FILE_AGE).isBefore(context.node().clock().instant());
  }

  private List<ControlBatch> listPublishedBatches(Backlog backlog, String site) {
    List<ControlBatch> batches = batchesBySite.computeIfAbsent(site, _ -> new ArrayList<>());
    if (batches.size() < backlog.getPublished(site).getBatchCount()) {
      batches.addAll(context.control().listBatches(site, batches.size()));
    }
    return filterPublished(batches, backlog, site);
  }

  private static List<ControlBatch> filterPublished(
      List<ControlBatch> batches, Backlog backlog, String site) {
    ControlWatermark published = backlog.schedule().getPublished(site);
    long erasureMillis =
        ErasureRegisters.getTimeMillis(backlog.getState(), ErasureRegisters.getRequestKey(site));
    return batches.stream()
        .filter(batch ->
            !published.getExcluded() && NetworkState.containsBatch(published, batch.getSequence()))
        .map(batch -> applyErasure(batch, erasureMillis))
        .toList();
  }

  /**
   * Renames the files of a batch that can have a row of its site's latest erasure, so that all of
   * them are deleted and pulled again. An old file beside a new one would revive an erased record.
   */
  static ControlBatch applyErasure(ControlBatch batch, long erasureMillis) {
    if (erasureMillis == 0
        || batch.getCommittedAtMillis() > erasureMillis + MAX_CLOCK_OFFSET.toMillis()) {
      return batch;
    }
    ByteString suffix = ByteString.copyFromUtf8("erased " + erasureMillis);
    return batch.toBuilder().setChainedDigest(batch.getChainedDigest().concat(suffix)).build();
  }
}
