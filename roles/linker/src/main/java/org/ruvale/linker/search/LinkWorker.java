package org.ruvale.linker.search;

import com.google.common.primitives.Ints;
import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import org.ruvale.linkage.EncodingLayout;
import org.ruvale.linkage.Encodings;
import org.ruvale.linkage.LinkageModel;
import org.ruvale.linkage.LinkageStatistics;
import org.ruvale.linkage.NetworkSize;
import org.ruvale.linkage.QualityEstimate;
import org.ruvale.linker.shard.ShardReader;
import org.ruvale.linker.shard.Sharding;
import org.ruvale.wire.LinkerFitRequest;
import org.ruvale.wire.LinkerFitResponse;
import org.ruvale.wire.LinkerLinkRequest;
import org.ruvale.wire.LinkerLinkResponse;

/** Computes clusters, statistics and models. Thread-safe. */
public final class LinkWorker {
  /** Nearly every chunk of a statistics job would search a component of this size again. */
  private static final int MIN_SKIPPED_COMPONENT_RECORDS = 4096;

  private final int workerCount;
  private final SearchMemory memory;
  private final LongSupplier getExpectedPeople;
  private final Counter comparisons;
  private final Counter searchedRecords;
  private final Counter clusteredRecords;

  public LinkWorker(int workerCount, LongSupplier getExpectedPeople, MeterRegistry metrics) {
    this.workerCount = workerCount;
    this.getExpectedPeople = getExpectedPeople;
    memory = new SearchMemory(Runtime.getRuntime().maxMemory(), workerCount);
    comparisons = metrics.counter("ruvale.linker.comparisons");
    searchedRecords = metrics.counter("ruvale.linker.searched.records");
    clusteredRecords = metrics.counter("ruvale.linker.clustered.records");
  }

  public int getWorkerCount() {
    return workerCount;
  }

  public LinkerLinkResponse linkSeeds(LinkerLinkRequest request, View view, ShardReader shards) {
    int[] seeds = Ints.toArray(request.getSeedsList());
    if (request.getCollectStatistics()) {
      seeds = removeLaterRecords(seeds, view, shards);
    }
    try (SearchMemory.Reservation reservation = memory.openReservation()) {
      ComponentSearch search = new ComponentSearch(view, shards, seeds, reservation);
      LinkerLinkResponse.Builder response =
          request.getCollectStatistics()
              ? collectStatistics(search, view, new IntOpenHashSet(seeds))
              : computeClusters(search, view);
      searchedRecords.increment(search.getReachedCount());
      return response.setSearchedRecordCount(search.getReachedCount()).build();
    }
  }

  /**
   * Removes most of the live {@code seeds} that are not the lowest serial of their component, and
   * so add no statistics: those that are a candidate for the previous record of their patient
   * number. In a split block such a pair can lack a path, and the sample then lacks that component.
   */
  private static int[] removeLaterRecords(int[] seeds, View view, ShardReader shards) {
    byte[][] encodings = shards.readEncodings(seeds);
    long[] blockKeys = new long[seeds.length];
    Arrays.setAll(
        blockKeys,
        index ->
            Encodings.countEntries(encodings[index]) == 0
                ? 0
                : Sharding.getBlockKey(encodings[index], 0));
    int[][] blocks = shards.findBlocks(blockKeys, ComponentSearch.BATCH_LOOKUP_LIMIT);
    int[] previousSerials = new int[seeds.length];
    Arrays.setAll(previousSerials, index -> findPreviousSerial(blocks[index], seeds[index], view));
    int[] laterIndexes =
        IntStream.range(0, seeds.length).filter(index -> previousSerials[index] >= 0).toArray();
    byte[][] previousEncodings =
        shards.readEncodings(
            IntStream.of(laterIndexes).map(index -> previousSerials[index]).toArray());
    var removedIndexes = new BitSet();
    for (int rank = 0; rank < laterIndexes.length; rank++) {
      removedIndexes.set(
          laterIndexes[rank],
          view.getComponentLinker()
              .isCandidate(encodings[laterIndexes[rank]], previousEncodings[rank]));
    }
    return IntStream.range(0, seeds.length)
        .filter(index -> !removedIndexes.get(index))
        .map(index -> seeds[index])
        .toArray();
  }

