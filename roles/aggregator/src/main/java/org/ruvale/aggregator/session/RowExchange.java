package org.ruvale.aggregator.session;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.ruvale.aggregator.column.SiteContribution;
import org.ruvale.config.NodeDescriptor;
import org.ruvale.engine.LeasedChunks;
import org.ruvale.engine.Session;
import org.ruvale.engine.TaskFutures;
import org.ruvale.engine.column.Column;
import org.ruvale.wire.ControlWatermark;

/**
 * Gets a lease's rows from their owners. Each site has one owner in each operator, which calls the
 * site for all of its rows, and forwards to each lease only the rows of the slices that it lacks.
 */
record RowExchange(
    Session session,
    RowClient client,
    SessionFetches fetches,
    LeasedChunks leased,
    List<NodeDescriptor> owners) {
  record Requests(
      Map<ControlWatermark, CompletableFuture<SiteContribution>> ownSites,
      CompletableFuture<List<ForwardedSite>> forwardedSites) {}

  /** Starts to get {@code columns}, which are those of {@code groups}, from {@code sites}. */
  Requests requestRows(
      List<ControlWatermark> sites, List<Column> columns, List<ColumnGroup> groups) {

    Map<ControlWatermark, CompletableFuture<SiteContribution>> ownSites = new HashMap<>();
    List<CompletableFuture<List<ForwardedSite>>> forwarded = new ArrayList<>();
    client
        .groupSites(leased.query().epoch(), sites, columns.isEmpty() ? List.of() : owners)
        .forEach((owner, ownedSites) -> {
          if (owner.name().equals(session.worker().name())) {
            fetches
                .fetchColumns(ownedSites, columns)
                .forEach((site, chunks) ->
                    ownSites.put(
                        site,
                        chunks.thenApply(
                            x -> new SiteContribution(client.getSitePosition(site), x))));
          } else {
            forwarded.add(
                client.requestRows(owner, leased.query(), ownedSites, groups, session.links()));
          }
        });
    return new Requests(
        ownSites,
        TaskFutures.collectResults(forwarded)
            .thenApply(x -> x.stream().flatMap(List::stream).toList()));
  }
}
