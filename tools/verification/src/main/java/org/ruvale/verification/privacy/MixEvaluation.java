package org.ruvale.verification.privacy;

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
import org.ruvale.verification.privacy.MixSimulation.Scenario;

/** What the schedule of epochs discloses about the sites of a population's records. */
final class MixEvaluation {
  /** The standard network, with daily and weekly epochs, and one of a hundredth of its size. */
  private static final List<Scenario> SCENARIOS =
      List.of(
          new Scenario(250_000, 1, false),
          new Scenario(250_000, 1, true),
          new Scenario(250_000, 7, false),
          new Scenario(2_500, 1, false));

  private static final List<Integer> SPREAD_DAY_COUNTS = List.of(7, 30, 365);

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
   * @param lateFirstLoads by registry, and by the way in which all its records enter the network
   */
  record Report(
      List<YearReport> years, Map<String, Map<String, MixInference.Result>> lateFirstLoads) {}

  /**
   * One simulated year.
   *
   * @param meanPostponedDays how long a day's acknowledged batches waited beyond their scheduled
   *     time
   */
  record YearReport(
      Scenario scenario,
      int epochCount,
      int relinkCount,
      double meanPostponedDays,
      int maxPostponedDays,
      int backfillWaitDays,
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
    Map<String, Map<String, MixInference.Result>> lateFirstLoads = new LinkedHashMap<>();
    for (int site : registries) {
      Map<String, MixInference.Result> results = new LinkedHashMap<>();
      results.put(
          "relink",
          RelinkInference.inferAddedRecords(
              blocks, clusters, getTraits, record -> truth.getSiteIndex(record) == site));
      SPREAD_DAY_COUNTS.forEach(dayCount ->
          results.put(
              "spread_over_" + dayCount + "_days", evaluateSpreading(site, dayCount, seed)));
      lateFirstLoads.put(sites.get(site), results);
    }
    return new Report(
        SCENARIOS.parallelStream().map(scenario -> evaluateYear(scenario, seed)).toList(),
        lateFirstLoads);
  }

  YearReport evaluateYear(Scenario scenario, long seed) {
    MixSimulation.Year year = MixSimulation.simulateYear(sites, shares, scenario, seed);

    IntSummaryStatistics waitDays =
        Arrays.stream(year.postponements())
            .map(count -> count * scenario.intervalDays())
            .summaryStatistics();
    return new YearReport(
        scenario,
        year.epochCount(),
        year.relinkCount(),
        MixInference.roundFigure(waitDays.getAverage()),
        waitDays.getMax(),
        year.backfillWaitDays(),
        Maps.toMap(
            registries.stream().map(sites::get).toList(),
            site -> inference.inferSite(year.mixes(), sites.indexOf(site), seed)));
  }

  /**
   * Attacks the mixes over which a site's rows are spread. The share is that of the whole network.
   */
  private MixInference.Result evaluateSpreading(int lateSite, int dayCount, long seed) {
    long[] mix = new long[sites.size()];
    Arrays.setAll(
        mix,
        site ->
            Math.round(
                1e6
                    * shares[site]
                    * (site == lateSite ? MixSimulation.INITIAL_DAY_COUNT + dayCount : dayCount)));
    return inference.inferSite(List.of(mix), lateSite, seed).withShare(100 * shares[lateSite]);
  }
}
