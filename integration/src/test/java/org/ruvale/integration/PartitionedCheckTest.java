package org.ruvale.integration;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;
import static org.ruvale.integration.CommandResult.runCommand;
import static org.ruvale.integration.CommandResult.runSuccessfully;

import com.google.common.base.Splitter;
import com.google.errorprone.annotations.FormatMethod;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.ruvale.cluster.PortAllocator;
import org.ruvale.config.NodeDescriptor;
import tools.jackson.databind.JsonNode;

/**
 * The procedure of docs/guides/distributed-benchmark.md, with a directory in place of each machine.
 */
@Tag("cluster")
@Tag("long")
class PartitionedCheckTest {
  private static final List<String> SITES = List.of("hospital-01", "hospital-02");
  private static final int PERSON_COUNT = 20_000;

  @TempDir Path directory;

  @AfterEach
  void stopCluster() throws Exception {
    runOnCluster("cluster stop");
  }

  @Test
  void partitionsGiveTheVerdictAndTheLinkageScoresOfOneOracle() throws Exception {
    String population = "--people %d --sites %s".formatted(PERSON_COUNT, String.join(",", SITES));
    int firstPort = PortAllocator.allocateRange(32 * NodeDescriptor.PORT_COUNT);
    runOnCluster(
        "cluster init --max-query-epsilon 1e15 --expected-people %d --sites %s --first-port %d",
        PERSON_COUNT, String.join(",", SITES), firstPort);
    runOnCluster("cluster start");
    runSuccessfully(splitArguments("generate --gzip %s --out DIR/all".formatted(population)));
    for (String site : SITES) {
      runSuccessfully(
          splitArguments(
              "generate --gzip %s --only-sites %s --out DIR/%2$s".formatted(population, site)));
      assertThat(directory.resolve(site).resolve(site + ".csv.gz"))
          .hasSameBinaryContentAs(directory.resolve("all").resolve(site + ".csv.gz"));
      runOnCluster("ingest --site %s DIR/%1$s/%1$s.csv.gz", site);
    }
    JsonNode expectedScores =
        runOnCluster("evaluate linkage --json --truth DIR/all/truth.csv").parseOutput();
    runOnCluster(
        "bench --partitioned --people %d --epsilon 1e15 --warm-up 0 --phase mix=basic,sequential=3"
            + " --phase rate=2,duration=5,batch-rows=100",
        PERSON_COUNT);

    for (String site : SITES) {
      runOnCluster("check split --partitions 3 --data DIR/%s --out DIR/split", site);
    }
    for (int index = 0; index < 3; index++) {
      runOnCluster("check partition --input DIR/split/%d --out DIR/%1$d.json", index);
    }
    JsonNode report =
        runOnCluster("check merge --json DIR/0.json DIR/1.json DIR/2.json").parseOutput();

    assertThat(report.path("checked_answers").asInt()).isEqualTo(13);
    assertThat(report.path("wrong_answers").asInt()).isZero();
    for (String score : List.of("precision", "recall", "cross_site_f1", "person_count_error")) {
      assertThat(report.path("linkage").required(score).asDouble())
          .as(score)
          .isCloseTo(expectedScores.required(score).asDouble(), within(1e-4));
    }
    CommandResult incomplete =
        runCommand(splitArguments("check merge --cluster DIR/cluster DIR/0.json DIR/1.json"));
    assertThat(incomplete.exitStatus()).isEqualTo(1);
    assertThat(incomplete.errorOutput()).contains("WRONG ANSWER");
  }

  @FormatMethod
  private CommandResult runOnCluster(String format, Object... values) throws Exception {
    return runSuccessfully(splitArguments(format.formatted(values) + " --cluster DIR/cluster"));
  }

  /** Splits {@code commandLine} at spaces, and replaces DIR with the test's directory. */
  private Object[] splitArguments(String commandLine) {
    return Splitter.on(' ')
        .splitToStream(commandLine)
        .map(argument -> argument.replace("DIR", directory.toString()))
        .toArray();
  }
}
