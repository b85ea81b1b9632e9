package org.ruvale.aggregator.session;

import static java.util.Objects.requireNonNull;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.ruvale.aggregator.column.SiteContribution;
import org.ruvale.engine.LeasedChunks;
import org.ruvale.engine.TripleChannel;
import org.ruvale.engine.column.Column;
import org.ruvale.transport.SessionFailure;
import org.ruvale.wire.AggregatorFailure.Kind;
import org.ruvale.wire.ControlWatermark;

/** One session's requests to the sites. Only the session's thread uses it. */
public final class SiteFetches {
  private final LiveContributions live;
  private final LeasedChunks leased;
  private final List<Column> heldColumns;
  private final TripleChannel channel;
  private final Map<ControlWatermark, CompletableFuture<SiteContribution>> fetches =
      new HashMap<>();

  SiteFetches(
      LiveContributions live,
      LeasedChunks leased,
      List<Column> heldColumns,
      TripleChannel channel) {
    this.live = live;
    this.leased = leased;
    this.heldColumns = heldColumns;
    this.channel = channel;
  }

  public boolean isStarted(ControlWatermark site) {
    return fetches.containsKey(site);
  }

  CompletableFuture<SiteContribution> getFetch(ControlWatermark site) {
    return requireNonNull(fetches.get(site));
  }

  void startFetches(List<ControlWatermark> sites) {
    startFetches(sites, channel::checkOpen);
  }

  private void startFetches(List<ControlWatermark> sites, Runnable checkActive) {
    var futures = live.requestContributions(leased, sites, heldColumns, checkActive);
    for (int i = 0; i < sites.size(); i++) {
      addFetch(sites.get(i), futures.get(i));
    }
  }

  void addFetch(ControlWatermark site, CompletableFuture<SiteContribution> contribution) {
    fetches.put(site, contribution);
  }

  /** Starts a fetch that fails as soon as all replicas miss their probes. */
  public void startOptionalFetch(ControlWatermark site) {
    try {
      startFetches(
          List.of(site),
          () -> {
            channel.checkOpen();
            live.store().checkReachable(site.getSite());
          });
    } catch (SessionFailure e) {
      fetches.put(site, CompletableFuture.failedFuture(e));
    }
  }

  /** Returns false if the site is unavailable. Any other failure, such as a refusal, is thrown. */
  public boolean awaitAnswer(ControlWatermark site) {
    try {
      channel.awaitResult(getFetch(site));
      return true;
    } catch (SessionFailure e) {
      channel.checkOpen();
      if (e.getFailure().getKind() != Kind.SITE_UNAVAILABLE) {
        throw e;
      }
      return false;
    }
  }
}
