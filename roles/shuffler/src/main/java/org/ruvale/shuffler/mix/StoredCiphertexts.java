package org.ruvale.shuffler.mix;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.base.Splitter;
import com.google.common.hash.HashCode;
import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.ruvale.controlclient.NetworkState;
import org.ruvale.shuffler.files.ShufflerFiles;
import org.ruvale.shuffler.ledger.Generation;
import org.ruvale.shuffler.ledger.RecordLedger;
import org.ruvale.shuffler.runtime.OrderedTasks;
import org.ruvale.shuffler.runtime.ShufflerPool;
import org.ruvale.storage.FileStore;
import org.ruvale.wire.ControlBatch;
import org.ruvale.wire.ControlEpoch;
import org.ruvale.wire.ControlWatermark;
import org.ruvale.wire.ShufflerChunk;
import org.ruvale.wire.ShufflerChunkRequest;
import org.ruvale.wire.ShufflerChunkRows;
import org.ruvale.wire.ShufflerGeneration;
import org.ruvale.wire.ShufflerStoreResult;
import org.ruvale.wire.ShufflerTaskServiceGrpc;
import org.ruvale.wire.SiteCiphertextRun;
import org.ruvale.wire.SiteCollisionCounts;
import org.ruvale.wire.SiteCollisionRequest;
import org.ruvale.wire.SiteEncodingRequest;

/**
 * The ciphertexts of some batches. Each file is written and read on the shuffler that owns it, by
 * {@link CiphertextTasks}. Thread-safe.
 */
public final class StoredCiphertexts implements EncodingSource {
  private static final int MAX_FILE_ROWS = 16_384;
  private static final int CONCURRENT_FILE_COUNT = 4;

  private final ShufflerPool pool;
  private final EncodingSource sites;
  private final ShufflerGeneration generation;
  private final List<List<ControlBatch>> batchesBySite;

  /**
   * Opens the files of some batches.
   *
   * @param generation the published one, whose key and salt the ciphertexts have
   * @param batchesBySite batches, or parts of them, by site index
   */
  public StoredCiphertexts(
      ShufflerPool pool,
      EncodingSource sites,
      ShufflerGeneration generation,
      List<List<ControlBatch>> batchesBySite) {
    this.pool = pool;
    this.sites = sites;
    this.generation =
        ShufflerGeneration.newBuilder()
            .setKeyVersion(generation.getKeyVersion())
            .setSalt(generation.getSalt())
            .setBlocks(generation.getBlocks())
            .addAllRowCounts(generation.getRowCountsList())
            .addAllDeferredRows(generation.getDeferredRowsList())
            .setNetworkSize(new Generation(generation, new RecordLedger()).getNetworkSize())
            .build();
    this.batchesBySite = batchesBySite;
  }

  public static long getBatchEnd(ControlBatch batch) {
    return batch.getFirstRow() + batch.getRowCount();
  }

  /** Deletes the files whose first row {@code epoch} contains, except for {@code keptNames}. */
  public static void deletePublishedFiles(
      FileStore files, ControlEpoch epoch, Set<String> keptNames) throws IOException {
    for (String name : files.listNames()) {
      if (name.startsWith(ShufflerFiles.CIPHERTEXTS_PREFIX) && !keptNames.contains(name)) {
        List<String> parts = Splitter.on('.').splitToList(name);
        long firstRow = Long.parseLong(parts.get(2));
        ControlWatermark published = NetworkState.getWatermark(epoch, parts.get(1));
        if (firstRow < published.getRowCount()
            && published.getDeferredList().stream()
                .noneMatch(rows -> rows.getFirstRow() <= firstRow && firstRow < rows.getEndRow())) {
          files.delete(name);
        }
      }
    }
  }

  /** Stores a site's files, and returns whether two shufflers have each. */
  public boolean storeFiles(int siteIndex) throws IOException, InterruptedException {
    List<ShufflerStoreResult> results = new ArrayList<>();
    try (var writes = new OrderedTasks<ShufflerStoreResult>(CONCURRENT_FILE_COUNT, results::add)) {
      for (ShufflerChunk chunk : listChunks(siteIndex, 0, Long.MAX_VALUE)) {
        writes.submitTask(() ->
            pool.callOwner(
                getFileName(chunk), ShufflerTaskServiceGrpc.getStoreCiphertextsMethod(), chunk));
      }
      writes.awaitCompletion();
    }
    return results.stream().allMatch(ShufflerStoreResult::getReplicated);
  }

