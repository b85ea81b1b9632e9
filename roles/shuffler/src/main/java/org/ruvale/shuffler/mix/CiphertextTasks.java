package org.ruvale.shuffler.mix;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.util.concurrent.Striped;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.time.Duration;
import java.util.BitSet;
import java.util.List;
import java.util.TreeMap;
import java.util.concurrent.locks.Lock;
import java.util.function.Predicate;
import org.ruvale.mix.TransportCipher;
import org.ruvale.shuffler.files.ShufflerFiles;
import org.ruvale.shuffler.ledger.Generation;
import org.ruvale.shuffler.ledger.RecordLedger;
import org.ruvale.shuffler.runtime.ShufflerPool;
import org.ruvale.storage.CorruptFileException;
import org.ruvale.storage.FileFormat;
import org.ruvale.storage.FileStore;
import org.ruvale.storage.MappedFile;
import org.ruvale.storage.StoredFile;
import org.ruvale.wire.ShufflerChunk;
import org.ruvale.wire.ShufflerChunkRequest;
import org.ruvale.wire.ShufflerChunkRows;
import org.ruvale.wire.ShufflerCiphertexts;
import org.ruvale.wire.ShufflerGeneration;
import org.ruvale.wire.ShufflerStoreResult;
import org.ruvale.wire.ShufflerTaskServiceGrpc;
import org.ruvale.wire.SiteCiphertextRun;
import org.ruvale.wire.SiteCollisionRequest;
import org.ruvale.wire.SiteEncodingRequest;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * This shuffler's tasks on the files of {@link StoredCiphertexts}. A file that no shuffler has is
 * pulled from its site. Thread-safe.
 */
public final class CiphertextTasks {
  private static final Logger LOGGER = LoggerFactory.getLogger(CiphertextTasks.class);
  private static final FileFormat FORMAT = new FileFormat("ciphertexts", 1);
  private static final long MAX_CACHED_BYTES = 512 << 20;
  private static final Duration MAX_IDLE_TIME = Duration.ofSeconds(3);

  private final ShufflerFiles files;
  private final FileStore localStore;
  private final EncodingSource sites;

  /** Consecutive mixes read the same file of each site. */
  private final Cache<String, ShufflerCiphertexts> recentFiles;

  private final Striped<Lock> loadLocks = Striped.lazyWeakLock(1024);

  /** Creates the tasks and registers them with the pool of {@code files}. */
  public CiphertextTasks(ShufflerFiles files, EncodingSource sites) {
    this.files = files;
    this.sites = sites;
    localStore = files.getStore().getLocalStore();
    ShufflerPool pool = files.getPool();
    recentFiles =
        pool.registerCache(
            CacheBuilder.newBuilder()
                .concurrencyLevel(1)
                .expireAfterAccess(MAX_IDLE_TIME)
                .maximumWeight(MAX_CACHED_BYTES)
                .<String, ShufflerCiphertexts>weigher((_, file) -> file.getSerializedSize())
                .build());
    pool.registerHandler(ShufflerTaskServiceGrpc.getStoreCiphertextsMethod(), this::storeFile);
    pool.registerHandler(ShufflerTaskServiceGrpc.getReadCiphertextsMethod(), this::readRows);
  }

  /**
   * Fetches those of one site's files that this node lacks, and returns how many nobody supplied.
   */
  public int fetchMissingFiles(List<ShufflerChunk> chunks) throws InterruptedException {
    List<ShufflerChunk> missingChunks =
        chunks.stream()
            .filter(chunk -> !localStore.contains(StoredCiphertexts.getFileName(chunk)))
            .toList();
    int missingCount = missingChunks.size();
    try {
      for (ShufflerChunk chunk : missingChunks) {
        recentFiles.invalidate(StoredCiphertexts.getFileName(chunk));
        var _ = loadFile(chunk, _ -> true);
        missingCount--;
      }
    } catch (IOException e) {
      LOGGER.debug("Ciphertexts are missing: {}", e.getMessage());
    }
    return missingCount;
  }

  /** Replaces this node's file with what its site encodes now. */
  public void refreshFile(ShufflerChunk chunk) throws IOException, InterruptedException {
    var _ = loadFile(chunk, _ -> false);
  }

  private ShufflerStoreResult storeFile(ShufflerChunk chunk)
      throws IOException, InterruptedException {
    String name = StoredCiphertexts.getFileName(chunk);
    StoredFile file;
    try {
      file = localStore.verify(name);
    } catch (NoSuchFileException | CorruptFileException e) {
      file = localStore.write(name, FORMAT, pullFile(chunk).toByteArray());
    }
    return ShufflerStoreResult.newBuilder().setReplicated(files.copyToOwners(file)).build();
  }

  private ShufflerChunkRows readRows(ShufflerChunkRequest task)
      throws IOException, InterruptedException {
    SiteEncodingRequest request = task.getRows();
    ShufflerCiphertexts file =
        loadFile(
            task.getChunk(),
            stored ->
                stored.getHasAllSizeClasses()
                    || isSmallNetwork(stored, request.getNetworkRowCount()));
    ShufflerChunkRows.Builder rows = ShufflerChunkRows.newBuilder();
    for (SiteCiphertextRun run : selectEncoding(file, request)) {
      long start = Math.max(0, request.getFirstRow() - run.getFirstRow());
      long end = Math.min(run.getRowCount(), request.getEndRow() - run.getFirstRow());
      if (start < end) {
        rows.addRuns(sliceRun(run, (int) start, (int) end));
      }
    }
    if (isSmallNetwork(file, request.getNetworkRowCount())) {
      rows.setCollisionCounts(file.getCollisionCounts());
    }
    return rows.build();
  }

