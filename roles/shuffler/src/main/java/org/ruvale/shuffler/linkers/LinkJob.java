package org.ruvale.shuffler.linkers;

import com.google.common.primitives.Longs;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;
import org.ruvale.node.Backoff;
import org.ruvale.node.TaskGroup;
import org.ruvale.wire.LinkerLinkRequest;
import org.ruvale.wire.LinkerLinkResponse;
import org.ruvale.wire.LinkerShards;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Hands the changed records of a view to the linkers' workers, in chunks, until each is in a
 * cluster. A chunk is a pure function of the view, so any linker can run or rerun it, and faster
 * linkers take more chunks whatever the skew of the blocks.
 */
public final class LinkJob {
  private static final Logger LOGGER = LoggerFactory.getLogger(LinkJob.class);

  /** A chunk reads one encoding at a time, so a small job needs several to keep a disk busy. */
  private static final int MIN_CHUNK_SEEDS = 64;

  private static final int MAX_CHUNK_SEEDS = 4096;

  /**
   * A seed brings its whole component. Chunks that are in flight together search the same persons
   * in proportion to their size, and the standard population has about this many for the most
   * seeds.
   */
  private static final int TARGET_CHUNK_RECORDS = 16_384;

  /** A chunk's records vary, so the next one follows them only this fast. */
  private static final int MAX_CHUNK_GROWTH = 4;

  private static final int MAX_FAILURE_COUNT = 5;
  private static final Backoff BACKOFF =
      new Backoff(Duration.ofMillis(100), Duration.ofMillis(400));

  /** The view precedes a compaction of the shards, so only a relink can replace its clusters. */
  public static final class ErasedRecordException extends IOException {
    private static final long serialVersionUID = 1;

    ErasedRecordException(StatusRuntimeException cause) {
      super(cause.getMessage(), cause);
    }
  }

  private final LinkerClient linkers;
  private final View view;
  private final int samplingInterval;
  private final ClusterSet clusters = new ClusterSet();
  private final BitSet pendingSeeds;
  private long[] statistics = new long[0];
  private int lowestPendingSeed;
  private @Nullable StatusRuntimeException failure;
  private String failedLinker = "";

  /** The linkers that were left out of an earlier round. */
  private final Set<String> suspectedLinkers = new HashSet<>();

  private LinkJob(LinkerClient linkers, View view, int samplingInterval) {
    this.linkers = linkers;
    this.view = view;
    this.samplingInterval = samplingInterval;
    pendingSeeds = view.listChangedSerials();
    for (int serial = 0; samplingInterval > 1 && serial >= 0; ) {
      pendingSeeds.clear(serial + 1, serial + samplingInterval);
      serial = serial + samplingInterval < pendingSeeds.length() ? serial + samplingInterval : -1;
    }
  }

  /** Returns the clusters of all components of the match graph that the view's changes touch. */
  public static ClusterSet computeClusters(LinkerClient linkers, View view)
      throws IOException, InterruptedException {
    LinkJob job = new LinkJob(linkers, view, 0);
    job.runToCompletion();
    return job.clusters;
  }

  /** Estimates the statistics of a view from one in {@code samplingInterval} components. */
  public static List<Long> collectStatistics(LinkerClient linkers, View view, int samplingInterval)
      throws IOException, InterruptedException {
    LinkJob job = new LinkJob(linkers, view, samplingInterval);
    job.runToCompletion();
    return Arrays.stream(job.statistics).map(count -> count * samplingInterval).boxed().toList();
  }

  private void runToCompletion() throws IOException, InterruptedException {
    if (view.message().getPosition().getMixCount() == 0) {
      return;
    }
    int failureCount = 0;
    do {
      int pendingCount = pendingSeeds.cardinality();
      runWorkers();
      if (failure != null) {
        if (failure.getStatus().getCode() == Status.Code.DATA_LOSS) {
          throw new ErasedRecordException(failure);
        }
        if (pendingCount - pendingSeeds.cardinality() > MAX_CHUNK_SEEDS) {
          // A long job outlasts any number of failures, as long as it advances between them.
          failureCount = 0;
        }
        if (++failureCount == MAX_FAILURE_COUNT) {
          throw new IOException("Linkage failed " + failureCount + " times: " + failure, failure);
        }
        LOGGER.warn("Retrying linkage: {}", failure.getMessage());
        failure = null;
        BACKOFF.sleepBeforeRetry(failureCount - 1);
      }
    } while (!pendingSeeds.isEmpty());
  }

  /**
   * After a failure, leaves out one linker if the others have all shards: a linker that has lost
   * its links to the others still answers. Its peers' chunks fail too, so each is tried in turn.
   */
  private void excludeSuspectedLinker(Map<String, LinkerShards> responses) {
    if (failedLinker.isEmpty()) {
      return;
    }
    if (suspectedLinkers.containsAll(responses.keySet())) {
      suspectedLinkers.clear();
    }
    List<String> candidates = new ArrayList<>(responses.keySet());
    candidates.sort(Comparator.comparing(linker -> !linker.equals(failedLinker)));
    for (String linker : candidates) {
      Map<String, Long> otherMasks = LinkerClient.getShardMasks(responses);
      otherMasks.remove(linker);
      if (suspectedLinkers.add(linker) && Shards.countShardsBelow(1, otherMasks.values()) == 0) {
        LOGGER.warn("Linking without {}", linker);
        responses.remove(linker);
        return;
      }
    }
  }

