package org.ruvale.engine;

import com.google.common.collect.Lists;
import com.google.common.primitives.Longs;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.ruvale.mpc.party.SharedPlane;
import org.ruvale.node.Failpoints;
import org.ruvale.wire.AggregatorEvent;
import org.ruvale.wire.AggregatorHello;
import org.ruvale.wire.AggregatorOutput;
import org.ruvale.wire.AggregatorRelease;

/**
 * One worker's steps in a release. The first triple adds up the winners' sums, inside each
 * operator, and releases nothing unless they count each chunk of the layout exactly once.
 *
 * @param leaseResults of this triple's winners; each implies that this worker has confirmed the
 *     debit
 * @param runningCount the attempt's releases that have all their sums
 */
record ReleaseSession(
    QueryAttempt attempt,
    Session session,
    AggregatorRelease release,
    List<CompletableFuture<LeaseResult>> leaseResults,
    AtomicInteger runningCount) {
  private static final int SUM_LANE = 0;

  void run() {
    TripleChannel channel = session.channel();
    LoadedQuery query = channel.awaitResult(attempt.getQuery());
    boolean isFirstTriple = session.assignment().isFirstTriple();
    // The three workers agree on the winners while the leases run.
    channel.sendHeapSize();
    channel.receiveHeapSizes();
    var _ =
        new Handshake(query.extendDigest(release, new byte[0]), channel)
            .exchangeHellos(AggregatorHello.getDefaultInstance(), Map.of());
    Optional<CompletableFuture<long[]>> noise =
        isFirstTriple ? Optional.of(startNoise(query)) : Optional.empty();
    List<LeaseResult> results = channel.awaitResult(TaskFutures.collectResults(leaseResults));
    session.timer().restartTrace();

    LeasedChunks leased = results.getFirst().leased();
    SumLinks sumLinks =
        new SumLinks(
            isFirstTriple,
            session.assignment().listSumPeers().stream()
                .map(peer -> session.links().openStream(peer, SUM_LANE))
                .toList(),
            query.extendDigest(release, leased.chunkingDigest().asBytes()));
    PartialSums sums = new PartialSums(results.getFirst().sums().length);
    ChunkCoverage coverage = new ChunkCoverage(leased.layoutChunkCount());
    for (LeaseResult result : results) {
      sums.addSums(result.sums());
      result.leased().chunks().forEach(chunk -> coverage.addChunk(chunk.index()));
    }
    sumLinks.collectSums(sums);
    coverage.checkAtFirstTriple(isFirstTriple, sumLinks.streams());

    BatchRunner runner = session.createRunner(query, release.getPartsCount());
    Optional<SharedPlane> output =
        noise
            .map(channel::awaitResult)
            .map(shares ->
                runner.runLane(
                    party -> query.circuit().getRelease().release(party, sums.getSums(), shares)));
    if (query.hasFits()) {
      output = appendFits(runner, results, sumLinks, output, sums);
    }
    session.timer().endPhase("release");
    output.ifPresent(this::sendOutput);
  }

  /** Samples the noise while the leases run. That opens nothing, so it may precede the debit. */
  private CompletableFuture<long[]> startNoise(LoadedQuery query) {
    byte[] contentDigest = query.epoch().getContentDigest().toByteArray();
    return session
        .createRunner(query, release.getPartsCount())
        .startLane(party ->
            query
                .circuit()
                .getRelease()
                .sampleReleaseNoise(party, session.worker().getNoiseKeys(query), contentDigest));
  }

  private Optional<SharedPlane> appendFits(
      BatchRunner runner,
      List<LeaseResult> results,
      SumLinks sumLinks,
      Optional<SharedPlane> released,
      PartialSums sums) {
    // The first triple has all sums now, and tells the others.
    var _ = sumLinks.distributeWords(released.map(_ -> new long[0]), 0);
    runningCount.incrementAndGet();
    try {
      LeaseResult first = results.getFirst();
      FitUnits units = FitUnits.joinUnits(Lists.transform(results, LeaseResult::units));
      return new FitStage(first.leased().query(), runner, first.ticket(), sumLinks, units)
          .appendFits(released, sums);
    } finally {
      runningCount.decrementAndGet();
    }
  }

  private void sendOutput(SharedPlane shares) {
    Failpoints.corruptWord("aggregator.output-share", shares.own());
    var output =
        AggregatorOutput.newBuilder()
            .addAllOwnShare(Longs.asList(shares.own()))
            .addAllPreviousShare(Longs.asList(shares.previous()));
    // The gateway ends the call once it has the shares, which would abort open links.
    session.links().close();
    attempt.getCall().sendEvent(release.getId(), AggregatorEvent.newBuilder().setOutput(output));
  }
}
