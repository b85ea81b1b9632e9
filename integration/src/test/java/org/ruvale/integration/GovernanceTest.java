package org.ruvale.integration;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import java.io.IOException;
import java.math.BigDecimal;
import java.net.http.HttpRequest.BodyPublishers;
import java.time.Duration;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.ruvale.client.GatewayClient;
import org.ruvale.client.HttpsClients;
import org.ruvale.client.IngestOptions;
import org.ruvale.client.Profile;
import org.ruvale.client.RefusalException;
import org.ruvale.cluster.NodeMonitor;
import org.ruvale.cluster.NodeProcess;
import org.ruvale.config.Role;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/**
 * Members, budgets, the audit log, site policies and the linkage alarm, administered with the
 * command.
 */
@Tag("cluster")
class GovernanceTest {
  private static TestCluster cluster;

  @BeforeAll
  static void loadCluster() throws Exception {
    cluster =
        TestCluster.start(
            "governance",
            TestCluster.createOptions()
                .setSites(List.of("north", "south"))
                .setNodeCount(Role.AGGREGATOR, 1)
                .setPeriodEpsilonCap(BigDecimal.valueOf(100)));
    cluster.loadPopulation(2000, 1);
  }

  @AfterAll
  static void stopCluster() throws Exception {
    cluster.close();
  }

  @Test
  void auditLogNamesEachMemberAndRevocationAffectsOnlyOne() throws Exception {
    runSuccessfully("project create team --epsilon 2");
    GatewayClient ada = addMember("team", "ada");
    GatewayClient ben = addMember("team", "ben");
    JsonNode first = ada.runQuery(createQuery("0.25")).parseBody();

    runSuccessfully("project revoke team --member ada");

    // The stored result is no longer available to that token either.
    assertRefusal(ada, createQuery("0.25"), "unauthenticated");
    ben.runQuery(createQuery("0.5"));
    List<JsonNode> entries =
        runSuccessfully("project audit team")
            .output()
            .lines()
            .map(JsonMapper.shared()::readTree)
            .toList();
    assertThat(entries)
        .map(entry -> entry.path("member").asString() + " " + entry.path("epsilon"))
        .containsExactly("ben 0.5", "ada 0.25");
    assertThat(entries.getLast().path("query_id")).isEqualTo(first.path("query_id"));
    assertThat(entries.getLast().path("epoch")).isEqualTo(first.path("epoch"));
    assertThat(entries.getLast().at("/query/cohort").asString()).isEqualTo("admitted");
    assertThat(runSuccessfully("project members team --json").parseOutput().path("tokens"))
        .map(token -> token.path("member").asString() + " " + token.path("revoked"))
        .contains("ada true", "ben false");
  }

  @Test
  void administratorRaisesABudgetUpToThePeriodCap() throws Exception {
    runSuccessfully("project create growing --epsilon 1");
    GatewayClient researcher = addMember("growing", "ada");
    researcher.runQuery(createQuery("0.7"));
    assertRefusal(researcher, createQuery("0.4"), "budget_exceeded");

    runSuccessfully("project raise growing --epsilon 1.1");

    researcher.runQuery(createQuery("0.4"));
    for (String command :
        List.of("project raise growing --epsilon 101", "project create large --epsilon 99")) {
      CommandResult refused = runCommand(command);
      assertThat(refused.exitStatus()).isEqualTo(1);
      assertThat(refused.errorOutput()).contains("cap");
    }
    JsonNode budget = runSuccessfully("project show growing --json").parseOutput();
    assertThat(budget.path("epsilon_total").asDecimal()).isEqualByComparingTo("1.1");
    assertThat(budget.path("epsilon_spent").asDecimal()).isEqualByComparingTo("1.1");
    assertThat(budget.path("delta_total").asDecimal()).isEqualByComparingTo("1.1e-6");
    assertThat(runSuccessfully("project audit growing").output()).contains("budget_exceeded");
  }

  @Test
  void siteDeclinesAProjectWhoseColumnsAreCached() throws Exception {
    runSuccessfully("project create declined --epsilon 3");
    runSuccessfully("project create other --epsilon 3");
    GatewayClient declined = addMember("declined", "ada");
    // Epsilon is not part of a column, so this caches every column of the later queries.
    declined.runQuery(createQuery("0.5"));

    runSuccessfully("site policy --site south --deny declined");
    runSuccessfully("site policy --site south --deny later");
    assertThat(runCommand("site policy --site south --deny a;b").errorOutput())
        .contains("'a;b' is not a valid project name");

    JsonNode problem = assertRefusal(declined, createQuery("0.6"), "site_declined");
    assertThat(problem.path("site").asString()).isEqualTo("south");
    assertThat(declined.fetchProject().path("epsilon_remaining").asDecimal())
        .isEqualByComparingTo("2.5");
    assertThat(countPersons(declined, createQuery("0.6") + "sites: [north]")).isPositive();
    assertThat(countPersons(addMember("other", "ben"), createQuery("0.6"))).isPositive();

    runSuccessfully("site policy --site south --undeny declined");

    assertThat(countPersons(declined, createQuery("0.6"))).isPositive();
  }

