package org.ruvale.site.linkage;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.ruvale.mix.TransportCipher.RECORD_TOKEN_BYTES;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.crypto.tink.util.SecretBytes;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.grpc.Status;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.BitSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Supplier;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.ruvale.encoding.Encoder;
import org.ruvale.encoding.EncodingSettings;
import org.ruvale.encoding.Identity;
import org.ruvale.encoding.NameCounts;
import org.ruvale.mix.TransportCipher;
import org.ruvale.node.Caches;
import org.ruvale.security.SecretKeys;
import org.ruvale.site.SiteSecrets;
import org.ruvale.site.log.BatchLog;
import org.ruvale.site.log.LiveRows;
import org.ruvale.site.log.RecordIndex;
import org.ruvale.site.log.RowGroupReference;
import org.ruvale.site.log.StoredBatch;
import org.ruvale.site.segment.RowChanges;
import org.ruvale.wire.SiteCiphertextRun;
import org.ruvale.wire.SiteCollisionCounts;
import org.ruvale.wire.SiteCollisionRequest;
import org.ruvale.wire.SiteEncodingRequest;
import org.ruvale.wire.SiteLiveRowRequest;

/**
 * Encodes and encrypts rows when the shuffler asks for them. Encodings are never stored: they are
 * larger than the records, and a key rotation needs no more than another pull.
 */
public final class EncodingSource {
  /** A batch of this size spans several mixes, so both replicas encode it. */
  private static final int MIN_PREPARED_ROW_COUNT = 100_000;

  /** Longer than any pause between the pulls of one batch. */
  private static final Duration MAX_IDLE_TIME = Duration.ofSeconds(15);

  private final Parameters parameters;
  private final LinkageKeys keys;
  private final BatchLog log;
  private final RecordIndex recordIndex;
  private final NameCountStore nameCountStore;
  private final Cache<Long, NameCounts> nameCountsByHorizon =
      CacheBuilder.newBuilder().maximumSize(2).build();
  private final Cache<Long, Boolean> additionsOnlyBySequence =
      CacheBuilder.newBuilder().maximumSize(64).build();

  /** Consecutive mixes take a few hundred rows each of a small site's row group. */
  private final Cache<RowGroupReference, Identities> recentRowGroups =
      CacheBuilder.newBuilder()
          .concurrencyLevel(1)
          .maximumSize(8)
          .expireAfterAccess(MAX_IDLE_TIME)
          .build();

  /** A transfer alternates between size classes, and a relink runs beside the usual batches. */
  private final Cache<EncoderInputs, WorkerPool> workerPools =
      CacheBuilder.newBuilder()
          .concurrencyLevel(1)
          .maximumSize(4)
          .expireAfterAccess(MAX_IDLE_TIME)
          .build();

  /** At the last {@link #prepareNameCounts}. The rows from before the start need no preparation. */
  private long preparedRowCount = -1;

  /** The inputs of an encoding, beside the row and the keys. */
  public record Parameters(
      String site,
      SiteSecrets secrets,
      EncodingSettings settings,
      List<String> extraIdentifiers,
      int threadCount) {}

  private record EncoderInputs(
      LinkageKeys.Keys keys, ByteString salt, EncodingSettings settings, NameCounts nameCounts) {}

  /** One thread's state, which is expensive to create and therefore reused. */
  private record Worker(Encoder encoder, TransportCipher cipher) {}

  private record WorkerPool(Supplier<Worker> createWorker, Queue<Worker> idleWorkers) {}

  public EncodingSource(
      Parameters parameters,
      LinkageKeys keys,
      BatchLog log,
      RecordIndex recordIndex,
      NameCountStore nameCounts) {
    this.parameters = parameters;
    this.keys = keys;
    this.log = log;
    this.recordIndex = recordIndex;
    nameCountStore = nameCounts;
  }

  /**
   * Returns the requested rows, which the log must hold. Row groups are encoded as they are read.
   */
  public Stream<SiteCiphertextRun> encodeRows(SiteEncodingRequest request) {
    LinkageKeys.Keys versionKeys =
        keys.findKeys(request.getKeyVersion())
            .orElseThrow(() ->
                Status.UNAVAILABLE
                    .withDescription("The site lacks key version " + request.getKeyVersion())
                    .asRuntimeException());
    EncodingSettings settings =
        parameters
            .settings()
            .withNetworkRowCount(request.getNetworkRowCount())
            .withCoarseBlocks(request.getCoarseBlocks());
    Set<String> outdatedIds =
        recordIndex.findLaterRecordIds(
            request.getFirstRow(), request.getEndRow(), request.getLaterLinkedRowsList());
    return log.listAllRowGroups(request.getFirstRow(), request.getEndRow())
        .gather(
            Gatherers.mapConcurrent(
                parameters.threadCount(),
                rowGroup -> {
                  NameCounts nameCounts =
                      Identities.selectNameCounts(
                          getNameCounts(rowGroup.batch().getEndRow()), rowGroup.batch());
                  WorkerPool pool =
                      getWorkerPool(
                          new EncoderInputs(versionKeys, request.getSalt(), settings, nameCounts));
                  Worker worker =
                      Objects.requireNonNullElseGet(pool.idleWorkers().poll(), pool.createWorker());
                  SiteCiphertextRun encoded =
                      encodeRowGroup(rowGroup, request, worker, outdatedIds);
                  pool.idleWorkers().add(worker);
                  return encoded.toBuilder()
                      .setMaxNetworkRowCount(settings.maxRowCount())
                      .setSmallNetwork(settings.smallNetwork())
                      .build();
                }));
  }

