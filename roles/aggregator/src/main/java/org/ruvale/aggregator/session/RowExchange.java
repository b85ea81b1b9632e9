package org.ruvale.aggregator.session;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.groupingBy;

import com.google.protobuf.InvalidProtocolBufferException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.ruvale.aggregator.column.ChunkShare;
import org.ruvale.aggregator.column.Column;
import org.ruvale.aggregator.column.SiteContribution;
import org.ruvale.aggregator.link.PeerStream;
import org.ruvale.aggregator.link.SessionLinks;
import org.ruvale.config.NodeDescriptor;
import org.ruvale.wire.ControlWatermark;

/**
 * Divides a session's fetch among one operator's shards. Each site is called by one of them, chosen
 * by the site's position alone, for all of its rows. That worker forwards to each other shard the
 * rows of that shard's persons. See journal/decisions/growth.md.
 */
final class RowExchange {
  /** Lane 0 between shards has the partial sums. Shard s makes its requests on lane 1 + s. */
  private static final int FIRST_LANE = 1;

  private final Worker worker;
  private final Assignment assignment;
  private final SessionLinks links;
  private final Task task;
  private final SessionFetches fetches;
  private final CompletableFuture<Boolean> requestsFinished = new CompletableFuture<>();

  private interface Transfer<T> {
    T runTransfer(PeerStream stream) throws InvalidProtocolBufferException;
  }

  RowExchange(Worker worker, Assignment assignment, SessionLinks links, Task task) {
    this.worker = worker;
    this.assignment = assignment;
    this.links = links;
    this.task = task;
    fetches = new SessionFetches(worker.rowForwarding().getStore(), task, links);
  }

  /**
   * Answers the other shards without waiting for this triple's admission, which could deadlock with
   * their leaders' queues. The session must not end before the returned future completes.
   */
  CompletableFuture<?> startForwarding() {
    List<CompletableFuture<Boolean>> transfers = new ArrayList<>(List.of(requestsFinished));
    for (int shard = 0; shard < assignment.triples().size(); shard++) {
      if (shard != assignment.shardIndex()) {
        transfers.add(
            startTransfer(
                shard,
                shard,
                stream -> {
                  worker.rowForwarding().answerRequest(stream, task, fetches);
                  return true;
                }));
      }
    }
    return TaskFutures.collectResults(transfers);
  }

  /** Requests the rows of the slices that lack {@code columns}. A session calls it exactly once. */
  List<CompletableFuture<SiteContribution>> requestContributions(
      InputPlan plan, List<ControlWatermark> sites, List<Column> columns) {
    RowForwarding forwarding = worker.rowForwarding();
    int ownShard = assignment.shardIndex();
    Map<Integer, List<ControlWatermark>> sitesByShard =
        sites.stream()
            .collect(
                groupingBy(site ->
                    columns.isEmpty()
                        ? ownShard
                        : assignment.shard().getOwnerIndex(forwarding.getSitePosition(site))));
    Map<ControlWatermark, CompletableFuture<List<List<ChunkShare>>>> chunksBySite =
        new HashMap<>(
            fetches.fetchColumns(sitesByShard.getOrDefault(ownShard, List.of()), columns));
    List<CompletableFuture<List<List<List<ChunkShare>>>>> transfers = new ArrayList<>();
    for (int shard = 0; shard < assignment.triples().size(); shard++) {
      List<ControlWatermark> shardSites = sitesByShard.getOrDefault(shard, List.of());
      if (shard != ownShard) {
        transfers.add(
            startTransfer(
                shard,
                ownShard,
                stream -> forwarding.requestRows(stream, task, plan, shardSites, columns)));
        for (ControlWatermark site : shardSites) {
          chunksBySite.put(
              site, transfers.getLast().thenApply(all -> all.get(shardSites.indexOf(site))));
        }
      }
    }
    var _ = TaskFutures.collectResults(transfers).thenRun(() -> requestsFinished.complete(true));
    return sites.stream()
        .map(site ->
            requireNonNull(chunksBySite.get(site))
                .thenApply(
                    chunks -> new SiteContribution(forwarding.getSitePosition(site), chunks)))
        .toList();
  }

  private <T> CompletableFuture<T> startTransfer(
      int peerShard, int requestingShard, Transfer<T> transfer) {
    NodeDescriptor peer = assignment.listOperatorWorkers().get(peerShard);
    PeerStream stream = links.openStream(peer, FIRST_LANE + requestingShard);
    return CompletableFuture.supplyAsync(
        () -> {
          try {
            return transfer.runTransfer(stream);
          } catch (InvalidProtocolBufferException | RuntimeException | Error e) {
            throw links.abort(worker.handleFailure(e));
          }
        },
        worker.computeThreads());
  }
}
