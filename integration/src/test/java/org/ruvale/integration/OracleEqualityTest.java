package org.ruvale.integration;

import static org.assertj.core.api.Assertions.assertThat;
import static org.ruvale.integration.CheckedCluster.EXACT_EPSILON;
import static org.ruvale.integration.CheckedCluster.countReleasedCells;

import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.ruvale.synthetic.Population;
import org.ruvale.synthetic.PopulationWriter;
import org.ruvale.verification.bench.QueryClass;
import org.ruvale.verification.bench.QueryFactory;
import org.ruvale.verification.evaluation.LinkageEvaluation;
import org.ruvale.verification.evaluation.LinkageQuality;

/** The standard population, before and after daily batches that merge and split persons. */
@Tag("cluster")
@Tag("long")
class OracleEqualityTest {
  private static final Population POPULATION = new Population(40_000, 3, TestCluster.SITES);

  private static CheckedCluster checked;
  private static long initialEpoch;
  private static long finalEpoch;

  @BeforeAll
  static void loadCluster() throws Exception {
    checked = new CheckedCluster("oracle", TestCluster.createOptions());
    PopulationWriter writer = createWriter(0);
    writer.writePopulation(POPULATION);
    initialEpoch = ingestFiles(writer);
    // These queries also fill the caches that the later epochs must update.
    for (int day = 1; day <= 3; day++) {
      checked.checkQuery(readReadmissionQuery(), checked.links.readLatestEpoch());
      createWriter(day).writeDailyBatch(POPULATION, day, 6000);
      finalEpoch = ingestFiles(createWriter(day));
    }
  }

  @AfterAll
  static void stopCluster() throws Exception {
    checked.close();
  }

  @Test
  void readmissionExampleIsExactAfterMergesAndSplits() throws Exception {
    Map<String, Long> before = exportLinks(initialEpoch);
    Map<String, Long> after = exportLinks(finalEpoch);
    assertThat(countDividedPersons(before, after)).as("split persons").isGreaterThan(10);
    assertThat(countDividedPersons(after, before)).as("merged persons").isGreaterThan(10);
    assertThat(after.keySet().containsAll(before.keySet())).as("no record was withdrawn").isFalse();
    assertThat(countReleasedCells(checked.checkQuery(readReadmissionQuery(), finalEpoch)))
        .isGreaterThanOrEqualTo(5);
  }

  @ParameterizedTest
  @EnumSource(QueryClass.class)
  void standardQueriesEqualTheOracleAtBothEpochs(QueryClass queryClass) throws Exception {
    String query = new QueryFactory(1).createQuery(queryClass, new BigDecimal(EXACT_EPSILON));
    checked.checkQuery(query, finalEpoch);
    checked.checkQuery(query, initialEpoch);
    checked.checkQuery(new QueryFactory(2).createQuery(queryClass, BigDecimal.ONE), finalEpoch);
  }

  @Test
  void linksCoverEveryLabelledRecord() throws Exception {
    LinkageQuality quality =
        LinkageEvaluation.evaluateLinks(
            consumer -> checked.links.exportLinks(finalEpoch, consumer),
            IntStream.rangeClosed(0, 3)
                .mapToObj(day -> createWriter(day).outputDirectory().resolve("truth.csv"))
                .toList(),
            checked.cluster.directory);
    assertThat(quality.missingRecords()).isZero();
    assertThat(quality.unlabelledRecords()).isZero();
    assertThat(quality.f1()).isGreaterThan(0.95);
  }

  private static String readReadmissionQuery() throws Exception {
    return Files.readString(Path.of("../examples/readmission.yaml"))
        .replaceFirst("epsilon: .*", "epsilon: " + EXACT_EPSILON);
  }

  private static PopulationWriter createWriter(int day) {
    return new PopulationWriter(checked.cluster.directory.resolve("day-" + day), day == 1, false);
  }

  private static long ingestFiles(PopulationWriter writer) throws Exception {
    long epoch = 0;
    for (String site : POPULATION.sites()) {
      epoch = checked.ingestFile(site, writer.getSiteFile(site));
    }
    return epoch;
  }

  private static Map<String, Long> exportLinks(long epoch) throws Exception {
    Map<String, Long> links = new HashMap<>();
    checked.links.exportLinks(
        epoch, (site, recordId, personId) -> links.put(site + "/" + recordId, personId));
    return links;
  }

  /** Counts the persons of {@code whole} whose records are in several persons of {@code parts}. */
  private static long countDividedPersons(Map<String, Long> whole, Map<String, Long> parts) {
    Map<Long, Set<Long>> partsByPerson = new HashMap<>();
    whole.forEach((record, person) -> {
      if (parts.containsKey(record)) {
        partsByPerson.computeIfAbsent(person, _ -> new HashSet<>()).add(parts.get(record));
      }
    });
    return partsByPerson.values().stream().filter(persons -> persons.size() > 1).count();
  }
}