  /**
   * Counts the names after a large batch, for which its first pull would otherwise wait several
   * seconds on each replica. One thread calls this in a loop, once the log is complete.
   */
  public void prepareNameCounts() {
    long endRow = log.getRowCount();
    if (preparedRowCount >= 0 && endRow - preparedRowCount >= MIN_PREPARED_ROW_COUNT) {
      var _ = getNameCounts(endRow);
    }
    preparedRowCount = endRow;
  }

  /** Deletes what was derived from rows that have been erased since. */
  public void deleteCaches() throws IOException {
    nameCountStore.deleteCounts();
    nameCountsByHorizon.invalidateAll();
    recentRowGroups.invalidateAll();
  }

  /** Frees the encoders and row groups that no recent pull has used. */
  public void evictIdleEntries() {
    workerPools.cleanUp();
    recentRowGroups.cleanUp();
  }

  /** Counts the collisions of the rows before {@code end_row}, which the log must hold. */
  public SiteCollisionCounts countCollisions(SiteCollisionRequest request) {
    long endRow = request.getEndRow();
    EncodingSettings settings =
        parameters.settings().withNetworkRowCount(request.getNetworkRowCount());
    if (!settings.smallNetwork()) {
      return SiteCollisionCounts.getDefaultInstance();
    }
    BitSet liveRows = recordIndex.findLiveRows(endRow);
    return new SiteCollisionSource(settings, getNameCounts(endRow))
        .countCollisions(readIdentities(liveRows), liveRows.cardinality());
  }

  /** Returns the digest of the requested live rows, which the log must hold. */
  public long computeLiveRowDigest(SiteLiveRowRequest request) {
    return new LiveRows(log, recordIndex).computeDigest(request);
  }

  private NameCounts getNameCounts(long endRow) {
    long discardedRowCount = log.getDiscardedRowCount();
    if (endRow <= discardedRowCount) {
      return NameCounts.EMPTY;
    }
    long horizon = discardedRowCount + NameCounts.getHorizon(endRow - discardedRowCount);
    return Caches.getOrLoad(
        nameCountsByHorizon, horizon, () -> nameCountStore.getCounts(horizon, this::countNames));
  }

  private WorkerPool getWorkerPool(EncoderInputs inputs) {
    return Caches.getOrLoad(
        workerPools,
        inputs,
        () -> {
          Supplier<Encoder> encoders =
              Encoder.createFactory(
                  applySalt(inputs.keys().linkageKey(), inputs.salt()),
                  parameters.site(),
                  inputs.settings(),
                  inputs.nameCounts());
          return new WorkerPool(
              () -> new Worker(encoders.get(), new TransportCipher(inputs.keys().transportKey())),
              new ConcurrentLinkedQueue<>());
        });
  }

  private static SecretBytes applySalt(SecretBytes linkageKey, ByteString salt) {
    return salt.isEmpty()
        ? linkageKey
        : SecretKeys.createKey(
            SecretKeys.createHmac(linkageKey)
                .newHasher()
                .putString("generation salt", UTF_8)
                .putBytes(salt.toByteArray())
                .hash());
  }

  private SiteCiphertextRun encodeRowGroup(
      RowGroupReference rowGroup,
      SiteEncodingRequest request,
      Worker worker,
      Set<String> outdatedIds) {
    long startIndex = request.getFirstRow() - rowGroup.getFirstRow();
    Identities identities =
        Caches.getOrLoad(recentRowGroups, rowGroup, () -> readIdentities(rowGroup));
    SiteCiphertextRun.Builder result =
        createTokenRowGroup(rowGroup, request, identities, outdatedIds);
    BitSet withdrawals = BitSet.valueOf(result.getWithdrawals().asReadOnlyByteBuffer());
    byte[] tokens = result.getRecordTokens().toByteArray();
    byte[] encoding = new byte[worker.encoder().getEncodingBytes()];
    int ciphertextSize = encoding.length + TransportCipher.OVERHEAD_BYTES;
    byte[] ciphertexts = new byte[result.getRowCount() * ciphertextSize];
    for (int index = 0; index < result.getRowCount(); index++) {
      int row = (int) Math.max(0, startIndex) + index;
      if (!withdrawals.get(index)) {
        Identity identity = identities.getEncodedIdentity(row, rowGroup.batch());
        worker.encoder().encode(identity, encoding, 0);
        worker
            .cipher()
            .encrypt(
                tokens, index * RECORD_TOKEN_BYTES, encoding, ciphertexts, index * ciphertextSize);
      }
    }
    return result
        .setCiphertextSize(ciphertextSize)
        .setCiphertexts(UnsafeByteOperations.unsafeWrap(ciphertexts))
        .build();
  }

