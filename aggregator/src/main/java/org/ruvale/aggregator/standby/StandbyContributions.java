package org.ruvale.aggregator.standby;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.InvalidProtocolBufferException;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.ruvale.aggregator.column.Column;
import org.ruvale.aggregator.column.SiteContribution;
import org.ruvale.aggregator.link.SessionFailure;
import org.ruvale.aggregator.session.ContributionSource;
import org.ruvale.aggregator.session.LiveContributions;
import org.ruvale.aggregator.session.Task;
import org.ruvale.aggregator.session.TaskFutures;
import org.ruvale.aggregator.session.TripleChannel;
import org.ruvale.protocol.node.NodeContext;
import org.ruvale.protocol.wire.AggregatorFailure.Kind;
import org.ruvale.protocol.wire.ControlWatermark;
import org.ruvale.protocol.wire.StandbyVote;

/**
 * Takes each site's contribution from the site, or from its standby shares if it does not answer or
 * has set {@code standby_always}. Both are sharings of the same planes, so the result is the same.
 */
public record StandbyContributions(
    NodeContext context, LiveContributions live, StandbyStore store, Executor computeThreads)
    implements ContributionSource {
  private static final SecureRandom RANDOM = new SecureRandom();

  @Override
  public List<SiteContribution> collectContributions(
      Task task, List<Column> columns, TripleChannel channel) {
    return new Collector(this, task, columns, channel).collectContributions();
  }

  /** The state of one call. */
  private static final class Collector {
    private final StandbyContributions source;
    private final Task task;
    private final List<Column> columns;
    private final List<Column> heldColumns;
    private final TripleChannel channel;
    private final Map<ControlWatermark, CompletableFuture<SiteContribution>> fetches =
        new HashMap<>();
    private final Map<ControlWatermark, CompletableFuture<SiteContribution>> evaluations =
        new LinkedHashMap<>();

    Collector(StandbyContributions source, Task task, List<Column> columns, TripleChannel channel) {
      this.source = source;
      this.task = task;
      this.columns = columns;
      this.channel = channel;
      heldColumns =
          columns.stream()
              .filter(column -> column.absentParty() != channel.getPartyIndex())
              .toList();
    }

    List<SiteContribution> collectContributions() {
      Map<ControlWatermark, SiteShares> sharesBySite = new LinkedHashMap<>();
      task.watermarks()
          .forEach(site ->
              source
                  .store
                  .findShares(site.getSite())
                  .ifPresent(shares -> sharesBySite.put(site, shares)));
      startFetches(
          task.watermarks().stream().filter(site -> !sharesBySite.containsKey(site)).toList());
      sharesBySite.keySet().stream()
          .filter(site -> !source.store.isAlwaysUsed(site.getSite()))
          .forEach(this::startOptionalFetch);
      startEvaluations(sharesBySite);

      List<ControlWatermark> liveSites =
          task.watermarks().stream().filter(site -> !evaluations.containsKey(site)).toList();
      startFetches(liveSites.stream().filter(site -> !fetches.containsKey(site)).toList());
      List<SiteContribution> contributions =
          channel.awaitResult(
              TaskFutures.collectResults(
                  task.watermarks().stream()
                      .map(site -> evaluations.getOrDefault(site, fetches.get(site)))
                      .toList()));
      source.live.verifyShares(
          heldColumns,
          liveSites.stream().map(fetches::get).map(CompletableFuture::join).toList(),
          channel);
      return contributions;
    }

    private void startFetches(List<ControlWatermark> sites) {
      startFetches(sites, channel::checkOpen);
    }

    private void startFetches(List<ControlWatermark> sites, Runnable checkActive) {
      var futures = source.live.requestContributions(task, sites, heldColumns, checkActive);
      for (int i = 0; i < sites.size(); i++) {
        fetches.put(sites.get(i), futures.get(i));
      }
    }

    /** Starts a fetch that fails as soon as all replicas miss their probes. */
    private void startOptionalFetch(ControlWatermark site) {
      try {
        startFetches(
            List.of(site),
            () -> {
              channel.checkOpen();
              source.live.store().checkReachable(site.getSite());
            });
      } catch (SessionFailure e) {
        fetches.put(site, CompletableFuture.failedFuture(e));
      }
    }

    /** Agrees with the peers on the sites to replace, in one round. */
    private void startEvaluations(Map<ControlWatermark, SiteShares> sharesBySite) {
      Map<ControlWatermark, StandbyOffer> offers = new LinkedHashMap<>();
      var ownVote = StandbyVote.newBuilder().setGeneration(RANDOM.nextLong());
      sharesBySite.forEach((site, shares) -> {
        boolean needed = !fetches.containsKey(site) || !awaitAnswer(site);
        var offer =
            new StandbyOffer(
                site,
                columns,
                source.context.network().dictionary(),
                shares,
                source.store.getCodeMatches());
        offers.put(site, offer);
        ownVote.putSites(site.getSite(), offer.createVote(needed));
      });
      List<StandbyVote> votes = exchangeVotes(ownVote.build());
      offers.forEach((site, offer) ->
          offer.countVotes(votes).ifPresent(agreement -> startEvaluation(site, offer, agreement)));
    }

    /**
     * Returns false if the site is unavailable. Any other failure, such as a refusal, is thrown.
     */
    private boolean awaitAnswer(ControlWatermark site) {
      try {
        channel.awaitResult(requireNonNull(fetches.get(site)));
        return true;
      } catch (SessionFailure e) {
        channel.checkOpen();
        if (e.getFailure().getKind() != Kind.SITE_UNAVAILABLE) {
          throw e;
        }
        return false;
      }
    }

    private List<StandbyVote> exchangeVotes(StandbyVote ownVote) {
      List<StandbyVote> votes = new ArrayList<>(List.of(ownVote));
      for (byte[] message : channel.getControlLink().exchangeMessages(ownVote.toByteArray())) {
        try {
          votes.add(StandbyVote.parseFrom(message));
        } catch (InvalidProtocolBufferException e) {
          throw new SessionFailure(Kind.TRANSIENT, "A worker sent a malformed standby vote");
        }
      }
      return votes;
    }

    private void startEvaluation(
        ControlWatermark site, StandbyOffer offer, StandbyOffer.Agreement agreement) {
      var evaluation = new SiteEvaluation(offer, agreement, channel.getPartyIndex());
      var metrics = source.context.metrics();
      metrics.counter("ruvale.aggregator.standby.evaluations").increment();
      metrics
          .counter("ruvale.aggregator.standby.sent.bytes")
          .increment((double) evaluation.countSentBytes());
      int sitePosition = source.context.network().getSitePosition(site.getSite());
      evaluations.put(
          site,
          evaluation
              .start(channel, source.computeThreads)
              .thenApply(chunks -> new SiteContribution(sitePosition, chunks)));
    }
  }
}
