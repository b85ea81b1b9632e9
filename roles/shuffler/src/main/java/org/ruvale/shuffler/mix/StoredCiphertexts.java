package org.ruvale.shuffler.mix;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.base.Splitter;
import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.collect.Lists;
import com.google.common.hash.HashCode;
import com.google.common.hash.Hashing;
import com.google.common.util.concurrent.Striped;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.locks.Lock;
import org.ruvale.protocol.control.NetworkState;
import org.ruvale.protocol.mix.TransportCipher;
import org.ruvale.protocol.node.TaskGroup;
import org.ruvale.protocol.wire.ControlBatch;
import org.ruvale.protocol.wire.ControlEpoch;
import org.ruvale.protocol.wire.ShufflerCiphertexts;
import org.ruvale.protocol.wire.ShufflerGeneration;
import org.ruvale.protocol.wire.SiteCiphertextRun;
import org.ruvale.protocol.wire.SiteCollisionCounts;
import org.ruvale.protocol.wire.SiteCollisionRequest;
import org.ruvale.protocol.wire.SiteEncodingRequest;
import org.ruvale.shuffler.files.ShufflerFiles;
import org.ruvale.shuffler.ledger.Generation;
import org.ruvale.shuffler.ledger.RecordLedger;
import org.ruvale.storage.CorruptFileException;
import org.ruvale.storage.FileFormat;
import org.ruvale.storage.FileStore;
import org.ruvale.storage.MappedFile;
import org.ruvale.storage.ReplicatedStore;
import org.ruvale.storage.StoredFile;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The ciphertexts of batches that are in no epoch, in the shufflers' files. A file that no shuffler
 * has is pulled from its site. Thread-safe.
 */
public final class StoredCiphertexts implements EncodingSource {
  private static final Logger LOGGER = LoggerFactory.getLogger(StoredCiphertexts.class);
  private static final FileFormat FORMAT = new FileFormat("ciphertexts", 1);
  private static final int MAX_FILE_ROWS = 16_384;
  private static final int CONCURRENT_FILE_COUNT = 4;

  private final ReplicatedStore store;
  private final EncodingSource sites;
  private final ShufflerGeneration generation;
  private final List<List<ControlBatch>> batchesBySite;

  /** Consecutive mixes read the same file of each site. */
  private final Cache<String, ShufflerCiphertexts> recentFiles;

  private final Striped<Lock> loadLocks = Striped.lazyWeakLock(1024);

  /** The rows of one file. */
  private record Chunk(int siteIndex, ControlBatch batch, long firstRow) {
    long getEndRow() {
      return Math.min(firstRow + MAX_FILE_ROWS, getBatchEnd(batch));
    }
  }

  /**
   * Opens the files of some batches.
   *
   * @param generation the published one, whose key and salt the ciphertexts have
   * @param batchesBySite consecutive batches after that generation, by site index
   */
  public StoredCiphertexts(
      ReplicatedStore store,
      EncodingSource sites,
      ShufflerGeneration generation,
      List<List<ControlBatch>> batchesBySite) {
    this.store = store;
    this.sites = sites;
    this.generation = generation;
    this.batchesBySite = batchesBySite;
    recentFiles =
        CacheBuilder.newBuilder()
            .concurrencyLevel(1)
            .maximumSize(2L * batchesBySite.size())
            .build();
  }

  public static long getBatchEnd(ControlBatch batch) {
    return batch.getFirstRow() + batch.getRowCount();
  }

  /** Deletes the files of the batches that {@code epoch} contains. */
  public static void deletePublishedFiles(FileStore files, ControlEpoch epoch) throws IOException {
    for (String name : files.listNames()) {
      if (name.startsWith(ShufflerFiles.CIPHERTEXTS_PREFIX)) {
        List<String> parts = Splitter.on('.').splitToList(name);
        if (Long.parseLong(parts.get(2))
            < NetworkState.getWatermark(epoch, parts.get(1)).getRowCount()) {
          files.delete(name);
        }
      }
    }
  }