  /**
   * Returns the first of the descending {@code serials} that is live and below {@code seed}, or -1.
   */
  private static int findPreviousSerial(int[] serials, int seed, View view) {
    for (int serial : serials) {
      if (serial < seed && view.isLive(serial)) {
        return serial;
      }
    }
    return -1;
  }

  private static LinkerLinkResponse.Builder collectStatistics(
      ComponentSearch search, View view, IntSet seeds) {
    long[] counts = new long[LinkageStatistics.SIZE];
    LinkerLinkResponse.Builder response = LinkerLinkResponse.newBuilder();
    for (Component component : search.listComponents()) {
      int[] serials = component.serials();
      if (seeds.contains(Ints.min(serials))) {
        view.getComponentLinker().accumulate(component.encodings(), counts);
      }
      if (serials.length >= MIN_SKIPPED_COMPONENT_RECORDS) {
        response.addClusterSizes(serials.length - 1);
        Arrays.stream(serials).sorted().skip(1).forEach(response::addSerials);
      }
    }
    return response.addAllStatistics(Longs.asList(counts));
  }

  private LinkerLinkResponse.Builder computeClusters(ComponentSearch search, View view) {
    List<int[]> clusters = new ArrayList<>();
    LinkerLinkResponse.Builder response =
        LinkerLinkResponse.newBuilder()
            .addAllAffectedSerials(Ints.asList(search.listAffectedSerials()));
    for (Component component : search.listComponents()) {
      component
          .appendClusters(view.getComponentLinker(), clusters)
          .ifPresent(response::addSharedIdentitySerials);
    }
    clusters.sort(Comparator.comparingInt(cluster -> cluster[0]));
    for (int[] cluster : clusters) {
      response.addClusterSizes(cluster.length);
      for (int serial : cluster) {
        response.addSerials(serial);
      }
    }
    comparisons.increment((double) search.getComparisonCount());
    clusteredRecords.increment(response.getSerialsCount());
    return response;
  }

  public LinkerFitResponse fitModel(LinkerFitRequest request) {
    long expectedPeople = getExpectedPeople.getAsLong();
    LinkageModel model =
        LinkageModel.createDefault(
            NetworkSize.estimateSize(expectedPeople, request.getNetworkRowCount()));
    LinkerFitResponse.Builder response =
        LinkerFitResponse.newBuilder()
            .setFitStepCount(NetworkSize.countFitSteps(request.getNetworkRowCount()))
            .setMaxRowCount(
                NetworkSize.computeMaxRowCount(expectedPeople, request.getNetworkRowCount()));
    if (EncodingLayout.isSmallNetwork(request.getNetworkRowCount())) {
      response.setMaxSmallRowCount(EncodingLayout.MAX_SMALL_NETWORK_ROWS);
    } else {
      response.setMaxMidSizeRowCount(
          EncodingLayout.findMaxRowCount(expectedPeople, request.getNetworkRowCount()));
    }
    if (request.getStatisticsCount() > 0) {
      var statistics = new LinkageStatistics(Longs.toArray(request.getStatisticsList()));
      model =
          request.getFitsOnlySurnameSkew()
              ? model.fitSurnameSkew(statistics, request.getRecordCount())
              : model.fit(
                  statistics.withRelativeShare(request.getHiddenRelativeShare()),
                  request.getRecordCount());
      QualityEstimate estimate = QualityEstimate.estimateQuality(statistics, model);
      response
          .putQuality("estimated_precision", estimate.precision())
          .putQuality("estimated_recall", estimate.recall())
          .putQuality("estimated_person_count_error", estimate.personCountError())
          .putQuality("implausible_cluster_share", statistics.getImplausibleClusterShare());
    }
    return response.setModel(ByteString.copyFrom(model.toBytes())).build();
  }
}
