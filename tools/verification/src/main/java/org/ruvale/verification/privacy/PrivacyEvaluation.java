package org.ruvale.verification.privacy;

import com.google.common.hash.Hashing;
import com.google.crypto.tink.util.SecretBytes;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.ruvale.cluster.LocalCluster;
import org.ruvale.encoding.EncodingSettings;
import org.ruvale.linkage.LinkageModel;
import org.ruvale.security.SecretKeys;
import org.ruvale.synthetic.Population;
import org.ruvale.verification.linkage.BlockingChoice;
import org.ruvale.verification.linkage.EncodedRecords;
import org.ruvale.verification.linkage.EncodingTable;
import org.ruvale.verification.linkage.InMemoryLinkage;
import org.ruvale.verification.linkage.LabelledRecords;
import org.ruvale.verification.privacy.PrivacyReport.Disclosure;

/** Runs every attack on one population. */
final class PrivacyEvaluation {
  private static final int KNOWN_PATIENT_COUNT = 100;
  private static final long SITES_KEY = 0x5174_0000_0000_0000L;
  private static final long ADVERSARY_KEY = 0x0ad7_0000_0000_0000L;
  private static final Scheme BLOOM_FILTERS =
      (_, plaintext, key) -> new BloomFilterView(plaintext, key);

  private final Options options;
  private final Population population;
  private final LabelledRecords records;
  private final Plaintext truth;
  private final List<ListedPersons> lists = new ArrayList<>();
  private final ValueFrequencies frequencies;

  /**
   * What to evaluate.
   *
   * @param overlaps one population list for each; the first also gives the value frequencies
   * @param cluster holds the population; null encodes it in memory, as if in one mix
   */
  record Options(
      Population population,
      EncodingSettings settings,
      List<Double> overlaps,
      @Nullable LocalCluster cluster,
      boolean withControl,
      boolean withUnlistedName,
      Consumer<String> progress) {}

  private record ListedPersons(double overlap, LabelledRecords records, Plaintext plaintext) {}

  /** One kind of encoding. */
  private interface Scheme {
    LinkerView encodeRecords(LabelledRecords records, Plaintext plaintext, long key);
  }

  /** The linker's clusters, as the smallest record of each, and what else it knows of a record. */
  private record Linkage(int[] clusters, int[] mixIndexes, int[] patientBlockSizes) {}

  private record Outcome(Disclosure disclosure, Linkage linkage, MixEvaluation.Report mixes) {}

  PrivacyEvaluation(Options options) {
    this.options = options;
    population = options.population();
    records = LabelledRecords.generate(population, true);
    truth = new Plaintext(records);
    for (double overlap : options.overlaps()) {
      LabelledRecords list = PopulationList.generateList(population, overlap);
      lists.add(new ListedPersons(overlap, list, new Plaintext(list)));
    }
    frequencies = new ValueFrequencies(lists.getFirst().plaintext());
  }

  PrivacyReport evaluate() throws IOException {
    Outcome blockScoped = evaluateBlockScoped();
    Disclosure control = null;
    if (options.withControl()) {
      control =
          evaluateView(BLOOM_FILTERS, new BloomFilterView(truth, SITES_KEY), blockScoped.linkage());
    }
    Guesses baseline = frequencies.guessTopValues();
    return new PrivacyReport(
        population.personCount(),
        truth.getRecordCount(),
        Recovery.scoreGuesses(truth, baseline, baseline),
        blockScoped.disclosure(),
        blockScoped.mixes(),
        control,
        options.withUnlistedName() ? findUnlistedName(blockScoped.linkage().clusters()) : null,
        new SortedFiles(population).guessValues());
  }

  private Outcome evaluateBlockScoped() throws IOException {
    LocalCluster cluster = options.cluster();
    // The adversary sees which blocks the network has selected.
    EncodingSettings settings = selectSettings(records);
    StoredEncodings stored =
        cluster == null
            ? new StoredEncodings(
                encodeTable(records, settings, SITES_KEY), new int[truth.getRecordCount()])
            : StoredEncodings.readCluster(cluster, truth, settings.getSlotCount());
    var view = new BlockScopedView(stored.table());
    LinkageModel model = LinkageModel.createDefault(options.settings().expectedPeople());
    int[] clusters =
        new InMemoryLinkage(stored.table(), view.getBlocks(), model).clusterRecords(model);
    int[] patientBlockSizes = new int[clusters.length];
    view.getBlocks()
        .visitBlocks(() ->
            (size, members, slots, _) -> {
              for (int index = 0; index < size && slots[0] == 0; index++) {
                patientBlockSizes[members[index]] = size;
              }
            });
    var linkage = new Linkage(clusters, stored.mixIndexes(), patientBlockSizes);
    Scheme scheme = (rows, _, key) -> new BlockScopedView(encodeTable(rows, settings, key));
    return new Outcome(
        evaluateView(scheme, view, linkage),
        linkage,
        new MixEvaluation(population.sites(), truth, clusters)
            .evaluateMixes(view::getSiteTraits, population.seed()));
  }

