package org.ruvale.integration;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.ruvale.client.GatewayClient;
import org.ruvale.client.QueryOptions;
import org.ruvale.config.Role;
import org.ruvale.synthetic.Population;
import org.ruvale.synthetic.PopulationWriter;
import tools.jackson.databind.JsonNode;

/** Gaussian noise and projects that account in zCDP, against the SQL oracle. */
@Tag("cluster")
class AccountingTest {
  private static final List<String> SITES = List.of("north", "south");
  private static final String COHORT =
      """
      variables:
        age: {aggregate: max, value: age}
        admitted: {aggregate: exists, where: record_type = 'inpatient'}
      cohort: admitted
      """;
  private static final String COUNT = COHORT + "measure: {type: count}\n";

  private static CheckedCluster checked;
  private static long epoch;
  private static GatewayClient largeProject;

  @BeforeAll
  static void loadCluster() throws Exception {
    checked =
        new CheckedCluster(
            "accounting",
            TestCluster.createOptions().setSites(SITES).setNodeCount(Role.AGGREGATOR, 1));
    var files = new PopulationWriter(checked.cluster.directory.resolve("data"), false, false);
    files.writePopulation(new Population(20_000, 1, SITES));
    for (String site : SITES) {
      epoch = checked.ingestFile(site, files.getSiteFile(site));
    }
    largeProject = createProject("large", "--epsilon 1000 --accounting zcdp");
  }

  @AfterAll
  static void stopCluster() throws Exception {
    checked.close();
  }

  static List<String> listExamples() throws IOException {
    try (Stream<Path> files = Files.list(Path.of("../examples"))) {
      return files.map(Path::toString).filter(name -> name.endsWith(".yaml")).sorted().toList();
    }
  }

  @ParameterizedTest
  @MethodSource("listExamples")
  void exampleEqualsTheOracleWithinGaussianNoise(String file) throws Exception {
    String query =
        Files.readString(Path.of(file)).replaceFirst("(?m)^epsilon: .*", "budget_share: 0.005");

    JsonNode result = checkQuery(largeProject, query);

    assertThat(result.get("rho").asDecimal()).isPositive();
  }

  @Test
  void studyOfManyMeasuresGetsGaussianNoiseInALinearProject() throws Exception {
    String study =
        IntStream.range(0, 64)
            .mapToObj(age -> "  over%1$d: {type: rate, event: age > %1$d + 10}\n".formatted(age))
            .collect(Collectors.joining("", COHORT + "measures:\n", "epsilon: 2\n"));

    JsonNode result = checked.checkQuery(study, epoch);

    assertThat(CheckedCluster.countReleasedCells(result)).isGreaterThan(40);
    assertThat(result.has("rho")).isFalse();
  }

  @Test
  void sharesSpendExactlyTheRhoAndARetryIsFreeAlsoAfterARaise() throws Exception {
    GatewayClient client = createProject("shares", "--epsilon 10 --accounting zcdp");
    BigDecimal totalRho = client.fetchProject().get("rho_total").asDecimal();

    JsonNode first = checkQuery(client, COUNT + "budget_share: 0.25");
    checkQuery(client, COUNT + "budget_share: 0.75");

    assertThat(first.at("/cells/0/count").asInt()).isPositive();
    assertThat(first.get("rho").asDouble()).isEqualTo(totalRho.doubleValue() / 4);
    assertThat(client.fetchProject().get("rho_remaining").asDecimal()).isZero();
    assertThatThrownBy(() -> client.runQuery(COUNT + "epsilon: 0.01"))
        .hasMessageContaining("budget_exceeded");

    runCommand("project raise shares --epsilon 20");

    assertThat(checkQuery(client, COUNT + "budget_share: 0.25")).isEqualTo(first);
    assertThat(client.fetchProject().get("rho_spent").asDecimal()).isEqualByComparingTo(totalRho);
    assertThat(checkQuery(client, COUNT + "epsilon: 0.5").get("epsilon").asDouble()).isEqualTo(0.5);
    assertThat(client.fetchHistory().at("/queries/0/epsilon_spent").asDouble()).isEqualTo(0.5);
  }

  @Test
  void convertedProjectKeepsItsResultsAndSpendsRho() throws Exception {
    GatewayClient client = createProject("converted", "--epsilon 10");
    JsonNode linear = checkQuery(client, COUNT + "budget_share: 0.1");

    JsonNode project = runCommand("project convert converted --accounting zcdp");

    assertThat(linear.get("epsilon").asDouble()).isEqualTo(1);
    assertThat(project.get("accounting").asString()).isEqualTo("zcdp");
    assertThat(project.get("epsilon_remaining").asDouble()).isEqualTo(9);
    assertThat(checkQuery(client, COUNT + "budget_share: 0.1")).isEqualTo(linear);
    JsonNode result = checkQuery(client, COUNT + "epsilon: 1");
    assertThat(client.fetchProject().get("rho_spent")).isEqualTo(result.get("rho"));
  }

  private static JsonNode checkQuery(GatewayClient client, String query) throws Exception {
    return checked.checkQuery(client, query, QueryOptions.DEFAULT.withEpoch(epoch));
  }

  private static GatewayClient createProject(String name, String options) throws Exception {
    runCommand("project create " + name + " " + options);
    return GatewayClient.create(checked.cluster.local.getProfile(), name);
  }

  private static JsonNode runCommand(String command) throws Exception {
    return checked.cluster.runCommand(command + " --json").parseOutput();
  }
}
