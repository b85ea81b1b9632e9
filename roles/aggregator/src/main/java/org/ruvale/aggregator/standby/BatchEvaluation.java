package org.ruvale.aggregator.standby;

import static java.util.Objects.requireNonNull;

import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.ruvale.aggregator.column.ChunkShare;
import org.ruvale.aggregator.standby.ColumnCircuit.Outputs;
import org.ruvale.engine.column.Column;
import org.ruvale.mpc.party.Party;
import org.ruvale.mpc.party.Peer;
import org.ruvale.mpc.party.SharedPlane;
import org.ruvale.query.expression.Input;
import org.ruvale.sharing.StandbyLayout;

/** Computes the 2-of-2 shares of some columns from the standby shares of some chunks. */
final class BatchEvaluation {
  /** More lanes would add connections and threads, and hide no more round trips. */
  private static final int MAX_LANE_COUNT = 16;

  private record CircuitKey(StandbyLayout layout, List<Integer> cachedCalls) {}

  private final List<AgreedChunk> chunks;
  private final List<Column> columns;
  private final List<Input.HasCode> calls;
  private final int partyIndex;
  private final List<ColumnCircuit> circuitByChunk = new ArrayList<>();
  private final Outputs[] outputsByChunk;

  /** Compiles one circuit for each layout and each set of cached {@code has_code} calls. */
  BatchEvaluation(
      List<AgreedChunk> chunks, List<Column> columns, List<String> committee, int partyIndex) {
    this.chunks = chunks;
    this.columns = columns;
    this.partyIndex = partyIndex;
    calls = listCalls(columns);
    outputsByChunk = new Outputs[chunks.size()];
    Map<CircuitKey, ColumnCircuit> circuits = new HashMap<>();
    for (AgreedChunk chunk : chunks) {
      circuitByChunk.add(
          circuits.computeIfAbsent(
              new CircuitKey(chunk.layout(), listCachedCalls(chunk)),
              key ->
                  new ColumnCircuit(
                      committee, partyIndex, key.layout(), columns, calls, key.cachedCalls())));
    }
  }

  static List<Input.HasCode> listCalls(List<Column> columns) {
    return columns.stream()
        .flatMap(column -> column.expression().listInputs().stream())
        .filter(Input.HasCode.class::isInstance)
        .map(Input.HasCode.class::cast)
        .distinct()
        .toList();
  }

  /** Returns the bytes that this worker sends. */
  long countSentBytes() {
    return IntStream.range(0, chunks.size())
        .mapToLong(index -> circuitByChunk.get(index).getSentBitsPerRow() * countPlaneBytes(index))
        .sum();
  }

  /** Returns the memory of one lane. It is equal on the three workers. */
  long countLaneBytes() {
    return IntStream.range(0, chunks.size())
        .mapToLong(index -> circuitByChunk.get(index).countPlanes() * 2 * countPlaneBytes(index))
        .max()
        .orElse(0);
  }

  /** Returns the number of chunks that can be evaluated at the same time in {@code maxBytes}. */
  int countLanes(long maxBytes) {
    return Math.min(
        chunks.size(), Math.clamp(maxBytes / (countLaneBytes() + 1), 1, MAX_LANE_COUNT));
  }

  /** Evaluates and verifies the chunks of one of {@code laneCount} lanes. Lanes run in parallel. */
  void evaluateLane(Party party, int lane, int laneCount) throws IOException {
    for (int index = lane; index < chunks.size(); index += laneCount) {
      AgreedChunk chunk = chunks.get(index);
      List<SharedPlane> cachedMatches =
          listCachedCalls(chunk).stream()
              .map(call -> requireNonNull(chunk.matches().get(calls.get(call))))
              .toList();
      outputsByChunk[index] =
          circuitByChunk
              .get(index)
              .evaluateChunk(party, chunk.file(), chunk.chunk().getWordCount(), cachedMatches);
    }
    party.verify();
  }

  /** Adds the new matches to their chunks and to {@code cache}, after all lanes have finished. */
  void retainMatches(CodeMatchCache cache, long generation) {
    for (int index = 0; index < chunks.size(); index++) {
      AgreedChunk chunk = chunks.get(index);
      for (int call = 0; call < calls.size(); call++) {
        SharedPlane plane = outputsByChunk[index].matches().get(call);
        if (chunk.matches().putIfAbsent(calls.get(call), plane) == null) {
          cache.addEntry(
              chunk.createKey(calls.get(call), partyIndex),
              new CodeMatchCache.Entry(generation, plane));
        }
      }
    }
  }

  /**
   * Returns this operator's share of each chunk of a column, and none if it is not a holder. Of the
   * two holders, one takes its own replicated share and the other the XOR of both of its shares.
   */
  Map<SiteChunk, ChunkShare> createPairShares(int columnIndex, long generation) {
    Column column = columns.get(columnIndex);
    Map<SiteChunk, ChunkShare> shares = new HashMap<>();
    if (column.absentParty() == partyIndex) {
      return shares;
    }
    int firstPlane = columns.subList(0, columnIndex).stream().mapToInt(Column::getPlaneCount).sum();
    long previousMask = partyIndex == Peer.NEXT.getIndex(column.absentParty()) ? -1 : 0;
    ByteString sharingId = ByteString.copyFrom(Longs.toByteArray(generation));
    for (int index = 0; index < chunks.size(); index++) {
      SiteChunk chunk = chunks.get(index).chunk();
      int wordCount = chunk.getWordCount();
      long[] words = new long[column.getPlaneCount() * wordCount];
      for (int plane = 0; plane < column.getPlaneCount(); plane++) {
        SharedPlane output = outputsByChunk[index].columnPlanes().get(firstPlane + plane);
        for (int word = 0; word < wordCount; word++) {
          words[plane * wordCount + word] =
              output.own()[word] ^ (output.previous()[word] & previousMask);
        }
      }
      shares.put(chunk, new ChunkShare(sharingId, chunk.rowCount(), words));
    }
    return shares;
  }

  private List<Integer> listCachedCalls(AgreedChunk chunk) {
    return IntStream.range(0, calls.size())
        .filter(call -> chunk.matches().containsKey(calls.get(call)))
        .boxed()
        .toList();
  }

  private long countPlaneBytes(int index) {
    return (long) chunks.get(index).chunk().getWordCount() * Long.BYTES;
  }
}
