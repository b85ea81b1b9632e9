package org.ruvale.aggregator.session;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.groupingBy;

import com.google.common.collect.Maps;
import com.google.common.hash.HashCode;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import org.ruvale.aggregator.column.ChunkShare;
import org.ruvale.aggregator.column.RowShareStore;
import org.ruvale.aggregator.column.ShareRequest;
import org.ruvale.aggregator.column.SiteContribution;
import org.ruvale.engine.LoadedQuery;
import org.ruvale.engine.TaskFutures;
import org.ruvale.engine.column.Column;
import org.ruvale.mpc.party.CorruptShareException;
import org.ruvale.wire.ControlWatermark;

/** Fetches each column of a site once in an attempt, whichever leases need it. Thread-safe. */
final class SessionFetches {
  private record Key(String site, HashCode column) {}

  private final RowShareStore store;
  private final StandbyClient standby;
  private final LoadedQuery query;
  private final Runnable checkActive;
  private final Map<Key, CompletableFuture<List<ChunkShare>>> fetches = new HashMap<>();
  private final Set<Key> verifiedKeys = ConcurrentHashMap.newKeySet();

  SessionFetches(
      RowShareStore store, StandbyClient standby, LoadedQuery query, Runnable checkActive) {
    this.store = store;
    this.standby = standby;
    this.query = query;
    this.checkActive = checkActive;
  }

  StandbyClient getStandby() {
    return standby;
  }

  /** Returns for each site the future chunks of each column. */
  synchronized Map<ControlWatermark, CompletableFuture<List<List<ChunkShare>>>> fetchColumns(
      List<ControlWatermark> sites, List<Column> columns) {
    sites.stream()
        .collect(
            groupingBy(site ->
                IntStream.range(0, columns.size())
                    .filter(index -> !fetches.containsKey(createKey(site, columns.get(index))))
                    .boxed()
                    .toList()))
        .forEach(
            (indexes, group) -> startFetches(group, indexes.stream().map(columns::get).toList()));
    return Maps.toMap(
        sites,
        site ->
            TaskFutures.collectResults(
                columns.stream()
                    .map(column -> requireNonNull(fetches.get(createKey(site, column))))
                    .toList()));
  }

  /** Waits for a site's chunks, and checks each against the site's checksum once in the attempt. */
  List<List<ChunkShare>> awaitIntactChunks(ControlWatermark site, List<Column> columns) {
    List<List<ChunkShare>> chunksByColumn =
        requireNonNull(fetchColumns(List.of(site), columns).get(site)).join();
    for (int index = 0; index < columns.size(); index++) {
      if (!verifiedKeys.contains(createKey(site, columns.get(index)))
          && !chunksByColumn.get(index).stream().allMatch(ChunkShare::isIntact)) {
        store.invalidateColumn(columns.get(index));
        throw new CorruptShareException(
            "a site's share for another worker differs from its checksum");
      }
      verifiedKeys.add(createKey(site, columns.get(index)));
    }
    return chunksByColumn;
  }

  private void startFetches(List<ControlWatermark> sites, List<Column> columns) {
    List<ControlWatermark> liveSites =
        sites.stream().filter(x -> !standby.replacesSite(x)).toList();
    var liveContributions =
        store
            .requestContributions(
                new ShareRequest(query.request(), liveSites, columns, checkActive))
            .iterator();
    for (ControlWatermark site : sites) {
      CompletableFuture<SiteContribution> contribution =
          standby.replacesSite(site)
              ? standby.requestContribution(site, columns)
              : liveContributions.next();
      for (int column = 0; column < columns.size(); column++) {
        int columnIndex = column;
        fetches.put(
            createKey(site, columns.get(column)),
            contribution.thenApply(all -> all.chunksByColumn().get(columnIndex)));
      }
    }
  }

  private static Key createKey(ControlWatermark site, Column column) {
    return new Key(site.getSite(), column.digest());
  }
}
