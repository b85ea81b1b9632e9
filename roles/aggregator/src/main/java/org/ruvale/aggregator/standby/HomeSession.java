package org.ruvale.aggregator.standby;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Parser;
import java.io.IOException;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.ruvale.engine.AuxiliarySession;
import org.ruvale.engine.BatchRoles;
import org.ruvale.engine.LoadedQuery;
import org.ruvale.engine.TaskFutures;
import org.ruvale.engine.TripleChannel;
import org.ruvale.engine.Worker;
import org.ruvale.engine.schedule.PrioritySemaphore;
import org.ruvale.mpc.party.CorruptShareException;
import org.ruvale.mpc.party.Party;
import org.ruvale.mpc.party.Peer;
import org.ruvale.query.expression.Input;
import org.ruvale.transport.SessionFailure;
import org.ruvale.transport.TripleLink;
import org.ruvale.wire.AggregatorFailure.Kind;
import org.ruvale.wire.AggregatorStandbyHome;
import org.ruvale.wire.ControlWatermark;
import org.ruvale.wire.StandbyBatch;
import org.ruvale.wire.StandbyVote;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One worker's steps in a home triple, which evaluates each requested column of its chunks once in
 * an attempt. A column has two holders, so the followers pass their row owners' requests to the
 * leader, which names the batches. Nothing is opened.
 */
final class HomeSession {
  private static final Logger LOGGER = LoggerFactory.getLogger(HomeSession.class);
  private static final SecureRandom RANDOM = new SecureRandom();

  private final StandbyEvaluator evaluator;
  private final AuxiliarySession session;
  private final HomeOutputs outputs;
  private final Worker worker;
  private final TripleChannel channel;
  private final LoadedQuery query;
  private final int partyIndex;
  private final List<AgreedChunk> chunks = new ArrayList<>();
  private long generation;

  HomeSession(StandbyEvaluator evaluator, AuxiliarySession session, HomeOutputs outputs) {
    this.evaluator = evaluator;
    this.session = session;
    this.outputs = outputs;
    worker = session.session().worker();
    channel = session.session().channel();
    query = session.query();
    partyIndex = channel.getPartyIndex();
  }

  /** Runs until the session fails, which the end of the attempt causes too. */
  void run(AggregatorStandbyHome home) {
    TripleLink requestLane = channel.openLane();
    agreeOnChunks(home);
    if (partyIndex == 0) {
      for (Peer peer : Peer.values()) {
        session.repeatStep(
            () -> outputs.addRequest(BitSet.valueOf(requestLane.getStream(peer).receiveMessage())));
      }
      while (true) {
        leadBatch(channel.awaitResult(outputs.takeRequests()));
      }
    }
    Peer leader = Peer.NEXT.getIndex(partyIndex) == 0 ? Peer.NEXT : Peer.PREVIOUS;
    session.repeatStep(() ->
        requestLane
            .getStream(leader)
            .sendMessage(channel.awaitResult(outputs.takeRequests()).toByteArray()));
    while (true) {
      StandbyBatch batch =
          parseMessage(
              StandbyBatch.parser(), channel.getControlLink().getStream(leader).receiveMessage());
      evaluateBatch(compileBatch(batch.getColumnIndexesList()), batch);
    }
  }

  /** Finds the versions and the cached matches that all three workers hold, in one round. */
  private void agreeOnChunks(AggregatorStandbyHome home) {
    Map<String, List<SiteShares>> layoutsBySite = new HashMap<>();
    List<SiteChunk> required = new ArrayList<>();
    for (ControlWatermark site : query.watermarks()) {
      if (query.request().getStandbySitesList().contains(site.getSite())) {
        layoutsBySite.put(site.getSite(), evaluator.listUsableShares(site.getSite(), query));
        required.addAll(SiteChunk.listChunks(site, home));
      }
    }
    var _ =
        channel.awaitResult(
            TaskFutures.collectResults(
                required.stream()
                    .map(x ->
                        StandbyOffer.fetchIfMissing(x, requireNonNull(layoutsBySite.get(x.site()))))
                    .toList()));
    List<Input.HasCode> calls = BatchEvaluation.listCalls(query.columns());
    List<StandbyOffer> offers =
        required.stream()
            .map(chunk ->
                new StandbyOffer(
                    chunk,
                    requireNonNull(layoutsBySite.get(chunk.site())),
                    calls,
                    evaluator.getCodeMatches(),
                    partyIndex))
            .toList();
    var ownVote = StandbyVote.newBuilder().setGeneration(RANDOM.nextLong());
    offers.forEach(offer -> ownVote.addChunks(offer.createVote()));
    List<StandbyVote> votes = exchangeVotes(ownVote.build());
    generation =
        votes.stream().mapToLong(StandbyVote::getGeneration).reduce(0, (x, y) -> x ^ y) | 1;
    for (int index = 0; index < offers.size(); index++) {
      int chunkNumber = index;
      offers
          .get(index)
          .countVotes(votes.stream().map(vote -> vote.getChunks(chunkNumber)).toList())
          .ifPresent(chunks::add);
    }
    outputs.setAgreedChunks(chunks.stream().map(AgreedChunk::chunk).toList());
  }

