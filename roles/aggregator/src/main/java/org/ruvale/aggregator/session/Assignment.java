package org.ruvale.aggregator.session;

import io.grpc.Status;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.ruvale.aggregator.layout.Shard;
import org.ruvale.aggregator.link.SessionFailure;
import org.ruvale.config.NetworkConfig;
import org.ruvale.config.NodeDescriptor;
import org.ruvale.config.Role;
import org.ruvale.mpc.party.Party;
import org.ruvale.mpc.party.Peer;
import org.ruvale.wire.AggregatorEvaluateRequest;
import org.ruvale.wire.AggregatorShard;

/**
 * A worker's position in an attempt.
 *
 * @param triples the workers of each shard, in party order
 */
record Assignment(List<List<NodeDescriptor>> triples, Shard shard, int partyIndex) {

  /**
   * Checks that each shard has one worker of each operator, so that no request can route two shares
   * to one operator, or any share to another role. The division into shards comes from the request
   * alone, because workers can have different versions of the network description.
   *
   * @throws SessionFailure naming a worker that {@code network} lacks, so that a rerun avoids it
   */
  static Assignment create(
      AggregatorEvaluateRequest request, NodeDescriptor self, NetworkConfig network) {
    List<AggregatorShard> shards = request.getShardsList();
    List<List<NodeDescriptor>> triples = new ArrayList<>();
    Set<String> names = new HashSet<>();
    int shardIndex = -1;
    for (AggregatorShard shard : shards) {
      checkRequest(shard.getWorkersCount() == Party.COUNT, "a shard needs three workers");
      List<NodeDescriptor> triple = new ArrayList<>();
      for (String name : shard.getWorkersList()) {
        if (network.findNode(name).isEmpty()) {
          throw SessionFailure.forWorker(
              name,
              "is not in version %d of the network description, which %s has"
                  .formatted(network.version(), self.name()));
        }
        String operator = network.aggregatorOperators().get(triple.size());
        List<NodeDescriptor> workers = network.getNodes(Role.AGGREGATOR, operator);
        var worker = workers.stream().filter(node -> node.name().equals(name)).findFirst();
        checkRequest(worker.isPresent(), name + " is not a worker of " + operator);
        checkRequest(names.add(name), name + " is in two shards");
        triple.add(worker.orElseThrow());
      }
      if (shard.getWorkersList().contains(self.name())) {
        shardIndex = triples.size();
      }
      triples.add(triple);
    }
    checkRequest(shardIndex >= 0, "no shard names " + self.name());
    int tripleCount = request.getTripleCount();
    List<Integer> positions = shards.stream().map(AggregatorShard::getTriplePosition).toList();
    checkRequest(
        tripleCount <= Shard.KEY_COUNT
            && Collections.min(positions) >= 0
            && Collections.max(positions) < tripleCount
            && Set.copyOf(positions).size() == positions.size(),
        "triple positions %s must be distinct and below triple_count %d, which is at most %d"
            .formatted(positions, tripleCount, Shard.KEY_COUNT));
    List<Integer> halvingCounts = shards.stream().map(AggregatorShard::getHalvingCount).toList();
    checkRequest(
        Collections.min(halvingCounts) == 0
            && Collections.max(halvingCounts) <= Shard.MAX_HALVING_COUNT,
        "halving counts %s must be from 0 to %d, and include 0"
            .formatted(halvingCounts, Shard.MAX_HALVING_COUNT));
    return new Assignment(
        triples,
        new Shard(tripleCount, positions, halvingCounts, shardIndex),
        network.aggregatorOperators().indexOf(self.organization()));
  }

  int shardIndex() {
    return shard.index();
  }

  /** Returns this operator's worker of each shard. */
  List<NodeDescriptor> listOperatorWorkers() {
    return triples.stream().map(triple -> triple.get(partyIndex)).toList();
  }

  /** Returns whether this worker schedules its triple. */
  boolean isLeader() {
    return partyIndex == 0;
  }

  /** Returns on which side the leader is. Not for the leader itself. */
  Peer getLeaderPeer() {
    return Peer.NEXT.getIndex(partyIndex) == 0 ? Peer.NEXT : Peer.PREVIOUS;
  }

  NodeDescriptor getPeer(Peer peer) {
    return triples.get(shardIndex()).get(peer.getIndex(partyIndex));
  }

  /**
   * Returns this operator's workers with which partial sums are exchanged: for shard 0, which adds
   * them up, those of the other shards, and for the other shards that of shard 0.
   */
  List<NodeDescriptor> listShardPeers() {
    return shardIndex() == 0
        ? listOperatorWorkers().subList(1, triples.size())
        : listOperatorWorkers().subList(0, 1);
  }

  List<NodeDescriptor> listAllPeers() {
    List<NodeDescriptor> peers = new ArrayList<>(listOperatorWorkers());
    peers.remove(shardIndex());
    peers.addAll(List.of(getPeer(Peer.NEXT), getPeer(Peer.PREVIOUS)));
    return peers;
  }

  private static void checkRequest(boolean condition, String message) {
    if (!condition) {
      throw Status.INVALID_ARGUMENT.withDescription(message).asRuntimeException();
    }
  }
}