  /** Pulls a site's files that this node lacks, and returns all of that site's files. */
  public List<StoredFile> storeFiles(int siteIndex) throws IOException, InterruptedException {
    List<StoredFile> files = new ArrayList<>();
    for (List<Chunk> chunks :
        Lists.partition(listChunks(siteIndex, 0, Long.MAX_VALUE), CONCURRENT_FILE_COUNT)) {
      try (TaskGroup tasks = new TaskGroup()) {
        files.addAll(
            TaskGroup.awaitResults(
                chunks.stream().map(chunk -> tasks.startTask(() -> storeFile(chunk))).toList()));
      }
    }
    return files;
  }

  /** Fetches the files that this node lacks, and returns how many nobody supplied. */
  public int fetchMissingFiles() throws InterruptedException {
    int missingCount = 0;
    for (int siteIndex = 0; siteIndex < batchesBySite.size(); siteIndex++) {
      List<Chunk> missingChunks = new ArrayList<>(listChunks(siteIndex, 0, Long.MAX_VALUE));
      missingChunks.removeIf(chunk -> store.getLocalStore().contains(getFileName(chunk)));
      missingCount += missingChunks.size();
      try {
        for (Chunk chunk : missingChunks) {
          var _ = loadFile(chunk);
          missingCount--;
        }
      } catch (IOException e) {
        LOGGER.debug("Ciphertexts are missing: {}", e.getMessage());
      }
    }
    return missingCount;
  }

  @Override
  public List<SiteCiphertextRun> pullRows(int siteIndex, SiteEncodingRequest request)
      throws IOException, InterruptedException {
    List<SiteCiphertextRun> runs = new ArrayList<>();
    for (Chunk chunk : listChunks(siteIndex, request.getFirstRow(), request.getEndRow())) {
      for (SiteCiphertextRun run : selectEncoding(loadFile(chunk), request)) {
        long start = Math.max(0, request.getFirstRow() - run.getFirstRow());
        long end = Math.min(run.getRowCount(), request.getEndRow() - run.getFirstRow());
        if (start < end) {
          runs.add(sliceRun(run, (int) start, (int) end));
        }
      }
    }
    checkState(
        runs.stream().mapToLong(SiteCiphertextRun::getRowCount).sum()
            == request.getEndRow() - request.getFirstRow(),
        "The stored batches of site %s lack rows %s to %s",
        siteIndex,
        request.getFirstRow(),
        request.getEndRow());
    return runs;
  }

  @Override
  public SiteCollisionCounts countCollisions(int siteIndex, SiteCollisionRequest request)
      throws IOException, InterruptedException {
    List<Chunk> chunks = listChunks(siteIndex, request.getEndRow() - 1, request.getEndRow());
    if (chunks.isEmpty()) {
      return sites.countCollisions(siteIndex, request);
    }
    ShufflerCiphertexts file = loadFile(chunks.getFirst());
    return isSmallNetwork(file, request.getNetworkRowCount())
        ? file.getCollisionCounts()
        : SiteCollisionCounts.getDefaultInstance();
  }

  @Override
  public Map<String, ByteString> getWrappedKeys(int keyVersion) {
    return sites.getWrappedKeys(keyVersion);
  }

  private List<Chunk> listChunks(int siteIndex, long firstRow, long endRow) {
    List<Chunk> chunks = new ArrayList<>();
    for (ControlBatch batch : batchesBySite.get(siteIndex)) {
      for (long row = batch.getFirstRow();
          row < Math.min(endRow, getBatchEnd(batch));
          row += MAX_FILE_ROWS) {
        Chunk chunk = new Chunk(siteIndex, batch, row);
        if (chunk.getEndRow() > firstRow) {
          chunks.add(chunk);
        }
      }
    }
    return chunks;
  }

  /** The name covers all that the content depends on, so any intact copy is the expected one. */
  private String getFileName(Chunk chunk) {
    HashCode inputs =
        Hashing.sha256()
            .newHasher()
            .putBytes(chunk.batch().getChainedDigest().toByteArray())
            .putInt(generation.getKeyVersion())
            .putBytes(generation.getSalt().toByteArray())
            .hash();
    return "%s%s.%d.%s"
        .formatted(
            ShufflerFiles.CIPHERTEXTS_PREFIX, chunk.batch().getSite(), chunk.firstRow(), inputs);
  }