  @Test
  void linkageAlarmFiresOnSharedPatientNumbersAndClearsAfterTheirWithdrawal() throws Exception {
    List<String> givenNames =
        List.of("Ada", "Boris", "Chloe", "Dmitri", "Esther", "Farouk", "Gwen", "Hugo");
    StringBuilder csv =
        new StringBuilder("record_id,patient_id,given_name,family_name,birth_date,street\n");
    for (int row = 0; row < 40 * givenNames.size(); row++) {
      int patient = row / givenNames.size();
      csv.append(
          "shared%d,P%d,%s,%c%calmor,%d-04-17,%2$d Mill Lane\n"
              .formatted(
                  row,
                  patient,
                  givenNames.get(row % givenNames.size()),
                  'B' + patient / 5,
                  "lmnrt".charAt(patient % 5),
                  1940 + patient));
    }

    for (int row = 0; row < 2100; row++) {
      csv.append("oversized%d,P,Ilka,Varga,1971-07-09,3 Elm Road\n".formatted(row));
    }
    assertThat(fetchLinkageStatus().path("linkage_alarm").asInt()).isZero();

    ingestText(csv.toString());

    JsonNode status =
        waitForLinkageStatus(
            linkage -> linkage.path("implausible_cluster_share").asDouble(0) > 0.005);
    assertThat(status.path("oversized_persons").asInt()).isEqualTo(1);
    withdrawRecords("oversized", 100);
    status = waitForLinkageStatus(linkage -> linkage.path("oversized_persons").asInt(1) == 0);
    assertThat(status.path("linkage_alarm").asInt()).isEqualTo(1);
    NodeProcess shuffler =
        NodeMonitor.findLeader(cluster.local.getNodes(Role.SHUFFLER)).orElseThrow();
    assertThat(NodeMonitor.fetchMetrics(shuffler.getDescriptor()))
        .contains("ruvale_shuffler_linkage_alarm 1.0");

    withdrawRecords("shared", 40 * givenNames.size());

    waitForLinkageStatus(linkage -> linkage.path("linkage_alarm").asInt(1) == 0);
  }

  @Test
  void linkageAlarmFiresOnOneNameInManyRowsAndClearsAfterTheirWithdrawal() throws Exception {
    long personCount = fetchLinkageStatus().path("persons").asLong();

    ingestText(
        IntStream.range(0, 200)
            .mapToObj(row ->
                "namesake%d,N%1$d,Vera,Lindqvist,1975-05-19,%d Elm Road\n".formatted(row, row + 1))
            .collect(
                Collectors.joining(
                    "", "record_id,patient_id,given_name,family_name,birth_date,street\n", "")));

    JsonNode status = waitForLinkageStatus(linkage -> linkage.path("linkage_alarm").asInt() == 1);
    assertThat(status.path("shared_identities").asInt()).isEqualTo(1);
    waitForLinkageStatus(linkage -> linkage.path("persons").asLong() > personCount + 190);
    withdrawRecords("namesake", 200);
    waitForLinkageStatus(linkage -> linkage.path("linkage_alarm").asInt(1) == 0);
  }

  @Test
  void onlyOperatorsSeeTheLinkageEstimates() throws Exception {
    runSuccessfully("project create estimates --epsilon 1");
    JsonNode status = waitForLinkageStatus(linkage -> linkage.has("estimated_recall"));

    JsonNode linkage =
        addMember("estimates", "ada").runQuery(createQuery("0.5")).parseBody().path("linkage");

    assertThat(linkage.isNull()).as("%s", linkage).isTrue();
    assertThat(status.path("estimated_recall").asDouble()).isGreaterThan(0.95);
  }

  private static void ingestText(String csv) throws Exception {
    cluster
        .createSiteClient("south")
        .ingestBatch(BodyPublishers.ofString(csv), IngestOptions.DEFAULT);
  }

  private static void withdrawRecords(String idPrefix, int rowCount) throws Exception {
    ingestText(
        IntStream.range(0, rowCount)
            .mapToObj(row -> idPrefix + row + ",true\n")
            .collect(Collectors.joining("", "record_id,deleted\n", "")));
  }

  private static JsonNode fetchLinkageStatus() throws Exception {
    return runSuccessfully("cluster status --json").parseOutput().path("linkage");
  }

  private static JsonNode waitForLinkageStatus(Predicate<JsonNode> condition) throws Exception {
    try {
      TestCluster.waitUntil(
          "the expected linkage status",
          Duration.ofMinutes(1),
          () -> condition.test(fetchLinkageStatus()));
    } catch (AssertionError e) {
      throw new AssertionError("unexpected linkage status " + fetchLinkageStatus(), e);
    }
    return fetchLinkageStatus();
  }

  private static String createQuery(String epsilon) {
    return """
    variables: {admitted: {aggregate: exists, where: record_type = 'inpatient'}}
    cohort: admitted
    measure: {type: count}
    epsilon: %s
    """
        .formatted(epsilon);
  }

  private static long countPersons(GatewayClient client, String query)
      throws IOException, InterruptedException {
    return client.runQuery(query).parseBody().at("/cells/0/count").asLong();
  }

  private static JsonNode assertRefusal(GatewayClient client, String query, String expectedCode) {
    return assertThatExceptionOfType(RefusalException.class)
        .isThrownBy(() -> client.runQuery(query))
        .satisfies(refusal -> assertThat(refusal.getCode()).isEqualTo(expectedCode))
        .actual()
        .getProblem();
  }

  private static GatewayClient addMember(String project, String member) throws Exception {
    String token = runSuccessfully("project token " + project + " --member " + member).output();
    Profile profile = cluster.local.getProfile();
    return new GatewayClient(
        HttpsClients.create(profile), profile.gateways(), project, token.strip());
  }

  private static CommandResult runSuccessfully(String command) throws Exception {
    return CommandResult.runSuccessfully(listArguments(command));
  }

  private static CommandResult runCommand(String command) throws Exception {
    return CommandResult.runCommand(listArguments(command));
  }

  private static Object[] listArguments(String command) {
    return Stream.concat(
            Stream.of(command.split(" ", -1)), Stream.of("--cluster", cluster.local.getDirectory()))
        .toArray();
  }
}