  /** Pulls the file again if it is missing, or if {@code isUsable} rejects it. */
  private ShufflerCiphertexts loadFile(ShufflerChunk chunk, Predicate<ShufflerCiphertexts> isUsable)
      throws IOException, InterruptedException {
    String name = StoredCiphertexts.getFileName(chunk);
    Lock lock = loadLocks.get(name);
    lock.lockInterruptibly();
    try {
      ShufflerCiphertexts content = recentFiles.getIfPresent(name);
      if (content == null) {
        try (MappedFile file = files.getStore().map(name, _ -> true, FORMAT)) {
          content = ShufflerCiphertexts.parseFrom(file.getPayload().asByteBuffer());
        } catch (IOException e) {
          LOGGER.debug("No shuffler supplies {}: {}", name, e.getMessage());
        }
      }
      if (content == null || !isUsable.test(content)) {
        content = pullFile(chunk);
        localStore.write(name, FORMAT, content.toByteArray());
      }
      recentFiles.put(name, content);
      return content;
    } finally {
      lock.unlock();
    }
  }

  /**
   * The blocks of a size class depend on batches that may still come, and must be the same for all
   * rows of a mix. So a file has every encoding that its epoch can ask for.
   */
  private ShufflerCiphertexts pullFile(ShufflerChunk chunk)
      throws IOException, InterruptedException {
    int site = chunk.getSiteIndex();
    long batchEnd = StoredCiphertexts.getBatchEnd(chunk.getBatch());
    ShufflerGeneration generation = chunk.getGeneration();
    Generation published = new Generation(generation, new RecordLedger());
    long minNetworkRowCount =
        Math.max(published.getNetworkSize(), batchEnd - chunk.getBatch().getReplacingRowCount());
    SiteEncodingRequest.Builder request =
        published
            .createRequest(site, chunk.getFirstRow(), StoredCiphertexts.getEndRow(chunk))
            .setNetworkRowCount(minNetworkRowCount);
    List<SiteCiphertextRun> runs = sites.pullRows(site, request.build());
    ShufflerCiphertexts.Builder file = ShufflerCiphertexts.newBuilder().setHasAllSizeClasses(true);
    boolean isSmall = runs.getFirst().getSmallNetwork();
    if (isSmall && !generation.getBlocks().getNarrow()) {
      file.addAllCoarseBlocks(sites.pullRows(site, request.setCoarseBlocks(true).build()));
    }
    while (runs.getFirst().getMaxNetworkRowCount() > 0) {
      if (runs.getFirst().getSmallNetwork()) {
        file.addAllNarrowBlocks(runs);
      } else {
        file.addAllMidSizeBlocks(runs);
      }
      request.setNetworkRowCount(runs.getFirst().getMaxNetworkRowCount() + 1);
      runs = sites.pullRows(site, request.build());
    }
    file.addAllLargeBlocks(runs);
    if (isSmall && StoredCiphertexts.getEndRow(chunk) == batchEnd) {
      file.setCollisionCounts(
          sites.countCollisions(
              site,
              SiteCollisionRequest.newBuilder()
                  .setEndRow(batchEnd)
                  .setNetworkRowCount(minNetworkRowCount)
                  .build()));
    }
    return file.build();
  }

  private static boolean isSmallNetwork(ShufflerCiphertexts file, long networkRowCount) {
    return file.getNarrowBlocksCount() > 0
        && networkRowCount <= file.getNarrowBlocks(0).getMaxNetworkRowCount();
  }

  private static List<SiteCiphertextRun> selectEncoding(
      ShufflerCiphertexts file, SiteEncodingRequest request) {
    if (isSmallNetwork(file, request.getNetworkRowCount())) {
      return request.getCoarseBlocks() ? file.getCoarseBlocksList() : file.getNarrowBlocksList();
    }
    TreeMap<Long, List<SiteCiphertextRun>> runsByRowLimit =
        file.getMidSizeBlocksList().stream()
            .collect(groupingBy(SiteCiphertextRun::getMaxNetworkRowCount, TreeMap::new, toList()));
    var sizeClass = runsByRowLimit.ceilingEntry(request.getNetworkRowCount());
    return sizeClass == null ? file.getLargeBlocksList() : sizeClass.getValue();
  }

  private static SiteCiphertextRun sliceRun(SiteCiphertextRun run, int start, int end) {
    int tokenBytes = TransportCipher.RECORD_TOKEN_BYTES;
    int size = run.getCiphertextSize();
    BitSet withdrawals = BitSet.valueOf(run.getWithdrawals().asReadOnlyByteBuffer());
    return run.toBuilder()
        .setFirstRow(run.getFirstRow() + start)
        .setRowCount(end - start)
        .clearOrderKeys()
        .addAllOrderKeys(
            run.getOrderKeysCount() == 0 ? List.of() : run.getOrderKeysList().subList(start, end))
        .setRecordTokens(run.getRecordTokens().substring(start * tokenBytes, end * tokenBytes))
        .setCiphertexts(run.getCiphertexts().substring(start * size, end * size))
        .setWithdrawals(ByteString.copyFrom(withdrawals.get(start, end).toByteArray()))
        .build();
  }
}