  private StoredFile storeFile(Chunk chunk) throws IOException, InterruptedException {
    try {
      return store.getLocalStore().verify(getFileName(chunk));
    } catch (NoSuchFileException | CorruptFileException e) {
      return store.getLocalStore().write(getFileName(chunk), FORMAT, pullFile(chunk).toByteArray());
    }
  }

  private ShufflerCiphertexts loadFile(Chunk chunk) throws IOException, InterruptedException {
    String name = getFileName(chunk);
    Lock lock = loadLocks.get(name);
    lock.lockInterruptibly();
    try {
      ShufflerCiphertexts content = recentFiles.getIfPresent(name);
      if (content == null) {
        try (MappedFile file = store.map(name, _ -> true, FORMAT)) {
          content = ShufflerCiphertexts.parseFrom(file.getPayload().asByteBuffer());
        } catch (IOException e) {
          content = pullFile(chunk);
          store.getLocalStore().write(name, FORMAT, content.toByteArray());
        }
        recentFiles.put(name, content);
      }
      return content;
    } finally {
      lock.unlock();
    }
  }

  /**
   * The blocks of a small network depend on batches that may still come, and must be the same for
   * all rows of a mix. So a file has every encoding that its epoch can ask for.
   */
  private ShufflerCiphertexts pullFile(Chunk chunk) throws IOException, InterruptedException {
    int site = chunk.siteIndex();
    long batchEnd = getBatchEnd(chunk.batch());
    Generation published = new Generation(generation, new RecordLedger());
    long minNetworkRowCount =
        Math.max(published.getNetworkSize(), batchEnd - chunk.batch().getReplacingRowCount());
    SiteEncodingRequest.Builder request =
        SiteEncodingRequest.newBuilder()
            .setFirstRow(chunk.firstRow())
            .setEndRow(chunk.getEndRow())
            .setKeyVersion(generation.getKeyVersion())
            .setSalt(generation.getSalt())
            .setNetworkRowCount(minNetworkRowCount);
    List<SiteCiphertextRun> runs = sites.pullRows(site, request.build());
    ShufflerCiphertexts.Builder file = ShufflerCiphertexts.newBuilder();
    long maxSmallRowCount = runs.getFirst().getMaxNetworkRowCount();
    if (maxSmallRowCount == 0) {
      return file.addAllLargeBlocks(runs).build();
    }
    file.addAllNarrowBlocks(runs);
    if (!generation.getBlocks().getNarrow()) {
      file.addAllCoarseBlocks(sites.pullRows(site, request.setCoarseBlocks(true).build()));
    }
    file.addAllLargeBlocks(
        sites.pullRows(site, request.setNetworkRowCount(maxSmallRowCount + 1).build()));
    if (chunk.getEndRow() == batchEnd) {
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
    if (!isSmallNetwork(file, request.getNetworkRowCount())) {
      return file.getLargeBlocksList();
    }
    return request.getCoarseBlocks() ? file.getCoarseBlocksList() : file.getNarrowBlocksList();
  }

  private static SiteCiphertextRun sliceRun(SiteCiphertextRun run, int start, int end) {
    int tokenBytes = TransportCipher.RECORD_TOKEN_BYTES;
    int size = run.getCiphertextSize();
    BitSet withdrawals = BitSet.valueOf(run.getWithdrawals().asReadOnlyByteBuffer());
    return run.toBuilder()
        .setFirstRow(run.getFirstRow() + start)
        .setRowCount(end - start)
        .setRecordTokens(run.getRecordTokens().substring(start * tokenBytes, end * tokenBytes))
        .setCiphertexts(run.getCiphertexts().substring(start * size, end * size))
        .setWithdrawals(ByteString.copyFrom(withdrawals.get(start, end).toByteArray()))
        .build();
  }
}
