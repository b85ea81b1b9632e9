package org.ruvale.integration;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.ruvale.config.Role;
import org.ruvale.synthetic.Population;
import org.ruvale.synthetic.PopulationWriter;

/** The one cluster of {@code scripts/test --fast}: ingest, linkage and a query on few nodes. */
@Tag("cluster")
class SmokeTest {
  private static final List<String> SITES = TestCluster.SITES.subList(0, 2);

  @Test
  void readmissionExampleEqualsTheOracle() throws Exception {
    try (var checked =
        new CheckedCluster(
            "smoke",
            TestCluster.createOptions()
                .setSites(SITES)
                .setNodeCount(Role.CONTROL, 3)
                .setNodeCount(Role.GATEWAY, 1)
                .setNodeCount(Role.AGGREGATOR, 1))) {
      var files = new PopulationWriter(checked.cluster.directory.resolve("data"), false, false);
      files.writePopulation(new Population(10_000, 1, SITES));
      long epoch = 0;
      for (String site : SITES) {
        epoch = checked.ingestFile(site, files.getSiteFile(site));
      }
      String query =
          Files.readString(Path.of("../examples/readmission.yaml"))
              .replaceAll("(?m)^epsilon: .*", "epsilon: " + CheckedCluster.EXACT_EPSILON);

      assertThat(CheckedCluster.countReleasedCells(checked.checkQuery(query, epoch))).isPositive();
    }
  }
}
