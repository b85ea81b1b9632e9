package org.ruvale.gateway.execution;

import static java.util.Comparator.comparingDouble;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import org.ruvale.config.NodeDescriptor;
import org.ruvale.scheduling.Lease;
import org.ruvale.wire.AggregatorCommand;
import org.ruvale.wire.AggregatorFailure;
import org.ruvale.wire.AggregatorOutput;
import org.ruvale.wire.AggregatorRelease;

/** The gateway's end of a release: the winners that it names, and the shares of its output. */
final class Release {
  private final long id;
  private final List<Lease> winners;
  private final Map<Triple, List<Long>> leaseIdsByTriple = new LinkedHashMap<>();
  private final Map<NodeDescriptor, AggregatorOutput> sharesByWorker = new HashMap<>();

  /** The triple with the largest lease, which is probably the fastest, adds up the sums. */
  Release(long id, List<Lease> winners, Function<Lease, Grant> getGrant) {
    this.id = id;
    this.winners = winners;
    winners.stream()
        .sorted(comparingDouble(Lease::cost).reversed())
        .map(getGrant)
        .forEach(grant ->
            leaseIdsByTriple
                .computeIfAbsent(grant.triple(), _ -> new ArrayList<>())
                .add(grant.id()));
  }

  long getId() {
    return id;
  }

  boolean hasWinners(List<Lease> leases) {
    return winners.equals(leases);
  }

  List<NodeDescriptor> listWorkers() {
    return leaseIdsByTriple.keySet().stream().flatMap(x -> x.workers().stream()).toList();
  }

  AggregatorCommand createCommand() {
    var release = AggregatorRelease.newBuilder().setId(id);
    leaseIdsByTriple.forEach((triple, ids) ->
        release.addPartsBuilder().setTriple(triple.toMessage()).addAllLeaseIds(ids));
    return AggregatorCommand.newBuilder().setRelease(release).build();
  }

  /** Returns the output once the first triple's three workers have sent their shares. */
  Optional<long[]> addShares(NodeDescriptor worker, AggregatorOutput shares)
      throws AttemptFailedException {
    sharesByWorker.put(worker, shares);
    List<NodeDescriptor> workers = leaseIdsByTriple.keySet().iterator().next().workers();
    return sharesByWorker.keySet().containsAll(workers)
        ? Optional.of(reconstructOutput(workers.stream().map(sharesByWorker::get).toList()))
        : Optional.empty();
  }

  /** Combines the operators' shares, in party order, if both copies of each share are equal. */
  private static long[] reconstructOutput(List<AggregatorOutput> shares)
      throws AttemptFailedException {
    long[] output = new long[shares.getFirst().getOwnShareCount()];
    for (int party = 0; party < shares.size(); party++) {
      List<Long> share = shares.get(party).getOwnShareList();
      if (share.size() != output.length
          || !share.equals(shares.get((party + 1) % shares.size()).getPreviousShareList())) {
        throw new AttemptFailedException(
            AggregatorFailure.newBuilder()
                .setMessage("Two operators sent different copies of an output share")
                .build());
      }
      Arrays.setAll(output, i -> output[i] ^ share.get(i));
    }
    return output;
  }
}
