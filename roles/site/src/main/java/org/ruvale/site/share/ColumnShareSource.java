package org.ruvale.site.share;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.ruvale.sharing.ColumnSharing.CHUNK_ROWS;
import static org.ruvale.sharing.MaskStreams.SEED_BYTES;

import com.google.common.base.Suppliers;
import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.collect.ContiguousSet;
import com.google.common.collect.Iterables;
import com.google.common.hash.HashCode;
import com.google.common.hash.HashFunction;
import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongFunction;
import java.util.function.Supplier;
import org.ruvale.circuit.expression.ExpressionCircuit;
import org.ruvale.node.Caches;
import org.ruvale.query.expression.RecordExpression;
import org.ruvale.sharing.ColumnSharing;
import org.ruvale.sharing.MaskStreams;
import org.ruvale.site.columns.ColumnChunk;
import org.ruvale.site.columns.ColumnStore;
import org.ruvale.wire.SiteColumnChunk;

/**
 * Evaluates record expressions for every row below a watermark, and secret-shares them.
 *
 * <p>A chunk's mask seed is a PRF of the protocol version, the committee, the expression, the
 * chained digest of the batch that holds the chunk's last row, the chunk's index and size, and its
 * plaintext. So every replica returns the same bytes, and one mask never covers two values. An
 * operator can get a column's seed in one committee and its masked planes in another, but never
 * under one mask.
 */
public final class ColumnShareSource {
  // Must change with the operators' roles, or one of them could get both shares under one mask.
  private static final int PROTOCOL_VERSION = 3;
  private static final long MAX_CACHED_BYTES = 48 << 20;

  // Long enough for the other operator and the other workers to ask for the same chunk.
  private static final Duration CACHE_LIFETIME = Duration.ofSeconds(10);

  private static final VarHandle WORDS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  private final HashFunction maskFunction;
  private final LongFunction<ByteString> getChainedDigestOfRow;
  private final Cache<ChunkKey, SharedChunk> chunks =
      CacheBuilder.newBuilder()
          .maximumWeight(MAX_CACHED_BYTES)
          .weigher((ChunkKey _, SharedChunk chunk) -> 256 + chunk.maskedPlanes().size())
          .expireAfterWrite(CACHE_LIFETIME)
          .build();

  /** {@code columnDigest} covers the committee too. */
  private record ChunkKey(HashCode columnDigest, int chunkIndex, int rowCount) {}

  private record SharedChunk(
      ByteString chunkId,
      ByteString seed,
      ByteString maskedPlanes,
      long maskChecksum,
      long maskedChecksum) {}

  /**
   * Creates a source with an empty cache.
   *
   * @param getChainedDigestOfRow returns the chained digest of the batches up to a row's batch
   */
  public ColumnShareSource(
      HashFunction maskFunction, LongFunction<ByteString> getChainedDigestOfRow) {
    this.maskFunction = maskFunction;
    this.getChainedDigestOfRow = getChainedDigestOfRow;
  }

  /** Returns one operator's part of each chunk from {@code firstChunk}, computed as it is read. */
  public Iterable<SiteColumnChunk.Builder> shareColumn(
      RecordExpression column,
      ColumnStore.Snapshot snapshot,
      int firstChunk,
      long watermark,
      List<String> committee,
      String operator) {
    // Only the first operator to ask for a chunk evaluates it.
    Supplier<ExpressionCircuit> circuit =
        Suppliers.memoize(() -> ExpressionCircuit.compile(List.of(column.expression())));
    // An erasure changes every chunk's id, so that no operator learns which columns it has changed.
    HashCode columnDigest =
        Hashing.sha256()
            .hashString(snapshot.erasedRowCount() + " " + committee + column.text(), UTF_8);
    ColumnSharing.ShareRole role =
        ColumnSharing.getRole(column.text(), column.getWidth(), committee.indexOf(operator));
    int endChunk = Math.max(firstChunk, ColumnSharing.getChunkCount(watermark));
    return Iterables.transform(
        ContiguousSet.closedOpen(firstChunk, endChunk),
        index -> {
          var key = new ChunkKey(columnDigest, index, ColumnSharing.getRowCount(index, watermark));
          SharedChunk shared =
              Caches.getOrLoad(
                  chunks, key, () -> shareChunk(key, circuit.get(), snapshot.chunks().get(index)));
          var message =
              SiteColumnChunk.newBuilder()
                  .setChunkIndex(index)
                  .setRowCount(key.rowCount())
                  .setPlaneCount(column.getWidth())
                  .setChunkId(shared.chunkId());
          return switch (role) {
            case SEED -> message.setMaskSeed(shared.seed()).setChecksum(shared.maskChecksum());
            case MASKED ->
                message.setMaskedPlanes(shared.maskedPlanes()).setChecksum(shared.maskedChecksum());
            case NONE -> message;
          };
        });
  }

  private SharedChunk shareChunk(ChunkKey key, ExpressionCircuit circuit, ColumnChunk chunk) {
    int wordCount = ColumnSharing.getWordCount(key.rowCount());
    byte[] plaintext =
        ColumnSharing.serializePlanes(
            circuit.evaluate(chunk::readInput, wordCount)[0], key.rowCount());
    long lastRow = (long) key.chunkIndex() * CHUNK_ROWS + key.rowCount() - 1;
    byte[] output =
        maskFunction
            .newHasher()
            .putInt(PROTOCOL_VERSION)
            .putBytes(key.columnDigest().asBytes())
            .putBytes(getChainedDigestOfRow.apply(lastRow).asReadOnlyByteBuffer())
            .putInt(key.chunkIndex())
            .putInt(key.rowCount())
            .putBytes(plaintext)
            .hash()
            .asBytes();
    byte[] seed = Arrays.copyOf(output, SEED_BYTES);
    byte[] masked = new MaskStreams(seed).applyStream(0, plaintext);
    long maskChecksum = 0;
    long maskedChecksum = 0;
    for (int offset = 0; offset < masked.length; offset += Long.BYTES) {
      long word = (long) WORDS.get(masked, offset);
      maskChecksum += word ^ (long) WORDS.get(plaintext, offset);
      maskedChecksum += word;
    }
    return new SharedChunk(
        ByteString.copyFrom(output, SEED_BYTES, output.length - SEED_BYTES),
        UnsafeByteOperations.unsafeWrap(seed),
        UnsafeByteOperations.unsafeWrap(masked),
        maskChecksum,
        maskedChecksum);
  }
}
