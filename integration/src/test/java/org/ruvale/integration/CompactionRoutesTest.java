package org.ruvale.integration;

import static org.assertj.core.api.Assertions.assertThat;
import static org.ruvale.integration.CheckedCluster.EXACT_EPSILON;

import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.ruvale.cluster.NodeMonitor;
import org.ruvale.cluster.NodeProcess;
import org.ruvale.cluster.provision.Profiles;
import org.ruvale.config.ConfigFiles;
import org.ruvale.config.Role;
import org.ruvale.synthetic.Population;
import org.ruvale.synthetic.PopulationWriter;
import org.ruvale.verification.bench.CohortQueryClass;
import org.ruvale.verification.bench.CohortQueryFactory;
import tools.jackson.databind.node.ObjectNode;

/** Compacted cohorts give the oracle's exact answers on a running cluster. */
@Tag("cluster")
class CompactionRoutesTest {
  private static final Population POPULATION = new Population(60_000, 18, TestCluster.SITES);
  private static final Pattern ROUTE_METRIC =
      Pattern.compile("ruvale_aggregator_chunks_total\\{.*route=\"(\\w+)\".* (\\S+)");
  private static final String ALL_ADMISSIONS =
      """
      index: {select: all, limit: 3, where: "has_code(diagnoses, 'I50')"}
      variables:
        readmitted: {aggregate: exists, window: {anchor: end_date, from: 1, to: 90}}
      measure: {type: rate, event: readmitted}
      """;
  private static final String WITHOUT_INDEX =
      """
      variables:
        diagnosed: {aggregate: exists, where: "has_code(diagnoses, 'I50')"}
        total: {aggregate: sum, value: cost}
      cohort: diagnosed
      measure: {type: mean, value: total, min: 0, max: 100000}
      """;

  @Test
  void everyRouteGivesTheAnswersOfTheOracle() throws Exception {
    try (var checked =
        new CheckedCluster(
            "routes",
            TestCluster.createOptions()
                .setNodeCount(Role.AGGREGATOR, 1)
                .setNetworkSetting(Role.AGGREGATOR, "batch_slot_count", 65_536))) {
      var writer = new PopulationWriter(checked.cluster.directory.resolve("files"), false, false);
      writer.writePopulation(POPULATION);
      long epoch = 0;
      for (String site : POPULATION.sites()) {
        epoch = checked.ingestFile(site, writer.getSiteFile(site));
      }

      var factory = new CohortQueryFactory(18, POPULATION.sites().size());
      for (CohortQueryClass queryClass : CohortQueryClass.values()) {
        checked.checkQuery(factory.createQuery(queryClass, new BigDecimal(EXACT_EPSILON)), epoch);
        checked.checkQuery(factory.createQuery(queryClass, BigDecimal.ONE), epoch);
      }
      String oneSite = "sites: [" + POPULATION.sites().getFirst() + "]\n";
      for (String query : new String[] {ALL_ADMISSIONS, WITHOUT_INDEX, oneSite + ALL_ADMISSIONS}) {
        var result = checked.checkQuery(query + "epsilon: " + EXACT_EPSILON, epoch);
        assertThat(CheckedCluster.countReleasedCells(result)).as(query).isEqualTo(1);
      }

      Map<String, Double> compactedCounts = countChunksByRoute(checked);
      assertThat(compactedCounts.keySet())
          .contains("record_shuffle")
          .anyMatch(route -> route.startsWith("first_member"));
      assertThat(compactedCounts.remove("dense")).isPositive();

      // Workers keep the batch_slot_count of their start, so it now differs from each debit's.
      changeBatchSlotCountOfGateways(checked);
      checked.checkQuery(
          ALL_ADMISSIONS.replace("to: 90", "to: 91") + "epsilon: " + EXACT_EPSILON, epoch);
      Map<String, Double> laterCounts = countChunksByRoute(checked);
      laterCounts.remove("dense");
      assertThat(laterCounts).as("no capacity is opened").isEqualTo(compactedCounts);
    }
  }

  private static void changeBatchSlotCountOfGateways(CheckedCluster checked) throws Exception {
    Path file = checked.cluster.local.getDirectory().resolve(Profiles.NETWORK_FILE);
    ObjectNode network = ConfigFiles.parseTree(Files.readString(file)).asObject();
    network.withObject("/settings/aggregator").put("batch_slot_count", 32_768);
    ConfigFiles.write(file, network.put("version", network.path("version").asLong() + 1));
    for (NodeProcess gateway : checked.cluster.local.getNodes(Role.GATEWAY)) {
      gateway.kill();
      checked.cluster.startNodes(gateway.getDescriptor().name());
    }
  }

  private static Map<String, Double> countChunksByRoute(CheckedCluster checked) throws Exception {
    Map<String, Double> counts = new TreeMap<>();
    for (NodeProcess worker : checked.cluster.local.getNodes(Role.AGGREGATOR)) {
      ROUTE_METRIC
          .matcher(NodeMonitor.fetchMetrics(worker.getDescriptor()))
          .results()
          .forEach(match ->
              counts.merge(match.group(1), Double.parseDouble(match.group(2)), Double::sum));
    }
    return counts;
  }
}
