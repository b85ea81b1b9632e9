package org.ruvale.aggregator.standby;

import com.google.common.base.Splitter;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.ruvale.config.NodeDescriptor;
import org.ruvale.sharing.ColumnSharing;
import org.ruvale.sharing.StandbyLayout;
import org.ruvale.storage.FileStore;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The chunk files of one site in one layout: those whose home this worker is, and those that it has
 * fetched to stand in for both homes. Thread-safe.
 */
final class SiteShares implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(SiteShares.class);
  private static final int FETCH_THREAD_COUNT = 2;

  /** Running sessions may still read a version that a later one has superseded. */
  private static final Duration DELETION_DELAY = Duration.ofSeconds(10);

  /** A chunk of other homes stays this long after a session has needed it. */
  private static final Duration GUEST_IDLE_TIMEOUT = Duration.ofMinutes(10);

  private static final int HOME_COUNT = 2;

  private final FileStore store;
  private final ChunkFetcher fetcher;
  private final Map<ChunkVersion, ChunkFile> files = new ConcurrentHashMap<>();
  private final Map<ChunkVersion, CompletableFuture<Void>> fetches = new HashMap<>();
  private final Map<ChunkVersion, Long> unusedAtNanos = new HashMap<>();
  private final Map<Integer, Long> usedAtNanos = new ConcurrentHashMap<>();
  private volatile long durableWatermark;
  private final Set<NodeDescriptor> failedSources = ConcurrentHashMap.newKeySet();
  private final ExecutorService fetchThreads =
      Executors.newFixedThreadPool(
          FETCH_THREAD_COUNT, Thread.ofPlatform().name("standby-fetch-", 0).daemon().factory());

  /** Verifies the files of earlier runs, and deletes the corrupt ones. */
  SiteShares(FileStore store, ChunkFetcher fetcher) throws IOException {
    this.store = store;
    this.fetcher = fetcher;
    for (String name : store.listNames()) {
      if (name.startsWith(getFilePrefix())) {
        try {
          List<String> parts =
              Splitter.on('.').splitToList(name.substring(getFilePrefix().length()));
          var version =
              new ChunkVersion(
                  Integer.parseInt(parts.getFirst()), Integer.parseInt(parts.getLast()));
          files.put(version, ChunkFile.openFile(store, name, version));
        } catch (IOException | NumberFormatException e) {
          LOGGER.warn("deleting the unreadable standby file {}: {}", name, e.getMessage());
          store.delete(name);
        }
      }
    }
  }

  StandbyLayout getLayout() {
    return fetcher.layout();
  }

  String getFilePrefix() {
    return fetcher.site() + "." + getLayout().getId() + ".";
  }

  Optional<ChunkFile> findFile(ChunkVersion version) {
    return Optional.ofNullable(files.get(version)).filter(file -> !file.isDamaged());
  }

  void setDurableWatermark(long watermark) {
    durableWatermark = watermark;
  }

  /** Returns the stored versions that have the rows of {@code chunk}, the newest first. */
  List<ChunkFile> listVersions(SiteChunk chunk) {
    if (!isHome(new ChunkVersion(chunk.chunkIndex(), chunk.rowCount()), HOME_COUNT)) {
      usedAtNanos.put(chunk.chunkIndex(), System.nanoTime());
    }
    return files.keySet().stream()
        .filter(x -> x.chunkIndex() == chunk.chunkIndex() && x.rowCount() >= chunk.rowCount())
        .sorted(Comparator.comparingInt(ChunkVersion::rowCount).reversed())
        .flatMap(version -> findFile(version).stream())
        .toList();
  }

  /** Fetches the durable version of {@code chunk} if that has its rows, at any worker. */
  CompletableFuture<Void> storeDurableVersion(SiteChunk chunk) {
    int rowCount = ColumnSharing.getRowCount(chunk.chunkIndex(), durableWatermark);
    return storeVersions(
        rowCount < chunk.rowCount()
            ? List.of()
            : List.of(new ChunkVersion(chunk.chunkIndex(), rowCount)));
  }

  /** Returns the number of rows in the newest stored version of each chunk. */
  long countStoredRows() {
    Map<Integer, Integer> rowCounts = new HashMap<>();
    files.values().stream()
        .filter(file -> !file.isDamaged())
        .map(ChunkFile::getVersion)
        .forEach(version -> rowCounts.merge(version.chunkIndex(), version.rowCount(), Math::max));
    return rowCounts.values().stream().mapToLong(Integer::longValue).sum();
  }

  /** Returns the indexes of the chunks that are stored for exactly {@code watermark}. */
  BitSet listStoredChunks(long watermark) {
    BitSet indexes = new BitSet();
    ChunkVersion.listVersions(watermark).stream()
        .filter(version -> findFile(version).isPresent())
        .forEach(version -> indexes.set(version.chunkIndex()));
    return indexes;
  }

  /**
   * Fetches this worker's missing chunks of exactly {@code watermark}, and completes once all are
   * durable.
   */
  CompletableFuture<Void> storeRows(long watermark, boolean firstHomeOnly) {
    return storeVersions(
        ChunkVersion.listVersions(watermark).stream()
            .filter(version -> findFile(version).isEmpty())
            .filter(version -> isHome(version, firstHomeOnly ? 1 : HOME_COUNT))
            .toList());
  }

  /**
   * Deletes the versions older than those of {@code watermark}, whose chunks of this worker must be
   * stored, and the chunks that have moved to other homes.
   */
  void deleteUnusedVersions(long watermark) throws IOException {
    long now = System.nanoTime();
    // A home that is down or incomplete is asked once in each pass.
    Set<NodeDescriptor> incompleteHomes = new HashSet<>();
    for (ChunkVersion version : List.copyOf(files.keySet())) {
      var durable =
          new ChunkVersion(
              version.chunkIndex(), ColumnSharing.getRowCount(version.chunkIndex(), watermark));
      if (version.rowCount() >= durable.rowCount() && isNeeded(version, now)) {
        unusedAtNanos.remove(version);
      } else if (now - unusedAtNanos.computeIfAbsent(version, _ -> now)
          > DELETION_DELAY.toNanos()) {
        unusedAtNanos.remove(version);
        if (version.rowCount() < durable.rowCount() || isStoredAtHomes(version, incompleteHomes)) {
          files.remove(version);
          store.delete(getFileName(version));
        }
      }
    }
  }

  private boolean isStoredAtHomes(ChunkVersion version, Set<NodeDescriptor> incompleteHomes) {
    for (NodeDescriptor home : fetcher.listOwnHomes(version.chunkIndex())) {
      if (incompleteHomes.contains(home) || !fetcher.hasChunk(home, version)) {
        incompleteHomes.add(home);
        return false;
      }
    }
    return true;
  }

  private boolean isNeeded(ChunkVersion version, long nowNanos) {
    Long usedAt = usedAtNanos.get(version.chunkIndex());
    return isHome(version, HOME_COUNT)
        || (usedAt != null && nowNanos - usedAt < GUEST_IDLE_TIMEOUT.toNanos());
  }

  private boolean isHome(ChunkVersion version, int homeCount) {
    return fetcher.listOwnHomes(version.chunkIndex()).stream()
        .limit(homeCount)
        .anyMatch(fetcher.context().self()::equals);
  }

  private synchronized CompletableFuture<Void> storeVersions(List<ChunkVersion> versions) {
    fetches.values().removeIf(CompletableFuture::isDone);
    List<CompletableFuture<Void>> pending = new ArrayList<>();
    for (ChunkVersion version : versions) {
      if (findFile(version).isEmpty()) {
        pending.add(
            fetches.computeIfAbsent(
                version, _ -> CompletableFuture.runAsync(() -> storeChunk(version), fetchThreads)));
      }
    }
    return CompletableFuture.allOf(pending.toArray(CompletableFuture<?>[]::new));
  }

  /** Returns once no fetch can add a file. */
  @Override
  public void close() {
    fetchThreads.shutdownNow();
    fetchThreads.close();
    synchronized (this) {
      fetches.values().forEach(fetch -> fetch.cancel(false));
    }
  }

  private void storeChunk(ChunkVersion version) {
    try {
      fetcher.fetchChunk(
          version,
          failedSources,
          chunk ->
              files.put(version, ChunkFile.writeFile(store, getFileName(version), version, chunk)));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new CancellationException("the layout's shares are closed");
    }
  }

  private String getFileName(ChunkVersion version) {
    return getFilePrefix() + version.chunkIndex() + "." + version.rowCount();
  }
}
