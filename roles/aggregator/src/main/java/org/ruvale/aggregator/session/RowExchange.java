package org.ruvale.aggregator.session;

import static java.util.Objects.requireNonNull;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.ruvale.aggregator.column.ChunkShare;
import org.ruvale.aggregator.column.Column;
import org.ruvale.aggregator.column.SiteContribution;
import org.ruvale.config.NodeDescriptor;
import org.ruvale.wire.ControlWatermark;

/**
 * Gets a lease's rows from their owners. Each site has one owner in each operator, which calls the
 * site for all of its rows, and forwards to the other workers the rows of their persons.
 */
record RowExchange(
    Session session, SessionFetches fetches, Task task, List<NodeDescriptor> owners) {
  /** Requests the rows of the slices that lack {@code columns}. */
  List<CompletableFuture<SiteContribution>> requestContributions(
      InputPlan plan, List<ControlWatermark> sites, List<Column> columns) {
    RowClient client = session.worker().rowClient();
    Map<ControlWatermark, CompletableFuture<List<List<ChunkShare>>>> chunksBySite = new HashMap<>();
    client
        .groupSites(sites, columns.isEmpty() ? List.of() : owners)
        .forEach((owner, ownedSites) -> {
          if (owner.name().equals(session.worker().name())) {
            chunksBySite.putAll(fetches.fetchColumns(ownedSites, columns));
          } else {
            var rows = client.requestRows(owner, task, plan, ownedSites, columns, session.links());
            for (ControlWatermark site : ownedSites) {
              chunksBySite.put(site, rows.thenApply(all -> all.get(ownedSites.indexOf(site))));
            }
          }
        });
    return sites.stream()
        .map(site ->
            requireNonNull(chunksBySite.get(site))
                .thenApply(chunks -> new SiteContribution(client.getSitePosition(site), chunks)))
        .toList();
  }
}
