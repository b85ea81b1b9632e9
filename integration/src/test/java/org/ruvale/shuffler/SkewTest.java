package org.ruvale.shuffler;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toMap;
import static org.assertj.core.api.Assertions.assertThat;
import static org.ruvale.shuffler.TestEncodings.createEncoding;

import com.google.common.collect.Lists;
import com.google.crypto.tink.InsecureSecretKeyAccess;
import com.google.crypto.tink.util.SecretBytes;
import java.nio.file.Path;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.DoubleSummaryStatistics;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.ToDoubleFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.ruvale.encoding.Encoder;
import org.ruvale.encoding.EncodingSettings;
import org.ruvale.encoding.Identity;
import org.ruvale.encoding.NameCounts;
import org.ruvale.encoding.NameTable;
import org.ruvale.linkage.ComponentLinker;
import org.ruvale.linkage.LinkageModel;
import org.ruvale.linker.InProcessLinker;
import org.ruvale.shuffler.epoch.EpochBuilder.Draft;
import org.ruvale.shuffler.layout.MergePolicy;
import org.ruvale.synthetic.Population;
import org.ruvale.synthetic.SyntheticRecord;
import org.ruvale.synthetic.SyntheticRecord.Truth;

/** Oversized blocks cost a bounded number of comparisons, on all linkers alike. */
@Tag("cluster")
class SkewTest {
  private static final SecretBytes LINKAGE_KEY =
      SecretBytes.copyFrom(new byte[32], InsecureSecretKeyAccess.get());
  private static final EncodingSettings SETTINGS =
      new EncodingSettings(1_000_000, List.of(), NameTable.getBuiltIn());

  @TempDir Path directory;
  private final TestSites sites = new TestSites();
  private final Random random = new Random(1);

  @Test
  void linksABlockOf400000Records() throws Exception {
    int recordCount = 400_000;
    Map<Long, Integer> personsByRow = new HashMap<>();
    for (int record = 0; record < recordCount; record++) {
      // Two records for each person, no twins, and no other block.
      int person = record / 2 * 2;
      personsByRow.put(sites.appendRow(record, createEncoding(person, 0.05, random, 1)), person);
    }
    try (TestLinkage linkage = new TestLinkage(directory, sites, 3, 64_000, MergePolicy.DEFAULT)) {
      linkage.publishDraft(linkage.linkNewRows());
      DoubleSummaryStatistics comparisons = summarize(linkage, InProcessLinker::getComparisonCount);
      Set<List<Long>> persons = linkage.readPersons().keySet();
      long correctCount =
          persons.stream()
              .filter(rows -> rows.size() == 2)
              .filter(rows -> personsByRow.get(rows.get(0)).equals(personsByRow.get(rows.get(1))))
              .count();
      long linkableCount = countLinkablePersons(linkage, personsByRow);
      System.out.printf(
          "comparisons per record %.1f, busiest linker %.2f of the mean, recall %.4f%n",
          comparisons.getSum() / recordCount,
          comparisons.getMax() / comparisons.getAverage(),
          correctCount / (double) linkableCount);
      assertThat(comparisons.getSum() / recordCount).isLessThan(60);
      assertThat(comparisons.getMax() / comparisons.getAverage()).isLessThan(1.3);
      assertThat(correctCount / (double) linkableCount).isGreaterThan(0.99);
      assertThat(persons).allMatch(rows -> rows.size() <= 6);

      double clusteredBefore =
          summarize(linkage, InProcessLinker::getClusteredRecordCount).getSum();
      sites.appendRow(recordCount, createEncoding(0, 0, random, 1));
      sites.appendRow(7, null);
      linkage.publishDraft(linkage.linkNewRows());
      assertThat(summarize(linkage, InProcessLinker::getClusteredRecordCount).getSum())
          .isLessThan(clusteredBefore + 1000);
    }
  }

  @Test
  void links100000IdenticalRecordsIntoOnePerson() throws Exception {
    int recordCount = 100_000;
    for (int record = 0; record < recordCount; record++) {
      sites.appendRow(record, createEncoding(0, 0, random, 1, 2, 3));
    }
    try (TestLinkage linkage = new TestLinkage(directory, sites, 3, 64_000, MergePolicy.DEFAULT)) {
      linkage.publishDraft(linkage.linkNewRows());
      assertThat(linkage.readPersons().size()).isOne();
      assertThat(summarize(linkage, InProcessLinker::getComparisonCount).getSum())
          .isLessThan(recordCount);
    }
  }