  private Disclosure evaluateView(Scheme scheme, LinkerView view, Linkage linkage) {
    int[] clusters = linkage.clusters();
    options.progress().accept("Attacking " + view.getClass().getSimpleName());
    var graph = new PersonGraph(view, clusters);
    int[] knownRecords =
        new SplittableRandom(population.seed())
            .ints(KNOWN_PATIENT_COUNT, 0, graph.getNodeCount())
            .map(graph::getRepresentative)
            .toArray();
    var recovery = new LinkedHashMap<String, Recovery>();
    Guesses fallback = frequencies.guessTopValues();
    for (ListedPersons list : lists) {
      Plaintext plaintext = list.plaintext();
      LinkerView listView = scheme.encodeRecords(list.records(), plaintext, ADVERSARY_KEY);
      if (recovery.isEmpty()) {
        fallback = FrequencyAlignment.guessByFrequencyClass(view, listView, plaintext);
      }
      var listGraph =
          new PersonGraph(listView, IntStream.range(0, plaintext.getRecordCount()).toArray());
      String suffix = "_overlap_" + Math.round(100 * list.overlap());
      Guesses unseeded = new GraphMatching(graph, listGraph, plaintext).matchWithoutSeeds();
      scoreAttack("graph_matching" + suffix, unseeded, fallback, recovery);
      Guesses seeded =
          new GraphMatching(graph, listGraph, plaintext).matchFromSeeds(truth, knownRecords);
      scoreAttack("known_patients" + suffix, seeded, fallback, recovery);
    }
    Guesses aligned = FrequencyAlignment.groupEqualBits(view, clusters).alignRanks(frequencies);
    scoreAttack("frequency_alignment", aligned, fallback, recovery);
    scoreAttack("pattern_mining", PatternMining.guessValues(view, frequencies), fallback, recovery);
    ValueClasses classes = ValueClasses.joinPasses(view, clusters);
    scoreAttack("joining_passes", classes.alignRanks(frequencies), fallback, recovery);
    scoreAttack("known_patients", classes.propagateValues(truth, knownRecords), fallback, recovery);
    return new Disclosure(
        recovery,
        classes.measureExposure(),
        Math.round(100 * graph.getMeanDegree()) / 100.0,
        inferRegistries(view, linkage));
  }

  private void scoreAttack(
      String name, Guesses guesses, Guesses fallback, Map<String, Recovery> results) {
    results.put(name, Recovery.scoreGuesses(truth, guesses, fallback));
    options.progress().accept(name + ": " + results.get(name));
  }

  private Map<String, RegistryInference.Result> inferRegistries(LinkerView view, Linkage linkage) {
    int[] clusterSizes = new int[truth.getRecordCount()];
    IntStream.of(linkage.clusters()).forEach(root -> clusterSizes[root]++);
    List<IntUnaryOperator> traits =
        List.of(
            view::getSiteTraits,
            record -> linkage.mixIndexes()[record],
            record ->
                Math.min(15, clusterSizes[linkage.clusters()[record]]) << 4
                    | Math.min(15, linkage.patientBlockSizes()[record]));
    var results = new LinkedHashMap<String, RegistryInference.Result>();
    for (String site : population.sites()) {
      if (site.startsWith("registry-")) {
        results.put(
            site, RegistryInference.inferSite(truth, population.sites().indexOf(site), traits));
      }
    }
    return results;
  }

  private Map<String, UnlistedName.Result> findUnlistedName(int[] clusters) {
    LabelledRecords renamed = UnlistedName.generateRecords(population);
    var plaintext = new Plaintext(renamed);
    var results = new LinkedHashMap<String, UnlistedName.Result>();
    results.put(
        "block_scoped",
        UnlistedName.findClass(
            plaintext,
            new BlockScopedView(encodeTable(renamed, selectSettings(renamed), SITES_KEY)),
            clusters));
    if (options.withControl()) {
      results.put(
          "bloom_filters",
          UnlistedName.findClass(plaintext, new BloomFilterView(plaintext, SITES_KEY), clusters));
    }
    return results;
  }

  private EncodingSettings selectSettings(LabelledRecords rows) {
    return BlockingChoice.selectBlocking(rows, options.settings()).settings();
  }

  private EncodingTable encodeTable(LabelledRecords rows, EncodingSettings settings, long key) {
    SecretBytes linkageKey =
        SecretKeys.createKey(Hashing.sha256().hashLong(key + population.seed()));
    return EncodedRecords.encode(rows, settings, linkageKey).table();
  }
}
