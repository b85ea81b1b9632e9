package org.ruvale.site.standby;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.ruvale.sharing.MaskStreams.SEED_BYTES;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.hash.HashFunction;
import com.google.common.hash.Hasher;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import org.ruvale.circuit.expression.CodeListCircuit;
import org.ruvale.node.Caches;
import org.ruvale.query.expression.Input;
import org.ruvale.sharing.ColumnSharing;
import org.ruvale.sharing.MaskStreams;
import org.ruvale.sharing.StandbyChunks;
import org.ruvale.sharing.StandbyLayout;
import org.ruvale.site.columns.ColumnChunk;
import org.ruvale.wire.StandbyChunk;
import org.ruvale.wire.StandbyChunkRequest;
import org.ruvale.wire.StandbyColumn;
import org.ruvale.wire.StandbyShare;

/**
 * Splits all planes of a chunk into 2-of-3 replicated shares. As for a record column, the seeds are
 * a PRF of the chunk's identity and plaintext: every replica returns the same shares, and one mask
 * never covers two values. The explicit share rotates with the chunk index.
 */
public final class StandbyShareSource {
  private static final int PROTOCOL_VERSION = 1;

  private final HashFunction maskFunction;

  // All workers ask for the same chunks at about the same time.
  private final Cache<StandbyChunkRequest, StandbyChunk> sharings =
      CacheBuilder.newBuilder()
          .concurrencyLevel(1)
          .maximumSize(4)
          .expireAfterWrite(Duration.ofSeconds(5))
          .softValues()
          .build();

  public StandbyShareSource(HashFunction maskFunction) {
    this.maskFunction = maskFunction;
  }

  /**
   * Returns one operator's two shares of the first {@code request.row_count} rows of a chunk.
   *
   * @param chainedDigest of the batches up to the one with the last of those rows
   * @throws IllegalArgumentException if a code list does not fit the layout
   */
  public StandbyChunk shareChunk(
      StandbyChunkRequest request,
      StandbyLayout layout,
      ColumnChunk chunk,
      ByteString chainedDigest,
      int operatorIndex) {
    return StandbyChunks.selectShares(
        Caches.getOrLoad(
            sharings, request, () -> createSharing(request, layout, chunk, chainedDigest)),
        operatorIndex);
  }

  private StandbyChunk createSharing(
      StandbyChunkRequest request,
      StandbyLayout layout,
      ColumnChunk chunk,
      ByteString chainedDigest) {
    Hasher hasher =
        maskFunction
            .newHasher()
            .putInt(PROTOCOL_VERSION)
            .putString(layout.getId(), UTF_8)
            .putBytes(chainedDigest.asReadOnlyByteBuffer())
            .putInt(request.getChunkIndex())
            .putInt(request.getRowCount());
    int planeBytes = StandbyChunks.getPlaneBytes(request.getRowCount());
    ByteBuffer planes = ByteBuffer.allocate(layout.getPlaneCount() * planeBytes);
    for (StandbyColumn column : layout.getColumns()) {
      for (long[] plane : readPlanes(column, chunk, request.getRowCount())) {
        planes.put(ColumnSharing.serializePlanes(new long[][] {plane}, request.getRowCount()));
      }
    }
    byte[] seeds = hasher.putBytes(planes.array()).hash().asBytes();
    MaskStreams firstMask = new MaskStreams(Arrays.copyOf(seeds, SEED_BYTES));
    MaskStreams secondMask = new MaskStreams(Arrays.copyOfRange(seeds, SEED_BYTES, 2 * SEED_BYTES));
    byte[] plaintext = new byte[planeBytes];
    for (int plane = 0; plane < layout.getPlaneCount(); plane++) {
      planes.get(plane * planeBytes, plaintext);
      planes.put(
          plane * planeBytes,
          secondMask.applyStream(plane, firstMask.applyStream(plane, plaintext)));
    }
    IntFunction<StandbyShare.Builder> createShare =
        offset ->
            StandbyShare.newBuilder()
                .setShareIndex((request.getChunkIndex() + offset) % StandbyChunks.SHARE_COUNT);
    return StandbyChunk.newBuilder()
        .setChunkId(ByteString.copyFrom(maskFunction.hashBytes(seeds).asBytes()))
        .addShares(createShare.apply(0).setPlanes(UnsafeByteOperations.unsafeWrap(planes.array())))
        .addShares(createShare.apply(1).setSeed(ByteString.copyFrom(seeds, 0, SEED_BYTES)))
        .addShares(createShare.apply(2).setSeed(ByteString.copyFrom(seeds, SEED_BYTES, SEED_BYTES)))
        .build();
  }

  private static List<long[]> readPlanes(StandbyColumn column, ColumnChunk chunk, int rowCount) {
    List<long[]> planes = new ArrayList<>();
    planes.add(chunk.readInput(new Input.ColumnPresent(column.getName()))[0]);
    planes.addAll(
        Arrays.asList(
            column.getSlotCount() > 0
                ? readSlots(column, chunk, rowCount)
                : chunk.readInput(new Input.ColumnValue(column.getName()))));
    return planes;
  }

  private static long[][] readSlots(StandbyColumn column, ColumnChunk chunk, int rowCount) {
    int slotWidth = column.getWidth();
    long[][] planes =
        new long[column.getSlotCount() * slotWidth][ColumnSharing.getWordCount(rowCount)];
    var format = new CodeListCircuit.SlotFormat(column.getCodeLength(), column.getSpellingLength());
    Map<String, int[]> setBitsByCode = new HashMap<>();
    chunk.forEachCode(
        column.getName(),
        rowCount,
        (row, slot, code) -> {
          CodeLimits.checkCode(column, slot, code);
          for (int bit :
              setBitsByCode.computeIfAbsent(code, _ -> CodeListCircuit.listSetBits(code, format))) {
            planes[slot * slotWidth + bit][row >>> 6] |= 1L << row;
          }
        });
    return planes;
  }
}
