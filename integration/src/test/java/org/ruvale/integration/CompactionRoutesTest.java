package org.ruvale.integration;

import static org.assertj.core.api.Assertions.assertThat;
import static org.ruvale.integration.CheckedCluster.EXACT_EPSILON;

import java.math.BigDecimal;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.ruvale.cluster.NodeMonitor;
import org.ruvale.cluster.NodeProcess;
import org.ruvale.protocol.config.Role;
import org.ruvale.synthetic.Population;
import org.ruvale.synthetic.PopulationWriter;
import org.ruvale.verification.bench.CohortQueryClass;
import org.ruvale.verification.bench.CohortQueryFactory;

/** Compacted cohorts give the oracle's exact answers on a running cluster. */
class CompactionRoutesTest {
  private static final Population POPULATION = new Population(60_000, 18, TestCluster.SITES);
  private static final Pattern ROUTE_METRIC =
      Pattern.compile("ruvale_aggregator_chunks_total\\{.*route=\"(\\w+)\"");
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

      Set<String> routes = new TreeSet<>();
      for (NodeProcess worker : checked.cluster.local.getNodes(Role.AGGREGATOR)) {
        ROUTE_METRIC
            .matcher(NodeMonitor.fetchMetrics(worker.getDescriptor()))
            .results()
            .forEach(match -> routes.add(match.group(1)));
      }
      assertThat(routes)
          .contains("dense", "record_shuffle")
          .anyMatch(route -> route.startsWith("first_member"));
    }
  }
}
