package org.ruvale.aggregator.standby;

import com.google.protobuf.InvalidProtocolBufferException;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.ruvale.aggregator.column.SiteContribution;
import org.ruvale.aggregator.session.SiteFetches;
import org.ruvale.engine.LeasedChunks;
import org.ruvale.engine.TripleChannel;
import org.ruvale.engine.column.Column;
import org.ruvale.node.NodeContext;
import org.ruvale.transport.SessionFailure;
import org.ruvale.wire.AggregatorFailure.Kind;
import org.ruvale.wire.ControlWatermark;
import org.ruvale.wire.StandbyVote;

/**
 * Computes a site's contribution from its standby shares if it does not answer or has set {@code
 * standby_always}. They are a sharing of the same planes as the site's, so the result is the same.
 */
public record StandbyContributions(
    NodeContext context, StandbyStore store, Executor computeThreads) {
  private static final SecureRandom RANDOM = new SecureRandom();

  public boolean hasShares(ControlWatermark site) {
    return store.findShares(site.getSite()).isPresent();
  }

  public Fallback createFallback(
      LeasedChunks leased, List<Column> columns, TripleChannel channel, SiteFetches fetches) {
    return new Fallback(this, leased, columns, channel, fetches);
  }

  /** The standby shares that one session can use. */
  public static final class Fallback {
    private final StandbyContributions source;
    private final List<Column> columns;
    private final TripleChannel channel;
    private final SiteFetches fetches;
    private final Map<ControlWatermark, SiteShares> sharesBySite = new LinkedHashMap<>();
    private final Map<ControlWatermark, CompletableFuture<SiteContribution>> evaluations =
        new LinkedHashMap<>();

    private Fallback(
        StandbyContributions source,
        LeasedChunks leased,
        List<Column> columns,
        TripleChannel channel,
        SiteFetches fetches) {
      this.source = source;
      this.columns = columns;
      this.channel = channel;
      this.fetches = fetches;
      for (ControlWatermark site : leased.watermarks()) {
        source.store.findShares(site.getSite()).ifPresent(shares -> sharesBySite.put(site, shares));
      }
    }

    public boolean hasShares(ControlWatermark site) {
      return sharesBySite.containsKey(site);
    }

    /**
     * Agrees with the peers on the sites to replace, in one round, and returns their evaluations.
     */
    public Map<ControlWatermark, CompletableFuture<SiteContribution>> startEvaluations() {
      sharesBySite.keySet().stream()
          .filter(site -> !source.store.isAlwaysUsed(site.getSite()))
          .forEach(fetches::startOptionalFetch);
      Map<ControlWatermark, StandbyOffer> offers = new LinkedHashMap<>();
      var ownVote = StandbyVote.newBuilder().setGeneration(RANDOM.nextLong());
      sharesBySite.forEach((site, shares) -> {
        boolean needed = !fetches.isStarted(site) || !fetches.awaitAnswer(site);
        var offer =
            new StandbyOffer(
                site,
                columns,
                source.context.network().dictionary().withEventTypes(),
                shares,
                source.store.getCodeMatches());
        offers.put(site, offer);
        ownVote.putSites(site.getSite(), offer.createVote(needed));
      });
      List<StandbyVote> votes = exchangeVotes(ownVote.build());
      offers.forEach((site, offer) ->
          offer.countVotes(votes).ifPresent(agreement -> startEvaluation(site, offer, agreement)));
      return evaluations;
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
