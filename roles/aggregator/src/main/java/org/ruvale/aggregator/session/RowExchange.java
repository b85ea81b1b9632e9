package org.ruvale.aggregator.session;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.ruvale.aggregator.column.SiteContribution;
import org.ruvale.config.NodeDescriptor;
import org.ruvale.engine.InputPlan;
import org.ruvale.engine.LeasedChunks;
import org.ruvale.engine.Session;
import org.ruvale.engine.TaskFutures;
import org.ruvale.engine.TripleChannel;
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
  /**
   * Waits for this operator's shares of the columns that {@code plan} lacks, or throws a {@code
   * SessionFailure}.
   */
  FetchedShares collectRows(InputPlan plan) {
    TripleChannel channel = session.channel();
    List<Column> columns =
        plan.missingSlicesByColumn().keySet().stream()
            .map(leased.columns()::get)
            .filter(column -> column.absentParty() != channel.getPartyIndex())
            .toList();
    List<ColumnGroup> groups = ColumnGroup.groupColumns(leased, plan, channel.getPartyIndex());
    List<ControlWatermark> sites = columns.isEmpty() ? List.of() : leased.watermarks();
    List<CompletableFuture<SiteContribution>> ownSites = new ArrayList<>();
    List<CompletableFuture<List<ForwardedSite>>> forwarded = new ArrayList<>();
    client
        .groupSites(leased.query().epoch(), sites, owners)
        .forEach((owner, ownedSites) -> {
          if (owner.name().equals(session.worker().name())) {
            fetches
                .fetchColumns(ownedSites, columns)
                .forEach((site, chunks) ->
                    ownSites.add(
                        chunks.thenApply(
                            x -> new SiteContribution(client.getSitePosition(site), x))));
          } else {
            forwarded.add(
                client.requestRows(owner, leased.query(), ownedSites, groups, session.links()));
          }
        });
    var contributions = TaskFutures.collectResults(ownSites);
    var forwardedSites = TaskFutures.collectResults(forwarded);
    return new FetchedShares(
        columns,
        groups,
        channel.awaitResult(contributions),
        channel.awaitResult(forwardedSites).stream().flatMap(List::stream).toList());
  }
}