  /**
   * Fetches the files that {@code isOwned} selects by name, and returns how many nobody supplied.
   */
  public int fetchMissingFiles(CiphertextTasks localFiles, Predicate<String> isOwned)
      throws InterruptedException {
    int missingCount = 0;
    for (int siteIndex = 0; siteIndex < batchesBySite.size(); siteIndex++) {
      missingCount +=
          localFiles.fetchMissingFiles(
              listChunks(siteIndex, 0, Long.MAX_VALUE).stream()
                  .filter(chunk -> isOwned.test(getFileName(chunk)))
                  .toList());
    }
    return missingCount;
  }

  @Override
  public List<SiteCiphertextRun> pullRows(int siteIndex, SiteEncodingRequest request)
      throws IOException, InterruptedException {
    return readChunks(
        pool, listChunks(siteIndex, request.getFirstRow(), request.getEndRow()), request);
  }

  /** Returns the rows of {@code request}, all of which {@code chunks} must have. */
  static List<SiteCiphertextRun> readChunks(
      ShufflerPool pool, List<ShufflerChunk> chunks, SiteEncodingRequest request)
      throws IOException, InterruptedException {
    List<SiteCiphertextRun> runs = new ArrayList<>();
    try (var reads =
        new OrderedTasks<ShufflerChunkRows>(
            CONCURRENT_FILE_COUNT, rows -> runs.addAll(rows.getRunsList()))) {
      for (ShufflerChunk chunk : chunks) {
        reads.submitTask(() -> readChunk(pool, chunk, request));
      }
      reads.awaitCompletion();
    }
    checkState(
        runs.stream().mapToLong(SiteCiphertextRun::getRowCount).sum()
            == request.getEndRow() - request.getFirstRow(),
        "The stored batches of a site lack rows %s to %s",
        request.getFirstRow(),
        request.getEndRow());
    return runs;
  }

  @Override
  public SiteCollisionCounts countCollisions(int siteIndex, SiteCollisionRequest request)
      throws IOException, InterruptedException {
    List<ShufflerChunk> chunks =
        listChunks(siteIndex, request.getEndRow() - 1, request.getEndRow());
    if (chunks.isEmpty()) {
      return sites.countCollisions(siteIndex, request);
    }
    var noRows = SiteEncodingRequest.newBuilder().setNetworkRowCount(request.getNetworkRowCount());
    return readChunk(pool, chunks.getFirst(), noRows.build()).getCollisionCounts();
  }

  @Override
  public Map<String, ByteString> getWrappedKeys(int keyVersion) {
    return sites.getWrappedKeys(keyVersion);
  }

  @Override
  public List<ShufflerChunk> listChunks(int siteIndex, long firstRow, long endRow) {
    List<ShufflerChunk> chunks = new ArrayList<>();
    for (ControlBatch batch : batchesBySite.get(siteIndex)) {
      for (long row = batch.getFirstRow();
          row < Math.min(endRow, getBatchEnd(batch));
          row += MAX_FILE_ROWS) {
        ShufflerChunk chunk =
            ShufflerChunk.newBuilder()
                .setSiteIndex(siteIndex)
                .setBatch(batch)
                .setFirstRow(row)
                .setGeneration(generation)
                .build();
        if (getEndRow(chunk) > firstRow) {
          chunks.add(chunk);
        }
      }
    }
    return chunks;
  }

  static long getEndRow(ShufflerChunk chunk) {
    return Math.min(chunk.getFirstRow() + MAX_FILE_ROWS, getBatchEnd(chunk.getBatch()));
  }

  /** The name covers all that the content depends on, so any intact copy is the expected one. */
  public static String getFileName(ShufflerChunk chunk) {
    HashCode inputs =
        Hashing.sha256()
            .newHasher()
            .putBytes(chunk.getBatch().getChainedDigest().toByteArray())
            .putInt(chunk.getGeneration().getKeyVersion())
            .putBytes(chunk.getGeneration().getSalt().toByteArray())
            .hash();
    return "%s%s.%d.%s"
        .formatted(
            ShufflerFiles.CIPHERTEXTS_PREFIX,
            chunk.getBatch().getSite(),
            chunk.getFirstRow(),
            inputs);
  }

  private static ShufflerChunkRows readChunk(
      ShufflerPool pool, ShufflerChunk chunk, SiteEncodingRequest request)
      throws IOException, InterruptedException {
    return pool.callOwner(
        getFileName(chunk),
        ShufflerTaskServiceGrpc.getReadCiphertextsMethod(),
        ShufflerChunkRequest.newBuilder().setChunk(chunk).setRows(request).build());
  }
}
