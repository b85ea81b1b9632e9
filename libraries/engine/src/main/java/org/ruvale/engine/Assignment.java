package org.ruvale.engine;

import io.grpc.Status;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.ruvale.config.Committee;
import org.ruvale.config.NetworkConfig;
import org.ruvale.config.NodeDescriptor;
import org.ruvale.config.Role;
import org.ruvale.mpc.party.Party;
import org.ruvale.mpc.party.Peer;
import org.ruvale.transport.SessionFailure;
import org.ruvale.wire.AggregatorEvaluateRequest;
import org.ruvale.wire.AggregatorTriple;

/**
 * A worker's position in a lease or a release.
 *
 * @param triples the workers of each, in party order; a lease has one triple
 * @param tripleIndex that of this worker's triple
 */
public record Assignment(
    Committee committee, List<List<NodeDescriptor>> triples, int tripleIndex, int partyIndex) {
  /**
   * Checks that each triple has one worker of each operator of the attempt's committee, so that no
   * request can route two shares to one operator, or any share to another role.
   *
   * @throws SessionFailure naming a worker that {@code network} lacks, so that a retry avoids it
   */
  static Assignment create(
      AggregatorEvaluateRequest attempt,
      List<AggregatorTriple> requested,
      NodeDescriptor self,
      NetworkConfig network) {
    Committee committee = getCommittee(attempt, self, network);
    List<List<NodeDescriptor>> triples = new ArrayList<>();
    Set<String> names = new HashSet<>();
    int tripleIndex = -1;
    for (AggregatorTriple triple : requested) {
      triples.add(
          IntStream.range(0, Party.COUNT)
              .mapToObj(party -> getWorker(committee, triple, party, self, network))
              .toList());
      triple.getWorkersList().forEach(x -> checkRequest(names.add(x), x + " is in two triples"));
      if (triple.getWorkersList().contains(self.name())) {
        tripleIndex = triples.size() - 1;
      }
    }
    checkRequest(tripleIndex >= 0, "no triple names " + self.name());
    return new Assignment(
        committee, triples, tripleIndex, committee.getPartyIndex(self.organization()));
  }

  /** Returns the attempt's committee, which must be one of {@code network} with {@code self}. */
  static Committee getCommittee(
      AggregatorEvaluateRequest attempt, NodeDescriptor self, NetworkConfig network) {
    List<String> operators = attempt.getCommittee().getOperatorsList();
    return network
        .getOperators()
        .findCommittee(operators)
        .filter(_ -> operators.contains(self.organization()))
        .orElseThrow(() ->
            SessionFailure.forWorker(
                self.name(),
                "is in no committee %s in version %d of the network description"
                    .formatted(operators, network.version())));
  }

  /** Returns the triple's worker at {@code partyIndex}, which must be one of that operator. */
  public static NodeDescriptor getWorker(
      Committee committee,
      AggregatorTriple triple,
      int partyIndex,
      NodeDescriptor self,
      NetworkConfig network) {
    checkRequest(triple.getWorkersCount() == Party.COUNT, "a triple needs three workers");
    String name = triple.getWorkers(partyIndex);
    NodeDescriptor worker =
        network
            .findNode(name)
            .orElseThrow(() ->
                SessionFailure.forWorker(
                    name,
                    "is not in version %d of the network description, which %s has"
                        .formatted(network.version(), self.name())));
    String operator = committee.operators().get(partyIndex);
    checkRequest(
        worker.role() == Role.AGGREGATOR && worker.organization().equals(operator),
        name + " is not a worker of " + operator);
    return worker;
  }

  /** Returns whether this worker schedules its triple. */
  boolean isLeader() {
    return partyIndex == 0;
  }

  /** Returns whether this worker's triple adds up the others' sums. */
  boolean isFirstTriple() {
    return tripleIndex == 0;
  }

  /** Returns on which side the leader is. Not for the leader itself. */
  Peer getLeaderPeer() {
    return Peer.NEXT.getIndex(partyIndex) == 0 ? Peer.NEXT : Peer.PREVIOUS;
  }

  NodeDescriptor getPeer(Peer peer) {
    return triples.get(tripleIndex).get(peer.getIndex(partyIndex));
  }

  /**
   * Returns this operator's workers with which partial sums are exchanged: in the first triple
   * those of the others, and in the others that of the first.
   */
  List<NodeDescriptor> listSumPeers() {
    return (isFirstTriple() ? triples.subList(1, triples.size()) : triples.subList(0, 1))
        .stream().map(triple -> triple.get(partyIndex)).toList();
  }

  List<NodeDescriptor> listAllPeers() {
    List<NodeDescriptor> peers = new ArrayList<>(listSumPeers());
    peers.addAll(List.of(getPeer(Peer.NEXT), getPeer(Peer.PREVIOUS)));
    return peers;
  }

  public static void checkRequest(boolean condition, String message) {
    if (!condition) {
      throw Status.INVALID_ARGUMENT.withDescription(message).asRuntimeException();
    }
  }
}
