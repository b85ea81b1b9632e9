package org.ruvale.aggregator.standby;

import com.google.common.base.Splitter;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.Stream;
import org.ruvale.config.NodeDescriptor;
import org.ruvale.sharing.ColumnSharing;
import org.ruvale.sharing.StandbyLayout;
import org.ruvale.storage.FileStore;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The chunk files of one site in one layout. Thread-safe. */
final class SiteShares implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(SiteShares.class);
  private static final int FETCH_THREAD_COUNT = 2;

  /** Running sessions may still read a version that a later one has superseded. */
  private static final Duration DELETION_DELAY = Duration.ofSeconds(10);

  private final FileStore store;
  private final ChunkFetcher fetcher;
  private final Map<ChunkVersion, ChunkFile> files = new ConcurrentHashMap<>();
  private final Map<ChunkVersion, CompletableFuture<Void>> fetches = new HashMap<>();
  private final Map<ChunkVersion, Long> supersededAtNanos = new HashMap<>();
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

  /**
   * Returns each list of chunks that holds the rows below {@code watermark}, the newest first. They
   * differ in the last chunk, which may have later rows too.
   */
  List<List<ChunkFile>> listCoverings(long watermark) {
    List<ChunkVersion> required = ChunkVersion.listVersions(watermark);
    ChunkVersion last = required.getLast();
    List<ChunkFile> fullChunks =
        required.subList(0, last.chunkIndex()).stream()
            .flatMap(version -> findFile(version).stream())
            .toList();
    if (fullChunks.size() < last.chunkIndex()) {
      return List.of();
    }
    return files.keySet().stream()
        .filter(version ->
            version.chunkIndex() == last.chunkIndex() && version.rowCount() >= last.rowCount())
        .sorted(Comparator.comparingInt(ChunkVersion::rowCount).reversed())
        .flatMap(version -> findFile(version).stream())
        .map(file -> Stream.concat(fullChunks.stream(), Stream.of(file)).toList())
        .toList();
  }

  /** Returns the number of rows, from the first on, that are stored without a gap. */
  long countStoredRows() {
    Map<Integer, Integer> rowCounts = new HashMap<>();
    files.values().stream()
        .filter(file -> !file.isDamaged())
        .map(ChunkFile::getVersion)
        .forEach(version -> rowCounts.merge(version.chunkIndex(), version.rowCount(), Math::max));
    int index = 0;
    while (rowCounts.getOrDefault(index, 0) == ColumnSharing.CHUNK_ROWS) {
      index++;
    }
    return (long) index * ColumnSharing.CHUNK_ROWS + rowCounts.getOrDefault(index, 0);
  }

  /** Fetches the missing chunks of exactly {@code watermark}; completes once all are durable. */
  synchronized CompletableFuture<Void> storeRows(long watermark) {
    fetches.values().removeIf(CompletableFuture::isDone);
    List<CompletableFuture<Void>> pending = new ArrayList<>();
    for (ChunkVersion version : ChunkVersion.listVersions(watermark)) {
      if (findFile(version).isEmpty()) {
        pending.add(
            fetches.computeIfAbsent(
                version, _ -> CompletableFuture.runAsync(() -> storeChunk(version), fetchThreads)));
      }
    }
    return CompletableFuture.allOf(pending.toArray(CompletableFuture<?>[]::new));
  }

  /** Deletes the versions older than those of {@code durableWatermark}, which must be stored. */
  synchronized void deleteSupersededVersions(long durableWatermark) throws IOException {
    long now = System.nanoTime();
    for (ChunkVersion version : List.copyOf(files.keySet())) {
      if (version.rowCount() < ColumnSharing.getRowCount(version.chunkIndex(), durableWatermark)
          && now - supersededAtNanos.computeIfAbsent(version, _ -> now)
              > DELETION_DELAY.toNanos()) {
        files.remove(version);
        supersededAtNanos.remove(version);
        store.delete(getFileName(version));
      }
    }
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
      var chunk = fetcher.fetchChunk(version, failedSources);
      files.put(version, ChunkFile.writeFile(store, getFileName(version), version, chunk));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private String getFileName(ChunkVersion version) {
    return getFilePrefix() + version.chunkIndex() + "." + version.rowCount();
  }
}
