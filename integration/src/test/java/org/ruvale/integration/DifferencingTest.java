package org.ruvale.integration;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import java.math.BigDecimal;
import java.nio.file.Files;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.ruvale.client.GatewayClient;
import org.ruvale.client.RefusalException;
import org.ruvale.synthetic.Identifiers;

/**
 * A researcher who knows the cost of a synthetic patient's stay tries to learn its diagnosis from
 * the difference of two large counts, both far above the threshold.
 */
@Tag("cluster")
class DifferencingTest {
  private static final int TARGET_COUNT = 60;
  private static final int PERSON_COUNT = 1000;
  private static final int PAIR_COUNT = 2;
  private static final BigDecimal BUDGET = new BigDecimal("0.8");
  private static final BigDecimal QUERY_EPSILON = BUDGET.divide(BigDecimal.valueOf(2 * PAIR_COUNT));

  private static TestCluster cluster;

  @BeforeAll
  static void loadCluster() throws Exception {
    cluster = TestCluster.start("differencing", TestCluster.createOptions().setSites(List.of("a")));
    StringBuilder rows =
        new StringBuilder("record_id,given_name,family_name,birth_date,cost,diagnoses\n");
    List<Identifiers> identities = EdgeCaseData.listIdentities(PERSON_COUNT);
    for (int person = 0; person < identities.size(); person++) {
      Identifiers identity = identities.get(person);
      rows.append(
          "%d,%s,%s,%s,%1$d,%s\n"
              .formatted(
                  person,
                  identity.givenName(),
                  identity.familyName(),
                  identity.birthDate(),
                  hasSecret(person) ? "B20" : "Z00"));
    }
    cluster
        .createSiteClient("a")
        .ingestFile(Files.writeString(cluster.directory.resolve("a.csv"), rows));
  }

  @AfterAll
  static void stopCluster() throws Exception {
    cluster.close();
  }

  @Test
  void seriesSucceedsAgainstTheThresholdAlone() throws Exception {
    GatewayClient researcher = cluster.createProject("without-noise");
    for (int target = 0; target < 10; target++) {
      assertThat(measureDifference(researcher, target, 0, TestCluster.EXACT_EPSILON))
          .isEqualTo(hasSecret(target) ? 1 : 0);
    }
  }

  @Test
  void seriesLearnsNoMoreThanTheBudgetAllowsAndIsThenRefused() throws Exception {
    int correctGuesses = 0;
    for (int index = 0; index < TARGET_COUNT; index++) {
      int target = index;
      GatewayClient researcher = cluster.createProject("target-" + target, BUDGET);
      long differenceSum = 0;
      for (int pair = 0; pair < PAIR_COUNT; pair++) {
        differenceSum += measureDifference(researcher, target, pair, QUERY_EPSILON);
      }
      correctGuesses += (2 * differenceSum > PAIR_COUNT) == hasSecret(target) ? 1 : 0;
      assertThatExceptionOfType(RefusalException.class)
          .isThrownBy(() -> measureDifference(researcher, target, PAIR_COUNT, QUERY_EPSILON))
          .satisfies(refusal -> assertThat(refusal.getCode()).isEqualTo("budget_exceeded"));
    }
    // Differential privacy bounds the success rate by e^epsilon / (1 + e^epsilon), here 0.69.
    double bound = 1 / (1 + Math.exp(-BUDGET.doubleValue()));
    assertThat((double) correctGuesses / TARGET_COUNT)
        .isLessThan(bound + 2 * Math.sqrt(0.25 / TARGET_COUNT));
  }

  private static boolean hasSecret(int person) {
    return person % 2 == 0;
  }

  /** Counts a background cohort, which differs for each pair, with and without the target. */
  private static long measureDifference(
      GatewayClient researcher, int target, int pair, BigDecimal epsilon) throws Exception {
    String background = "cost >= " + (TARGET_COUNT + (PAIR_COUNT + 1) * target + pair);
    return countPersons(
            researcher,
            background + " OR cost = " + target + " AND has_code(diagnoses, 'B20')",
            epsilon)
        - countPersons(researcher, background, epsilon);
  }

  private static long countPersons(GatewayClient researcher, String condition, BigDecimal epsilon)
      throws Exception {
    String query =
        """
        variables: {selected: {aggregate: exists, where: "%s"}}
        cohort: selected
        measure: {type: count}
        epsilon: %s
        """
            .formatted(condition, epsilon);
    return researcher.runQuery(query).parseBody().path("cells").path(0).required("count").asLong();
  }
}
