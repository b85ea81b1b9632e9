package org.ruvale.integration;

import static org.assertj.core.api.Assertions.assertThat;
import static org.ruvale.integration.TestCluster.SITES;

import java.time.Duration;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.ruvale.config.LinkageSettings;
import org.ruvale.config.Role;
import org.ruvale.synthetic.Population;
import org.ruvale.synthetic.PopulationWriter;
import tools.jackson.databind.JsonNode;

/** Sites encode for the network's real size, however many persons its description expects. */
@Tag("cluster")
class MidSizeNetworkTest {
  @Test
  void linksNamesBirthDatesAndCitiesUnderTheDefaultExpectedPeople() throws Exception {
    var options =
        TestCluster.createOptions()
            .setExpectedPeople(LinkageSettings.DEFAULT.expectedPeople())
            .setNodeCount(Role.AGGREGATOR, 1)
            .setNodeCount(Role.CONTROL, 3)
            .setNodeCount(Role.GATEWAY, 1);
    try (TestCluster cluster = TestCluster.start("mid-size-network", options)) {
      var files = new PopulationWriter(cluster.directory.resolve("data"), false, false);
      files.writePopulation(new Population(70_000, 3, SITES));
      for (String site : SITES) {
        cluster
            .runCommand(
                "ingest --json --no-wait --ignore-column patient_id --ignore-column sex"
                    + " --ignore-column street --ignore-column postal_code --site %s %s"
                        .formatted(site, files.getSiteFile(site)))
            .parseOutput();
      }
      cluster.admin.waitUntilPublished(Duration.ofMinutes(5));

      JsonNode linkage =
          cluster
              .runCommand(
                  "evaluate linkage --json --truth " + cluster.directory.resolve("data/truth.csv"))
              .parseOutput();

      // It is 0.10 with only the blocks for 18M persons.
      assertThat(linkage.findPath("person_count_error").asDouble()).isBetween(0.03, 0.07);
    }
  }
}