  @Test
  void linksAPatientWith11000RecordsAtEachOfThreeSites() throws Exception {
    for (int record = 0; record < 11_000 * TestSites.SITE_COUNT; record++) {
      sites.appendRow(record, createEncoding(0, 0, random, 1, 2, 3));
    }
    try (TestLinkage linkage = new TestLinkage(directory, sites, 3, 64_000, MergePolicy.DEFAULT)) {
      linkage.publishDraft(linkage.linkNewRows());
      assertThat(linkage.readPersons().size()).isOne();
    }
  }

  @Test
  void linksAPatientWithoutAPatientIdAcrossBatches() throws Exception {
    try (TestLinkage linkage = new TestLinkage(directory, sites, 3, 64_000, MergePolicy.DEFAULT)) {
      for (int record = 0; record < 5_100; record++) {
        String street = 1 + record % 3 + " Elm Road";
        sites.appendRow(
            record,
            encodeIdentity(
                new Identity(
                    "r" + record,
                    "",
                    "Vera",
                    "Lindqvist",
                    "1975-05-19",
                    "F",
                    street,
                    "Ely",
                    "CB7",
                    List.of())));
        if ((record + 1) % 2_550 == 0) {
          linkage.publishDraft(linkage.linkNewRows());
          assertThat(linkage.readPersons().size()).isOne();
        }
      }
    }
  }

  @Test
  void keeps3000AddressesWithOneNameAndNoPatientIdApart() throws Exception {
    List<Identity> identities = new ArrayList<>();
    for (int person = 0; person < 3_000; person++) {
      Identity namesake = createNamesake(person);
      for (String prefix : List.of("a", "b")) {
        identities.add(
            new Identity(
                prefix + person,
                "",
                namesake.givenName(),
                namesake.familyName(),
                namesake.birthDate(),
                "F",
                namesake.street(),
                namesake.city(),
                namesake.postalCode(),
                List.of()));
      }
    }
    appendIdentities(identities);
    try (TestLinkage linkage = new TestLinkage(directory, sites, 3, 64_000, MergePolicy.DEFAULT)) {
      linkage.publishDraft(linkage.linkNewRows());
      assertThat(linkage.readPersons().size()).isEqualTo(3_000);
    }
  }

  @Test
  void keeps100000PlaceholderIdentitiesApart() throws Exception {
    List<Identity> identities =
        IntStream.range(0, 100_000)
            .mapToObj(record -> createIdentity(record, "John", "Doe", "1900-01-01"))
            .toList();
    appendIdentities(identities);
    try (TestLinkage linkage = new TestLinkage(directory, sites, 3, 64_000, MergePolicy.DEFAULT)) {
      linkage.publishDraft(linkage.linkNewRows());
      double comparisonCount = summarize(linkage, InProcessLinker::getComparisonCount).getSum();
      System.out.printf("placeholders: %.0f comparisons%n", comparisonCount);
      assertThat(linkage.readPersons().size()).isEqualTo(identities.size());
      assertThat(comparisonCount).isLessThan(identities.size());
    }
  }

  /** Cities and postal codes overlap at random, so their blocks could chain all rows. */
  @Test
  void keeps50000PatientsWithOneNameApartAndLinksLaterRowsAlone() throws Exception {
    List<Identity> identities = IntStream.range(0, 50_000).mapToObj(this::createNamesake).toList();
    appendIdentities(identities);
    try (TestLinkage linkage = new TestLinkage(directory, sites, 3, 64_000, MergePolicy.DEFAULT)) {
      Draft draft = linkage.linkNewRows();
      assertThat(draft.clusters().streamSharedIdentitySerials()).isNotEmpty();
      linkage.publishDraft(draft);
      assertThat(linkage.readPersons().size()).isEqualTo(identities.size());

      double clusteredBefore =
          summarize(linkage, InProcessLinker::getClusteredRecordCount).getSum();
      sites.appendRow(identities.size(), encodeIdentity(createNamesake(identities.size())));
      sites.appendRow(7, null);
      linkage.publishDraft(linkage.linkNewRows());
      assertThat(linkage.readPersons().size()).isEqualTo(identities.size());
      assertThat(summarize(linkage, InProcessLinker::getClusteredRecordCount).getSum())
          .isLessThan(clusteredBefore + 1000);
    }
  }

  /** The identity crosses the limits of a group count and of a split block, in both directions. */
  @Test
  void reportsASharedIdentityOnlyWhileItHasManyPatientNumbers() throws Exception {
    try (TestLinkage linkage = new TestLinkage(directory, sites, 3, 64_000, MergePolicy.DEFAULT)) {
      int liveCount = 0;
      for (int nextCount : new int[] {5, 60, 128, 129, 400, 399, 130, 100, 5}) {
        for (; liveCount < nextCount; liveCount++) {
          sites.appendRow(liveCount, encodeIdentity(createNamesake(liveCount)));
        }
        while (liveCount > nextCount) {
          sites.appendRow(--liveCount, null);
        }
        Draft draft = linkage.linkNewRows();
        assertThat(draft.clusters().streamSharedIdentitySerials().findAny().isPresent())
            .as("reported at %s rows", liveCount)
            .isEqualTo(liveCount > 5);
        linkage.publishDraft(draft);
        assertThat(linkage.readPersons()).hasSize(liveCount > 5 ? liveCount : 1);
      }
    }
  }

