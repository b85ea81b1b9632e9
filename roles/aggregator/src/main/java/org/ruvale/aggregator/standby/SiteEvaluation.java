package org.ruvale.aggregator.standby;

import static org.ruvale.sharing.ColumnSharing.CHUNK_ROWS;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.stream.IntStream;
import org.ruvale.aggregator.column.ChunkShare;
import org.ruvale.aggregator.standby.ColumnCircuit.Outputs;
import org.ruvale.engine.BatchRoles;
import org.ruvale.engine.TaskFutures;
import org.ruvale.engine.TripleChannel;
import org.ruvale.engine.column.Column;
import org.ruvale.mpc.party.CorruptShareException;
import org.ruvale.mpc.party.Party;
import org.ruvale.mpc.party.Peer;
import org.ruvale.mpc.party.SharedPlane;
import org.ruvale.sharing.ColumnSharing;
import org.ruvale.transport.SessionFailure;
import org.ruvale.transport.TripleLink;
import org.ruvale.wire.AggregatorFailure.Kind;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Computes one site's 2-of-2 column shares from its standby shares, on a triple of workers. */
final class SiteEvaluation {
  private static final Logger LOGGER = LoggerFactory.getLogger(SiteEvaluation.class);
  private static final int MAX_THREAD_COUNT = 8;

  /** The planes of all threads together; a plane takes 16 KiB. */
  private static final int MAX_PLANE_COUNT = 16 * 1024;

  private final StandbyOffer offer;
  private final StandbyOffer.Agreement agreement;
  private final int partyIndex;
  private final List<ColumnCircuit> circuitByChunk = new ArrayList<>();
  private final Outputs[] outputsByChunk;

  /** Compiles one circuit for each set of cached {@code has_code} calls. */
  SiteEvaluation(StandbyOffer offer, StandbyOffer.Agreement agreement, int partyIndex) {
    this.offer = offer;
    this.agreement = agreement;
    this.partyIndex = partyIndex;
    outputsByChunk = new Outputs[agreement.chunks().size()];
    Map<List<Integer>, ColumnCircuit> circuits = new HashMap<>();
    for (int chunkIndex = 0; chunkIndex < outputsByChunk.length; chunkIndex++) {
      circuitByChunk.add(
          circuits.computeIfAbsent(
              listCachedCalls(chunkIndex),
              cachedCalls ->
                  new ColumnCircuit(
                      partyIndex,
                      offer.getLayout(),
                      offer.getColumns(),
                      offer.getCalls(),
                      cachedCalls)));
    }
  }

  /** Returns the bytes that this worker sends. */
  long countSentBytes() {
    return IntStream.range(0, outputsByChunk.length)
        .mapToLong(index ->
            circuitByChunk.get(index).getSentBitsPerRow() * getWordCount(index) * Long.BYTES)
        .sum();
  }

  /**
   * Starts the evaluation, and returns the future chunks of each column that this operator holds.
   */
  CompletableFuture<List<List<ChunkShare>>> start(TripleChannel channel, Executor computeThreads) {
    long planeCount = circuitByChunk.stream().mapToLong(ColumnCircuit::countPlanes).max().orElse(0);
    int threadCount =
        Math.clamp(
            MAX_PLANE_COUNT / (planeCount + 1),
            1,
            Math.min(MAX_THREAD_COUNT, outputsByChunk.length));
    List<CompletableFuture<Void>> runs = new ArrayList<>();
    for (int thread = 0; thread < threadCount; thread++) {
      TripleLink lane = channel.openLane();
      Party party = channel.createParty(lane);
      party.setReshareTarget(BatchRoles.getReshareTarget(thread));
      int firstChunk = thread;
      runs.add(
          CompletableFuture.runAsync(
              () -> {
                try {
                  evaluateChunks(party, firstChunk, threadCount);
                } catch (CorruptShareException e) {
                  offer.clearCachedMatches();
                  throw e;
                }
                lane.finish();
              },
              computeThreads));
    }
    return TaskFutures.collectResults(runs)
        .thenApply(_ -> {
          cacheMatches();
          return listHeldShares();
        });
  }

  private void evaluateChunks(Party party, int firstChunk, int stride) {

    for (int index = firstChunk; index < outputsByChunk.length; index += stride) {
      List<SharedPlane> cachedMatches = new ArrayList<>();
      for (int call : listCachedCalls(index)) {
        cachedMatches.add(agreement.matches().get(call).chunks().get(index));
      }
      try {
        outputsByChunk[index] =
            circuitByChunk
                .get(index)
                .evaluateChunk(
                    party, agreement.chunks().get(index), getWordCount(index), cachedMatches);
      } catch (IOException e) {
        LOGGER.warn("cannot read standby shares: {}", e.toString());
        throw new SessionFailure(Kind.TRANSIENT, "A worker cannot read its standby shares");
      }
    }
    party.verify();
  }

  private List<Integer> listCachedCalls(int chunkIndex) {
    return IntStream.range(0, agreement.matches().size())
        .filter(call -> chunkIndex < agreement.matches().get(call).chunks().size())
        .boxed()
        .toList();
  }

  private void cacheMatches() {
    int fullChunkCount = (int) (offer.getWatermark() / CHUNK_ROWS);
    for (int call = 0; call < agreement.matches().size(); call++) {
      if (agreement.matches().get(call).chunks().size() < fullChunkCount) {
        List<SharedPlane> chunks = new ArrayList<>();
        for (int index = 0; index < fullChunkCount; index++) {
          chunks.add(outputsByChunk[index].matches().get(call));
        }
        offer.cacheMatch(call, new CodeMatchCache.Entry(agreement.generation(), chunks));
      }
    }
  }

  private List<List<ChunkShare>> listHeldShares() {
    List<List<ChunkShare>> chunksByColumn = new ArrayList<>();
    int endPlane = 0;
    for (Column column : offer.getColumns()) {
      int firstPlane = endPlane;
      endPlane += column.getPlaneCount();
      if (column.absentParty() != partyIndex) {
        chunksByColumn.add(
            IntStream.range(0, outputsByChunk.length)
                .mapToObj(index -> createPairShare(column, index, firstPlane))
                .toList());
      }
    }
    return chunksByColumn;
  }

  /** Of the two holders, one takes its own share and the other the XOR of both of its shares. */
  private ChunkShare createPairShare(Column column, int chunkIndex, int firstPlane) {
    int wordCount = getWordCount(chunkIndex);
    long previousMask = partyIndex == Peer.NEXT.getIndex(column.absentParty()) ? -1 : 0;
    long[] words = new long[column.getPlaneCount() * wordCount];
    for (int plane = 0; plane < column.getPlaneCount(); plane++) {
      SharedPlane shares = outputsByChunk[chunkIndex].columnPlanes().get(firstPlane + plane);
      for (int word = 0; word < wordCount; word++) {
        words[plane * wordCount + word] =
            shares.own()[word] ^ (shares.previous()[word] & previousMask);
      }
    }
    return new ChunkShare(
        agreement.chunks().get(chunkIndex).getChunkId(), getRowCount(chunkIndex), words);
  }

  private int getRowCount(int chunkIndex) {
    return ColumnSharing.getRowCount(chunkIndex, offer.getWatermark());
  }

  private int getWordCount(int chunkIndex) {
    return ColumnSharing.getWordCount(getRowCount(chunkIndex));
  }
}
