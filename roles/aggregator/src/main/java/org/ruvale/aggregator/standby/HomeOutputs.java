package org.ruvale.aggregator.standby;

import static java.util.Objects.requireNonNull;

import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.ruvale.aggregator.column.ChunkShare;
import org.ruvale.transport.SessionFailure;
import org.ruvale.wire.AggregatorFailure.Kind;

/**
 * The columns that row owners have requested of this worker's home triple in one attempt, and this
 * operator's shares of them. Thread-safe.
 */
public final class HomeOutputs {
  private final CompletableFuture<Boolean> end = new CompletableFuture<>();
  private final CompletableFuture<Set<SiteChunk>> agreedChunks = new CompletableFuture<>();
  private final Map<Integer, CompletableFuture<Map<SiteChunk, ChunkShare>>> sharesByColumn =
      new HashMap<>();
  private final BitSet requestedColumns = new BitSet();
  private final BitSet takenColumns = new BitSet();
  private CompletableFuture<Boolean> nextRequest = new CompletableFuture<>();

  /**
   * Returns for each column the shares of {@code chunks}, once the triple has evaluated it.
   *
   * @param columnIndexes of columns of which this operator holds a share
   * @throws SessionFailure if the session has failed, or its workers lack one of the chunks
   */
  public List<List<ChunkShare>> awaitColumns(List<SiteChunk> chunks, List<Integer> columnIndexes) {
    Set<SiteChunk> agreed = awaitResult(agreedChunks);
    for (SiteChunk chunk : chunks) {
      if (!agreed.contains(chunk)) {
        throw SessionFailure.forSite(
            Kind.SITE_UNAVAILABLE,
            chunk.site(),
            "Site %s is unavailable, and the workers have no common standby shares of the query's rows and columns"
                .formatted(chunk.site()));
      }
    }
    BitSet request = new BitSet();
    columnIndexes.forEach(request::set);
    addRequest(request);
    return columnIndexes.stream()
        .map(index -> awaitResult(getColumn(index)))
        .map(shares -> chunks.stream().map(chunk -> requireNonNull(shares.get(chunk))).toList())
        .toList();
  }

  synchronized void addRequest(BitSet columnIndexes) {
    requestedColumns.or(columnIndexes);
    if (!requestedColumns.equals(takenColumns)) {
      nextRequest.complete(true);
    }
  }

  /** Returns the requested columns that no earlier call has returned, once there is one. */
  synchronized CompletableFuture<BitSet> takeRequests() {
    return nextRequest.thenApply(_ -> takeNewColumns());
  }

  void setAgreedChunks(Collection<SiteChunk> chunks) {
    agreedChunks.complete(Set.copyOf(chunks));
  }

  void addColumn(int columnIndex, Map<SiteChunk, ChunkShare> shares) {
    getColumn(columnIndex).complete(shares);
  }

  /** Fails all waits for what the session has not computed. */
  void fail(SessionFailure failure) {
    end.completeExceptionally(failure);
  }

  private synchronized BitSet takeNewColumns() {
    BitSet columns = (BitSet) requestedColumns.clone();
    columns.andNot(takenColumns);
    takenColumns.or(columns);
    nextRequest = new CompletableFuture<>();
    return columns;
  }

  private synchronized CompletableFuture<Map<SiteChunk, ChunkShare>> getColumn(int columnIndex) {
    return sharesByColumn.computeIfAbsent(columnIndex, _ -> new CompletableFuture<>());
  }

  private <T> T awaitResult(CompletableFuture<T> future) {
    try {
      CompletableFuture.anyOf(future, end).join();
      return future.join();
    } catch (CompletionException e) {
      throw e.getCause() instanceof SessionFailure failure ? failure : e;
    }
  }
}
