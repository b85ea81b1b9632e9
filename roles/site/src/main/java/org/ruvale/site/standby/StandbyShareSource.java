package org.ruvale.site.standby;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.hash.HashFunction;
import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntConsumer;
import org.ruvale.circuit.expression.SlotFormat;
import org.ruvale.node.Caches;
import org.ruvale.query.expression.Input;
import org.ruvale.query.schema.CodeRange;
import org.ruvale.sharing.ColumnSharing;
import org.ruvale.sharing.StandbyChunks;
import org.ruvale.sharing.StandbyLayout;
import org.ruvale.site.columns.ColumnChunk;
import org.ruvale.wire.StandbyChunk;
import org.ruvale.wire.StandbyChunkRequest;
import org.ruvale.wire.StandbyColumn;

/** Encodes the rows of a chunk as the planes of a layout, and shares them. */
public final class StandbyShareSource {
  private record EncodedCode(String normalized, int[] setBits) {}

  private final HashFunction maskFunction;

  // The homes of a chunk ask for it at about the same time.
  private final Cache<StandbyChunkRequest, StandbyChunk> sharings =
      CacheBuilder.newBuilder()
          .concurrencyLevel(1)
          .maximumSize(8)
          .expireAfterWrite(Duration.ofSeconds(30))
          .softValues()
          .build();

  public StandbyShareSource(HashFunction maskFunction) {
    this.maskFunction = maskFunction;
  }

  /**
   * Returns one operator's shares of the first {@code request.row_count} rows of a chunk.
   *
   * @param chainedDigest of the batches up to the one with the last of those rows
   * @throws IllegalArgumentException if a code list does not fit the layout
   */
  public StandbyChunk shareChunk(
      StandbyChunkRequest request,
      StandbyLayout layout,
      ColumnChunk chunk,
      ByteString chainedDigest,
      String operator) {
    return StandbyChunks.selectShares(
        Caches.getOrLoad(
            sharings, request, () -> createSharing(request, layout, chunk, chainedDigest)),
        layout,
        operator);
  }

  private StandbyChunk createSharing(
      StandbyChunkRequest request,
      StandbyLayout layout,
      ColumnChunk chunk,
      ByteString chainedDigest) {
    int planeBytes = StandbyChunks.getPlaneBytes(request.getRowCount());
    ByteBuffer planes = ByteBuffer.allocate(layout.getPlaneCount() * planeBytes);
    for (StandbyColumn column : layout.getColumns()) {
      for (long[] plane : readPlanes(column, chunk, request.getRowCount())) {
        planes.put(ColumnSharing.serializePlanes(new long[][] {plane}, request.getRowCount()));
      }
    }
    return StandbyChunks.splitPlanes(maskFunction, layout, request, chainedDigest, planes.array());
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
    SlotFormat format = StandbySettings.getSlotFormat(column);
    Map<String, EncodedCode> encodings = new HashMap<>();
    List<String> rowCodes = new ArrayList<>();
    chunk.forEachCode(
        column.getName(),
        rowCount,
        (row, slot, code) -> {
          CodeLimits.checkCode(column, slot, code);
          EncodedCode encoded =
              encodings.computeIfAbsent(
                  code,
                  _ -> new EncodedCode(CodeRange.normalizeCode(code), format.listSetBits(code)));
          IntConsumer setBit = bit -> planes[slot * slotWidth + bit][row >>> 6] |= 1L << row;
          for (int bit : encoded.setBits()) {
            setBit.accept(bit);
          }
          if (slot == 0) {
            rowCodes.clear();
          }
          format.forEachMarker(encoded.normalized(), rowCodes, setBit);
          rowCodes.add(encoded.normalized());
        });
    return planes;
  }
}