  /** Returns the three votes in party order. */
  private List<StandbyVote> exchangeVotes(StandbyVote ownVote) {
    List<byte[]> messages = channel.getControlLink().exchangeMessages(ownVote.toByteArray());
    List<StandbyVote> votes = new ArrayList<>(List.of(ownVote, ownVote, ownVote));
    votes.set(
        Peer.NEXT.getIndex(partyIndex), parseMessage(StandbyVote.parser(), messages.getFirst()));
    votes.set(
        Peer.PREVIOUS.getIndex(partyIndex), parseMessage(StandbyVote.parser(), messages.getLast()));
    return votes;
  }

  private void leadBatch(BitSet columnIndexes) {
    var batch =
        StandbyBatch.newBuilder()
            .addAllColumnIndexes(columnIndexes.stream().boxed().toList())
            .setMaxBytes(StandbyEvaluator.getMaxBatchBytes(session.minHeapBytes()))
            .build();
    BatchEvaluation evaluation = compileBatch(batch.getColumnIndexesList());
    long bytes = evaluation.countLanes(batch.getMaxBytes()) * evaluation.countLaneBytes();
    try (PrioritySemaphore.Permit permit =
        evaluator.requestMemory(query, bytes, session.minHeapBytes())) {
      session.session().links().addEndListener(_ -> permit.close());
      var _ = permit.awaitGrant();
      channel.checkOpen();
      channel.getControlLink().broadcastMessage(batch.toByteArray());
      evaluateBatch(evaluation, batch);
    }
  }

  private BatchEvaluation compileBatch(List<Integer> columnIndexes) {
    return compute(() ->
        new BatchEvaluation(
            chunks,
            columnIndexes.stream().map(query.columns()::get).toList(),
            query.committee().operators(),
            partyIndex));
  }

  private void evaluateBatch(BatchEvaluation evaluation, StandbyBatch batch) {
    int laneCount = evaluation.countLanes(batch.getMaxBytes());
    List<CompletableFuture<Boolean>> runs = new ArrayList<>();
    for (int index = 0; index < laneCount; index++) {
      TripleLink link = channel.openLane();
      Party party = channel.createParty(link);
      party.setReshareTarget(BatchRoles.getReshareTarget(index));
      int lane = index;
      runs.add(
          CompletableFuture.supplyAsync(
              () -> {
                evaluateLane(evaluation, party, lane, laneCount);
                link.finish();
                return true;
              },
              worker.computeThreads()));
    }
    var _ = channel.awaitResult(TaskFutures.collectResults(runs));
    evaluation.retainMatches(evaluator.getCodeMatches(), generation);
    for (int index = 0; index < batch.getColumnIndexesCount(); index++) {
      outputs.addColumn(
          batch.getColumnIndexes(index), evaluation.createPairShares(index, generation));
    }
    worker.metrics().counter("ruvale.aggregator.standby.evaluations").increment();
    worker.metrics().counter("ruvale.aggregator.standby.evaluated.chunks").increment(chunks.size());
    worker
        .metrics()
        .counter("ruvale.aggregator.standby.sent.bytes")
        .increment((double) evaluation.countSentBytes());
  }

  private void evaluateLane(BatchEvaluation evaluation, Party party, int lane, int laneCount) {
    try {
      evaluation.evaluateLane(party, lane, laneCount);
    } catch (IOException e) {
      LOGGER.warn("cannot read standby shares: {}", e.toString());
      throw SessionFailure.forWorker(worker.name(), "cannot read its standby shares");
    } catch (CorruptShareException e) {
      query.request().getStandbySitesList().forEach(evaluator.getCodeMatches()::invalidateSite);
      throw e;
    }
  }

  private <T> T compute(Supplier<T> step) {
    return channel.awaitResult(CompletableFuture.supplyAsync(step, worker.computeThreads()));
  }

  private static <T> T parseMessage(Parser<T> parser, byte[] message) {
    try {
      return parser.parseFrom(message);
    } catch (InvalidProtocolBufferException e) {
      throw new SessionFailure(Kind.TRANSIENT, "A worker sent a malformed standby message");
    }
  }
}