  private Identity createNamesake(int record) {
    return new Identity(
        "r" + record,
        "p" + record,
        "Vera",
        "Lindqvist",
        "1975-05-19",
        "F",
        record + 1 + " Elm Road",
        "City" + random.nextInt(100),
        Integer.toString(random.nextInt(10_000, 99_000)),
        List.of());
  }

  private static byte[] encodeIdentity(Identity identity) {
    byte[] encoding = new byte[SETTINGS.getEncodingBytes()];
    new Encoder(LINKAGE_KEY, "site", SETTINGS, NameCounts.EMPTY).encode(identity, encoding, 0);
    return encoding;
  }

  /** Each resident has three records under different patient numbers, and all share an address. */
  @Test
  void separatesTheResidentsOfACareHome() throws Exception {
    int residentCount = 1000;
    List<Identity> identities = new ArrayList<>();
    new Population(100_000, 1, List.of("site"))
        .generateChunk(0).stream()
            .map(SyntheticRecord::truth)
            .collect(
                toMap(Truth::householdId, Truth::identifiers, (first, _) -> first, TreeMap::new))
            .values()
            .stream()
            .limit(residentCount)
            .forEach(resident -> {
              String birthDate = LocalDate.of(1930, 1, 2).plusDays(random.nextInt(7000)).toString();
              for (int visit = 0; visit < 3; visit++) {
                identities.add(
                    createIdentity(
                        identities.size(), resident.givenName(), resident.familyName(), birthDate));
              }
            });
    List<Long> rowIds = appendIdentities(identities);
    try (TestLinkage linkage = new TestLinkage(directory, sites, 3, 64_000, MergePolicy.DEFAULT)) {
      linkage.publishDraft(linkage.linkNewRows());
      Set<List<Long>> persons = linkage.readPersons().keySet();
      long exactCount = Lists.partition(rowIds, 3).stream().filter(persons::contains).count();
      double comparisons =
          summarize(linkage, InProcessLinker::getComparisonCount).getSum() / identities.size();
      System.out.printf(
          "care home: %d exact persons, %.1f comparisons per record%n", exactCount, comparisons);
      assertThat(exactCount / (double) residentCount).isGreaterThan(0.99);
      assertThat(persons).allMatch(rows -> rows.size() <= 6);
      assertThat(comparisons).isLessThan(60);
    }
  }

  private static Identity createIdentity(
      int record, String given, String family, String birthDate) {
    return new Identity(
        "r" + record,
        "p" + record,
        given,
        family,
        birthDate,
        "F",
        "12 Oak Lodge Road",
        "Ely",
        "4821",
        List.of());
  }

  /** Encodes the identities as a site does, and returns their row ids. */
  private List<Long> appendIdentities(List<Identity> identities) {
    NameCounts.Builder counts = NameCounts.builder(identities.size());
    identities.forEach(counts::add);

    Encoder encoder = new Encoder(LINKAGE_KEY, "site", SETTINGS, counts.build());
    List<Long> rowIds = new ArrayList<>();
    for (Identity identity : identities) {
      byte[] encoding = new byte[SETTINGS.getEncodingBytes()];
      encoder.encode(identity, encoding, 0);
      rowIds.add(sites.appendRow(rowIds.size(), encoding));
    }
    return rowIds;
  }

  /** Counts the persons whose two records would be linked in a block of their own. */
  private long countLinkablePersons(TestLinkage linkage, Map<Long, Integer> personsByRow) {
    var linker =
        new ComponentLinker(
            LinkageModel.fromBytes(linkage.generation.state().getModel().toByteArray()));
    return sites.getLiveEncodings().entrySet().stream()
        .collect(groupingBy(row -> personsByRow.get(row.getKey())))
        .values()
        .stream()
        .map(rows -> rows.stream().map(Map.Entry::getValue).toArray(byte[][]::new))
        .filter(encodings -> linker.cluster(encodings)[1] == 0)
        .count();
  }

  private static DoubleSummaryStatistics summarize(
      TestLinkage linkage, ToDoubleFunction<InProcessLinker> getCount) {
    return linkage.linkers.values().stream().mapToDouble(getCount).summaryStatistics();
  }
}
