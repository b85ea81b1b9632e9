package org.ruvale.shuffler.epoch;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.collect.Sets;
import com.google.protobuf.ByteString;
import io.grpc.StatusRuntimeException;
import java.io.IOException;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import org.ruvale.config.NodeDescriptor;
import org.ruvale.config.Role;
import org.ruvale.layout.ShufflerFileClient;
import org.ruvale.node.TaskGroup;
import org.ruvale.shuffler.files.ShufflerFiles;
import org.ruvale.shuffler.runtime.ShufflerPool;
import org.ruvale.wire.AggregatorLayoutServiceGrpc;
import org.ruvale.wire.AggregatorStoreFileRequest;
import org.ruvale.wire.ShufflerReportRequest;
import org.ruvale.wire.ShufflerTaskServiceGrpc;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The second copy of a layout's files. It is on another shuffler, or else on a worker, so that one
 * live shuffler can publish epochs that survive its disk.
 */
record LayoutCopies(ShufflerContext context) {
  private static final Logger LOGGER = LoggerFactory.getLogger(LayoutCopies.class);
  private static final int CONCURRENT_FILE_COUNT = 4;
  private static final Duration RETRY_INTERVAL = Duration.ofMillis(250);

  /** For a worker that answers pings, but stores nothing. */
  private static final Duration STORE_TIMEOUT = Duration.ofMinutes(2);

  /** The epoch then fails, since the links of this lease holder may be at fault. */
  private static final Duration MAX_WAIT = Duration.ofMinutes(1);

  /** Returns once two live nodes have each of the files. */
  void awaitTwoCopies(Set<ByteString> digests) throws IOException, InterruptedException {
    long deadlineNanos = System.nanoTime() + MAX_WAIT.toNanos();
    List<ByteString> pending = listSingleCopies(digests);
    while (!pending.isEmpty()) {
      pending =
          TaskGroup.mapConcurrently(
                  pending,
                  CONCURRENT_FILE_COUNT,
                  digest -> storeSecondCopy(digest) ? List.<ByteString>of() : List.of(digest))
              .stream()
              .flatMap(List::stream)
              .toList();
      context.status().setValue("single_copy_files", pending.size());
      if (!pending.isEmpty()) {
        if (System.nanoTime() - deadlineNanos >= 0) {
          throw new IOException(
              "No other shuffler and no worker stores %d files of the layout"
                  .formatted(pending.size()));
        }
        Thread.sleep(RETRY_INTERVAL);
      }
    }
  }

  /** Stores a file that no shuffler has from a live worker. Throws if none has it either. */
  void recoverFile(ByteString digest) throws IOException {
    var channels = rankWorkers(digest).stream().map(context.health()::getChannel).toList();
    if (channels.isEmpty()) {
      throw new IOException("No worker is live");
    }
    var _ = context.files().writeLocalFile(new ShufflerFileClient(() -> channels).readFile(digest));
  }

  private List<ByteString> listSingleCopies(Set<ByteString> digests)
      throws IOException, InterruptedException {
    ShufflerPool pool = context.files().getPool();
    List<String> shufflers = pool.listLiveShufflers();
    Multiset<ByteString> copies = HashMultiset.create();
    TaskGroup.mapConcurrently(
            shufflers, shufflers.size(), shuffler -> listStoredFiles(shuffler, digests))
        .forEach(copies::addAll);
    return digests.stream().filter(digest -> copies.count(digest) < 2).toList();
  }

  private Set<ByteString> listStoredFiles(String shuffler, Set<ByteString> digests)
      throws IOException, InterruptedException {
    var request = ShufflerReportRequest.newBuilder().addAllDigests(digests).build();
    try {
      return Sets.difference(
          digests,
          Set.copyOf(
              context
                  .files()
                  .getPool()
                  .callShuffler(shuffler, ShufflerTaskServiceGrpc.getGetReportMethod(), request)
                  .getMissingDigestsList()));
    } catch (StatusRuntimeException e) {
      LOGGER.debug("{} sent no report: {}", shuffler, e.getMessage());
      return Set.of();
    }
  }

  private boolean storeSecondCopy(ByteString digest) throws IOException, InterruptedException {
    return context.files().replicateFile(digest)
        || rankWorkers(digest).stream().anyMatch(worker -> storeOnWorker(worker, digest));
  }

  private boolean storeOnWorker(String worker, ByteString digest) {
    var request = AggregatorStoreFileRequest.newBuilder().setDigest(digest).build();
    try {
      var _ =
          context
              .files()
              .getPool()
              .callPeer(
                  worker,
                  channel ->
                      AggregatorLayoutServiceGrpc.newBlockingStub(channel)
                          .withDeadlineAfter(STORE_TIMEOUT)
                          .storeLayoutFile(request));
      return true;
    } catch (StatusRuntimeException e) {
      LOGGER.warn("Storing a layout file on {} failed: {}", worker, e.getMessage());
      return false;
    }
  }

  /**
   * Orders the live workers by rendezvous hashing, so that later epochs ask the same one. Those of
   * this node's organization come last.
   */
  private List<String> rankWorkers(ByteString digest) {
    String name = ShufflerFiles.getFileName(digest);
    String organization = context.node().self().organization();
    return context.node().network().getNodes(Role.AGGREGATOR).stream()
        .filter(worker -> context.health().isLive(worker.name()))
        .sorted(
            Comparator.comparing(
                    (NodeDescriptor worker) -> worker.organization().equals(organization))
                .thenComparingLong(worker -> ShufflerPool.hashRendezvous(worker.name(), name)))
        .map(NodeDescriptor::name)
        .toList();
  }
}