  /** Returns the requested rows of {@code rowGroup}, without ciphertexts. */
  private SiteCiphertextRun.Builder createTokenRowGroup(
      RowGroupReference rowGroup,
      SiteEncodingRequest request,
      Identities identities,
      Set<String> outdatedIds) {
    long firstRow = Math.max(request.getFirstRow(), rowGroup.getFirstRow());
    int rowCount = (int) (Math.min(request.getEndRow(), rowGroup.getEndRow()) - firstRow);
    byte[] tokens = new byte[rowCount * RECORD_TOKEN_BYTES];
    BitSet withdrawals = new BitSet();
    // A site's name has no colon, so the prefixes of different salts differ.
    String prefix =
        request.getSalt().isEmpty()
            ? parameters.site() + "/"
            : parameters.site()
                + ":"
                + HexFormat.of().formatHex(request.getSalt().toByteArray())
                + "/";
    long[] recordKeys = recordIndex.getKeys(rowGroup);
    SiteCiphertextRun.Builder run = SiteCiphertextRun.newBuilder();
    for (int index = 0; index < rowCount; index++) {
      int row = (int) (firstRow - rowGroup.getFirstRow()) + index;
      String recordId = identities.getRecordId(row);
      run.addOrderKeys(SiteSecrets.getOrderKey(recordKeys[row]));
      // An erased row has an empty id.
      if (firstRow < log.getDiscardedRowCount()
          || recordId.isEmpty()
          || outdatedIds.contains(recordId)) {
        withdrawals.set(index);
        continue;
      }
      parameters
          .secrets()
          .recordTokens()
          .hashBytes((prefix + recordId).getBytes(UTF_8))
          .writeBytesTo(tokens, index * RECORD_TOKEN_BYTES, RECORD_TOKEN_BYTES);
      withdrawals.set(index, identities.isWithdrawal(row));
    }
    return run.setFirstRow(firstRow)
        .setRowCount(rowCount)
        .setAdditionsOnly(
            log.getErasedRows().rowCount() == 0
                && Caches.getOrLoad(
                    additionsOnlyBySequence,
                    rowGroup.batch().entry().getSequence(),
                    () -> hasOnlyAdditions(rowGroup.batch())))
        .setRecordTokens(UnsafeByteOperations.unsafeWrap(tokens))
        .setWithdrawals(ByteString.copyFrom(withdrawals.toByteArray()));
  }

  /**
   * Returns whether the log up to {@code batch} has only added records. Release 0.1.0 did not count
   * a batch's changes.
   */
  private boolean hasOnlyAdditions(StoredBatch batch) {
    try {
      for (long row = 0; row < batch.getEndRow(); row = log.getBatchOfRow(row).getEndRow()) {
        RowChanges changes = log.getBatchOfRow(row).segment().readSummary().changes();
        if (changes == null || changes.added() != log.getBatchOfRow(row).entry().getRowCount()) {
          return false;
        }
      }
      return true;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /**
   * Counts the names of the records that are live in a fixed prefix of the log, so that a row's
   * encoding never changes.
   */
  private NameCounts countNames(long horizon) {
    BitSet liveRows = recordIndex.findLiveRows(horizon);
    NameCounts.Builder builder = NameCounts.builder(liveRows.cardinality());
    var sampledRows = new BitSet();
    for (int row = liveRows.nextSetBit(0), rank = 0; row >= 0; row = liveRows.nextSetBit(row + 1)) {
      if (builder.isSampled(rank++)) {
        sampledRows.set(row);
      }
    }
    readIdentities(sampledRows).forEachOrdered(builder::add);
    return builder.build();
  }

  private Stream<Identity> readIdentities(BitSet rows) {
    return log.listRowGroups(0, rows.length())
        .gather(
            Gatherers.mapConcurrent(
                parameters.threadCount(), rowGroup -> sampleRowGroup(rowGroup, rows)))
        .flatMap(List::stream);
  }

  private List<Identity> sampleRowGroup(RowGroupReference rowGroup, BitSet rows) {
    int firstRow = (int) rowGroup.getFirstRow();
    return rows.get(firstRow, (int) rowGroup.getEndRow()).stream()
        .mapToObj(readIdentities(rowGroup)::getIdentity)
        .toList();
  }

  private Identities readIdentities(RowGroupReference rowGroup) {
    return new Identities(log.readRowGroup(rowGroup), parameters.extraIdentifiers());
  }
}
