package org.ruvale.aggregator.session;

import static java.util.Objects.requireNonNullElseGet;

import java.util.List;
import org.ruvale.aggregator.standby.StandbyContributions;
import org.ruvale.engine.InputPlan;
import org.ruvale.engine.LeasedChunks;
import org.ruvale.engine.TaskFutures;
import org.ruvale.engine.TripleChannel;
import org.ruvale.engine.column.Column;
import org.ruvale.wire.ControlWatermark;

/** Fetches the sites' 2-of-2 shares in row order, with standby shares as the fallback. */
public record ContributionSource(LiveContributions live, StandbyContributions standby) {
  /**
   * Returns the shares of each site in {@code leased.watermarks()}, or throws a {@code
   * SessionFailure}. All three workers call it at the same step with the same {@code plan}, so it
   * may communicate over {@code channel}.
   */
  FetchedShares collectContributions(
      LeasedChunks leased, InputPlan plan, RowExchange exchange, TripleChannel channel) {
    List<Column> columns =
        plan.missingSlicesByColumn().keySet().stream().map(leased.columns()::get).toList();
    if (columns.isEmpty()) {

      return new FetchedShares(List.of(), List.of(), List.of(), List.of());
    }
    List<Column> heldColumns =
        columns.stream().filter(column -> column.absentParty() != channel.getPartyIndex()).toList();
    SiteFetches fetches = new SiteFetches(live, leased, heldColumns, channel);
    StandbyContributions.Fallback fallback =
        standby.createFallback(leased, columns, channel, fetches);

    // A triple decides alone whether to replace a site, so it also fetches such sites itself.
    List<ControlWatermark> sitesWithoutStandby =
        leased.watermarks().stream().filter(site -> !fallback.hasShares(site)).toList();
    List<ColumnGroup> groups = ColumnGroup.groupColumns(leased, plan, channel.getPartyIndex());
    RowExchange.Requests requests = exchange.requestRows(sitesWithoutStandby, heldColumns, groups);
    requests.ownSites().forEach(fetches::addFetch);
    List<ControlWatermark> localSites =
        leased.watermarks().stream()
            .filter(site -> fetches.isStarted(site) || !sitesWithoutStandby.contains(site))
            .toList();
    var evaluations = fallback.startEvaluations();
    List<ControlWatermark> liveSites =
        localSites.stream().filter(site -> !evaluations.containsKey(site)).toList();
    fetches.startFetches(liveSites.stream().filter(site -> !fetches.isStarted(site)).toList());

    var contributions =
        TaskFutures.collectResults(
            localSites.stream()
                .map(site ->
                    requireNonNullElseGet(evaluations.get(site), () -> fetches.getFetch(site)))
                .toList());
    var shares =
        new FetchedShares(
            heldColumns,
            groups,
            channel.awaitResult(contributions),
            channel.awaitResult(requests.forwardedSites()));
    live.verifyShares(
        shares, liveSites.stream().map(site -> fetches.getFetch(site).join()).toList(), channel);
    return shares;
  }
}
