package org.ruvale.shuffler.epoch;

import com.google.protobuf.Int64Value;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Callable;
import org.ruvale.controlclient.ErasureRegisters;
import org.ruvale.controlclient.NetworkState;
import org.ruvale.shuffler.ledger.Generation;
import org.ruvale.shuffler.linkers.LinkerClient;
import org.ruvale.shuffler.linkers.View;
import org.ruvale.wire.ControlRegister;

/**
 * Has the linkers compact their shards when a site has erased rows. They erase every removed record
 * that they know of, of all sites, and no withdrawal reaches them earlier for an erasure. So they
 * learn nothing about a record's site. Only the publisher's thread calls it.
 */
final class EncodingErasure {
  private final ShufflerContext context;
  private final LinkerClient linkers;
  private final Map<String, Request> requestsBySite = new HashMap<>();

  /** A site's request, and the removals of a generation that were published when it was seen. */
  private record Request(long timeMillis, long generation, int removalCount) {}

  EncodingErasure(ShufflerContext context, LinkerClient linkers) {
    this.context = context;
    this.linkers = linkers;
  }

  /**
   * Returns the compaction, if all linkers are live and have the withdrawals of an open request.
   */
  Optional<Callable<?>> prepareCompaction(PublishedState published) {
    NetworkState state = context.control().getState();
    if (state.latestEpoch().getNumber() > published.epoch().getNumber()) {
      return Optional.empty();
    }
    List<String> sites = context.node().network().sites();
    List<ControlRegister> completions = new ArrayList<>();
    for (int siteIndex = 0; siteIndex < sites.size(); siteIndex++) {
      String site = sites.get(siteIndex);
      long timeMillis = ErasureRegisters.getTimeMillis(state, ErasureRegisters.getRequestKey(site));
      String key = ErasureRegisters.getCompletionKey(site);
      long completedMillis = ErasureRegisters.getTimeMillis(state, key);
      if (timeMillis > completedMillis) {
        Request request = trackRequest(site, timeMillis, completedMillis, published.generation());
        if (isDisclosed(published.generation(), siteIndex, request)) {
          completions.add(
              LinkageRegisters.createWrite(state, key, Int64Value.of(request.timeMillis())));
        }
      }
    }
    if (completions.isEmpty()
        || !linkers.listLiveLinkers().containsAll(linkers.linkerNames().get())) {
      return Optional.empty();
    }
    View view = View.createComplete(published.generation());
    return Optional.of(() -> compactShards(view, completions));
  }

  /** Keeps a site's oldest open request, so that a stream of later withdrawals cannot delay it. */
  private Request trackRequest(
      String site, long timeMillis, long completedMillis, Generation generation) {
    long generationId = generation.getPosition().getGeneration();
    return requestsBySite.merge(
        site,
        new Request(timeMillis, generationId, generation.state().getRemovalCount()),
        (earlier, later) ->
            earlier.timeMillis() > completedMillis && earlier.generation() == generationId
                ? earlier
                : later);
  }

  private static boolean isDisclosed(Generation generation, int siteIndex, Request request) {
    return generation.state().getUndisclosedWithdrawalsList().stream()
        .noneMatch(range ->
            range.getSiteIndex() == siteIndex && range.getFirstRemoval() < request.removalCount());
  }

  private List<ControlRegister> compactShards(View view, List<ControlRegister> completions)
      throws IOException, InterruptedException {
    // The second pass covers a shard that was copied during the first from a linker yet to compact.
    for (int pass = 0; pass < 2; pass++) {
      if (!linkers.eraseRemovedRecords(view)) {
        throw new IOException("A linker has not compacted all its shards for an erasure");
      }
    }
    List<ControlRegister> written =
        context.control().writeRegisters(linkers.leaseToken(), completions);
    // The next step must see these writes in the watched state.
    context.control().readState();
    return written;
  }
}
