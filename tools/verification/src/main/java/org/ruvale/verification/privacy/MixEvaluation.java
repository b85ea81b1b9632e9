package org.ruvale.verification.privacy;

import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.common.primitives.Longs;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.ruvale.shuffler.epoch.MixCounts;
import org.ruvale.shuffler.epoch.MixPolicy;
import org.ruvale.verification.privacy.MixSimulation.Outcome;
import org.ruvale.verification.privacy.MixSimulation.Scenario;

/** What the schedule of epochs discloses about the sites of a population's records. */
final class MixEvaluation {
  private static final long STANDARD_DAILY_ROW_COUNT = 250_000;
  private static final int LARGE_SITE_COUNT = 200;

  private final List<String> sites;
  private final Plaintext truth;
  private final int[] clusters;
  private final int[] blocks;
  private final double[] shares;
  private final List<Integer> registries;
  private final List<IntArrayList> blockSizes;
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
   * @param ordinaryPromptPercent the daily batches outside an outage's backlog that were in the
   *     first epoch after their upload
   * @param promptPercent the same of all daily batches
   * @param maxDeferredDays the longest wait of those for an acknowledgement
   */
  record YearReport(
      Scenario scenario,
      int epochCount,
      double ordinaryPromptPercent,
      double promptPercent,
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
    blockSizes = Stream.generate(IntArrayList::new).limit(sites.size()).toList();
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
      results.put("covered", evaluateCoveredLoad(site, seed));
      results.put("mix_delay", evaluateWholeLoad(site, seed));
      results.put(
          "relink",
          RelinkInference.inferAddedRecords(
              blocks, clusters, getTraits, record -> truth.getSiteIndex(record) == site));
      lateFirstLoads.put(sites.get(site), new LateLoadReport(results));
    }
    return new Report(
        listScenarios().parallelStream().map(scenario -> evaluateYear(scenario, seed)).toList(),
        lateFirstLoads);
  }

  /**
   * Returns the standard network with daily and weekly epochs, one of a hundredth of its volume,
   * and one of 200 sites of the same mean volume.
   */
  private List<Scenario> listScenarios() {
    return List.of(
        new Scenario(sites.size(), STANDARD_DAILY_ROW_COUNT, 1),
        new Scenario(sites.size(), STANDARD_DAILY_ROW_COUNT, 7),
        new Scenario(sites.size(), STANDARD_DAILY_ROW_COUNT / 100, 1),
        new Scenario(
            LARGE_SITE_COUNT, STANDARD_DAILY_ROW_COUNT * LARGE_SITE_COUNT / sites.size(), 1));
  }

  /** Attacks each registry of the population; in a larger network, its first copy. */
  YearReport evaluateYear(Scenario scenario, long seed) {
    List<Integer> originals =
        IntStream.range(0, scenario.siteCount()).mapToObj(site -> site % sites.size()).toList();
    double shareSum = originals.stream().mapToDouble(site -> shares[site]).sum();
    Outcome outcome =
        new MixSimulation(
                Lists.transform(originals, sites::get),
                originals.stream().mapToDouble(site -> shares[site] / shareSum).toArray(),
                scenario,
                seed)
            .simulateYear();
    var attack = new MixInference(Lists.transform(originals, blockSizes::get));
    return new YearReport(
        scenario,
        outcome.mixes().size(),
        MixInference.roundFigure(outcome.ordinaryPromptPercent()),
        MixInference.roundFigure(outcome.promptPercent()),
        outcome.maxDeferredDays(),
        Maps.toMap(
            registries.stream().map(sites::get).toList(),
            site -> attack.inferSite(outcome.mixes(), sites.indexOf(site), seed)));
  }

  /**
   * Attacks the smallest mix that covers a late first load without its site's consent, in which all
   * other sites send a backfill. The share is that of the network after this mix.
   */
  private MixInference.Result evaluateCoveredLoad(int lateSite, long seed) {
    long[] dailyCounts =
        Arrays.stream(shares).mapToLong(share -> Math.round(1e6 * share)).toArray();
    long[] published = new long[sites.size()];
    Arrays.setAll(
        published,
        site -> site == lateSite ? 0 : dailyCounts[site] * MixSimulation.INITIAL_DAY_COUNT);
    var policy = new MixPolicy(published, List.of());
    long[] mix = new long[sites.size()];
    mix[lateSite] = dailyCounts[lateSite] * MixSimulation.INITIAL_DAY_COUNT;
    List<MixCounts> counts =
        Lists.transform(Longs.asList(mix), count -> new MixCounts(count, count, 0));
    while (policy.computeLimits(counts)[lateSite] < mix[lateSite]) {
      Arrays.setAll(mix, site -> mix[site] + (site == lateSite ? 0 : dailyCounts[site]));
    }
    long networkSize = Arrays.stream(published).sum() + Arrays.stream(mix).sum();
    return inference
        .inferSite(List.of(mix), lateSite, seed)
        .withShare(100.0 * mix[lateSite] / networkSize);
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
