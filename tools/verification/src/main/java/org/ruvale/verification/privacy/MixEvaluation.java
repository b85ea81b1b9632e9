package org.ruvale.verification.privacy;

import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.Arrays;
import java.util.IntSummaryStatistics;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.ruvale.verification.privacy.MixSimulation.Mix;
import org.ruvale.verification.privacy.MixSimulation.Outcome;
import org.ruvale.verification.privacy.MixSimulation.Scenario;

/** What the schedule of epochs discloses about the sites of a population's records. */
final class MixEvaluation {
  /** The standard network, with daily and weekly epochs, and one of a hundredth of its size. */
  private static final List<Scenario> SCENARIOS =
      List.of(new Scenario(250_000, 1), new Scenario(250_000, 7), new Scenario(2_500, 1));

  private final List<String> sites;
  private final Plaintext truth;
  private final int[] clusters;
  private final int[] blocks;
  private final double[] shares;
  private final List<Integer> registries;
  private final MixInference inference;

  /**
   * The attacks on the mixes.
   *
   * @param lateFirstLoads by registry
   */
  record Report(List<YearReport> years, Map<String, LateLoadReport> lateFirstLoads) {}

  /**
   * A registry that joins after the first epoch. Each share is that of the final network.
   *
   * @param methods by the way in which that load enters the network
   */
  record LateLoadReport(Map<String, MixInference.Result> methods) {}

  /**
   * One simulated year.
   *
   * @param meanPostponedDays how long a day's acknowledged batches waited beyond their scheduled
   *     time
   * @param deferredPercent of the batches with one day's rows
   * @param maxDeferredDays the longest wait of those
   */
  record YearReport(
      Scenario scenario,
      int epochCount,
      double meanPostponedDays,
      int maxPostponedDays,
      double deferredPercent,
      int maxDeferredDays,
      Map<String, MixInference.Result> registries) {}

  /** Prepares the attacks; {@code clusters} has the smallest record of each record's cluster. */
  MixEvaluation(List<String> sites, Plaintext truth, int[] clusters) {
    this.sites = sites;
    this.truth = truth;
    this.clusters = clusters;
    // As if every record had a patient_id: a block is a cluster's records at one site.
    Long2IntOpenHashMap firstRecords = new Long2IntOpenHashMap();
    blocks = new int[clusters.length];
    int[] sizes = new int[clusters.length];
    shares = new double[sites.size()];
    for (int record = 0; record < blocks.length; record++) {
      long key = (long) clusters[record] << 32 | truth.getSiteIndex(record);
      firstRecords.putIfAbsent(key, record);
      blocks[record] = firstRecords.get(key);
      sizes[blocks[record]]++;
      shares[truth.getSiteIndex(record)] += 1.0 / blocks.length;
    }
    List<IntArrayList> blockSizes = Stream.generate(IntArrayList::new).limit(sites.size()).toList();
    IntStream.range(0, sizes.length)
        .filter(record -> sizes[record] > 0)
        .forEach(record -> blockSizes.get(truth.getSiteIndex(record)).add(sizes[record]));
    inference = new MixInference(blockSizes);
    registries =
        IntStream.range(0, sites.size())
            .filter(site -> MixSimulation.isRegistry(sites.get(site)) && shares[site] > 0)
            .boxed()
            .toList();
  }

  /** Runs the attacks; {@code getTraits} returns what no key changes of a record's encoding. */
  Report evaluateMixes(IntUnaryOperator getTraits, long seed) {
    Map<String, LateLoadReport> lateFirstLoads = new LinkedHashMap<>();
    for (int site : registries) {
      Map<String, MixInference.Result> results = new LinkedHashMap<>();
      results.put("deferred", evaluateDeferredLoad(site, seed));
      results.put("mix_delay", evaluateWholeLoad(site, seed));
      results.put(
          "relink",
          RelinkInference.inferAddedRecords(
              blocks, clusters, getTraits, record -> truth.getSiteIndex(record) == site));
      lateFirstLoads.put(sites.get(site), new LateLoadReport(results));
    }
    return new Report(
        SCENARIOS.parallelStream().map(scenario -> evaluateYear(scenario, seed)).toList(),
        lateFirstLoads);
  }

  YearReport evaluateYear(Scenario scenario, long seed) {
    Outcome outcome = new MixSimulation(sites, shares, scenario, seed).simulateYear();
    List<Mix> mixes = outcome.mixes();
    IntSummaryStatistics waitDays =
        mixes.stream()
            .flatMapToInt(mix -> IntStream.range(0, mix.intervalCount()))
            .map(count -> count * scenario.intervalDays())
            .summaryStatistics();
    return new YearReport(
        scenario,
        mixes.size(),
        MixInference.roundFigure(waitDays.getAverage()),
        waitDays.getMax(),
        MixInference.roundFigure(outcome.deferredPercent()),
        outcome.maxDeferredDays(),
        Maps.toMap(
            registries.stream().map(sites::get).toList(),
            site ->
                inference.inferSite(
                    Lists.transform(mixes, Mix::rowCounts), sites.indexOf(site), seed)));
  }

  /** Attacks the year of mixes after the first load of a site that does not consent. */
  private MixInference.Result evaluateDeferredLoad(int lateSite, long seed) {
    Outcome outcome =
        new MixSimulation(sites, shares, SCENARIOS.getFirst(), seed)
            .simulateLateFirstLoad(lateSite);
    return inference
        .inferSite(Lists.transform(outcome.mixes(), Mix::rowCounts), lateSite, seed)
        .withShare(100 * shares[lateSite]);
  }

  /** Attacks a daily mix with all rows of a late site. The share is that of the whole network. */
  private MixInference.Result evaluateWholeLoad(int lateSite, long seed) {
    long[] mix = new long[sites.size()];
    Arrays.setAll(
        mix,
        site ->
            Math.round(
                1e6 * shares[site] * (site == lateSite ? MixSimulation.INITIAL_DAY_COUNT + 1 : 1)));
    return inference.inferSite(List.of(mix), lateSite, seed).withShare(100 * shares[lateSite]);
  }
}