  private void runWorkers() throws IOException, InterruptedException {
    Map<String, LinkerShards> responses =
        linkers.callLiveLinkers(stub -> view.openOnLinker(stub, linkers.leaseToken()));
    excludeSuspectedLinker(responses);
    Map<String, Long> shardMasks = LinkerClient.getShardMasks(responses);
    Shards.requireAllShards(shardMasks.values());
    LinkerLinkRequest template =
        LinkerLinkRequest.newBuilder()
            .setLeaseToken(linkers.leaseToken())
            .setViewId(view.message().getViewId())
            .putAllShardMasks(shardMasks)
            .setCollectStatistics(samplingInterval > 0)
            .build();
    int workerCount = responses.values().stream().mapToInt(linkers::countWorkers).sum();
    int chunkSize =
        Math.clamp(pendingSeeds.cardinality() / workerCount / 4, MIN_CHUNK_SEEDS, MAX_CHUNK_SEEDS);
    try (TaskGroup tasks = new TaskGroup()) {
      List<Future<Integer>> workers = new ArrayList<>();
      // Round-robin, so that the few chunks of a small job spread over the linkers.
      for (int worker = 0; workers.size() < workerCount; worker++) {
        for (Map.Entry<String, LinkerShards> response : responses.entrySet()) {
          if (worker < linkers.countWorkers(response.getValue())) {
            workers.add(tasks.startTask(() -> runChunks(response.getKey(), template, chunkSize)));
          }
        }
      }
      TaskGroup.awaitResults(workers);
    }
  }

  /** Runs chunks on a linker until none is left or any worker failed, and returns their number. */
  private int runChunks(String linker, LinkerLinkRequest template, int maxChunkSize) {
    int chunkSize = MIN_CHUNK_SEEDS;
    for (int chunkCount = 0; ; chunkCount++) {
      IntArrayList seeds = takeSeeds(chunkSize);
      if (seeds.isEmpty()) {
        return chunkCount;
      }
      LinkerLinkRequest request = template.toBuilder().addAllSeeds(seeds).build();
      try {
        LinkerLinkResponse response =
            linkers.callLinker(
                linker, template.getShardMasksMap().keySet(), stub -> stub.link(request));
        addResponse(response);
        double growth = (double) TARGET_CHUNK_RECORDS / response.getSearchedRecordCount();
        chunkSize =
            Math.clamp(
                (long) (seeds.size() * Math.min(MAX_CHUNK_GROWTH, growth)),
                MIN_CHUNK_SEEDS,
                maxChunkSize);
      } catch (StatusRuntimeException e) {
        returnSeeds(seeds, linker, e);
      }
    }
  }

  /** Removes up to {@code chunkSize} pending seeds that are in no cluster. */
  private synchronized IntArrayList takeSeeds(int chunkSize) {
    IntArrayList seeds = new IntArrayList(chunkSize);
    int firstSerial = failure == null ? pendingSeeds.nextSetBit(lowestPendingSeed) : -1;
    if (firstSerial < 0) {
      return seeds;
    }
    for (int serial = firstSerial;
        serial >= 0 && seeds.size() < chunkSize;
        serial = pendingSeeds.nextSetBit(serial + 1)) {
      lowestPendingSeed = serial + 1;
      if (!clusters.containsSerial(serial)) {
        seeds.add(serial);
      }
    }
    pendingSeeds.clear(firstSerial, lowestPendingSeed);
    return seeds;
  }

  private synchronized void returnSeeds(
      IntArrayList seeds, String linker, StatusRuntimeException cause) {
    seeds.forEach(this::addSeed);
    if (failure == null) {
      failure = cause;
      failedLinker = linker;
    }
  }

  private void addResponse(LinkerLinkResponse response) {
    int[] sizes = new int[response.getClusterSizesCount()];
    Arrays.setAll(sizes, response::getClusterSizes);
    int[] serials = new int[response.getSerialsCount()];
    Arrays.setAll(serials, response::getSerials);
    clusters.addClusters(sizes, serials);
    response.getSharedIdentitySerialsList().forEach(clusters::addSharedIdentitySerial);
    addSeedsAndStatistics(response);
  }

  private synchronized void addSeedsAndStatistics(LinkerLinkResponse response) {
    response.getAffectedSerialsList().forEach(this::addSeed);
    statistics = Longs.ensureCapacity(statistics, response.getStatisticsCount(), 0);
    for (int index = 0; index < response.getStatisticsCount(); index++) {
      statistics[index] += response.getStatistics(index);
    }
  }

  private void addSeed(int serial) {
    pendingSeeds.set(serial);
    lowestPendingSeed = Math.min(lowestPendingSeed, serial);
  }
}
