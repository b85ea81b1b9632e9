package org.ruvale.integration;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.ruvale.cluster.NodeProcess;
import org.ruvale.config.Role;
import org.ruvale.node.TaskGroup;
import org.ruvale.synthetic.Population;
import org.ruvale.synthetic.PopulationWriter;

/** The heaviest kinds of query beside one very long history, on workers with a heap of 1 GB. */
@Tag("cluster")
class LongHistoryTest {
  private static final List<String> SITES = TestCluster.SITES.subList(0, 2);
  private static final List<String> RECORD_TYPES = List.of("inpatient", "emergency", "outpatient");
  private static final int RECORD_COUNT = 20_000;
  private static final String PERIODS_QUERY =
      """
      periods: {every: month, from: 2023-01-01, count: 36}
      variables:
        age: {aggregate: last, value: age_on(period.start_date)}
        first_stay: {aggregate: first, value: start_date, where: record_type = 'inpatient'}
        span: {aggregate: min_span, count: 3, window: {anchor: first_stay, from: 0}}
        visits: {aggregate: count, window: period}
      cohort: age >= 18
      group_by: {frequent: span < 365}
      measure: {type: mean, value: visits, min: 0, max: 100}
      epsilon: 1e15
      """;

  @Test
  void answersConcurrentQueriesWithoutEndingAWorker() throws Exception {
    try (var checked =
        new CheckedCluster(
            "long-history",
            TestCluster.createOptions()
                .setSites(SITES)
                .setNodeCount(Role.CONTROL, 3)
                .setNodeCount(Role.GATEWAY, 1)
                .setNodeCount(Role.AGGREGATOR, 1))) {
      List<NodeProcess> workers = checked.cluster.local.getNodes(Role.AGGREGATOR);
      for (NodeProcess worker : workers) {
        worker.kill();
        worker.start(List.of("env", "_JAVA_OPTIONS=-Xms256m -Xmx1g"), List.of());
      }
      checked.cluster.local.start();
      var files = new PopulationWriter(checked.cluster.directory.resolve("data"), false, false);
      files.writePopulation(new Population(3_000, 1, SITES));
      for (String site : SITES) {
        checked.ingestFile(site, files.getSiteFile(site));
      }
      long epoch = checked.ingestFile(SITES.getFirst(), writeHistory(checked.cluster.directory));
      // The oracle reads an epoch at its first query.
      checked.checkQuery(createEpisodeQuery(0), epoch);
      List<String> queries = new ArrayList<>(List.of(createAllUnitsQuery()));
      IntStream.rangeClosed(1, 4)
          .mapToObj(LongHistoryTest::createEpisodeQuery)
          .forEach(queries::add);

      var results =
          TaskGroup.mapConcurrently(queries, queries.size(), x -> checked.checkQuery(x, epoch));

      assertThat(results).allMatch(result -> CheckedCluster.countReleasedCells(result) > 0);
      assertThat(CheckedCluster.countReleasedCells(checked.checkQuery(PERIODS_QUERY, epoch)))
          .isPositive();
      assertThat(workers).allMatch(worker -> worker.findProcess().isPresent());
    }
  }

  private static Path writeHistory(Path directory) throws Exception {
    Random random = new Random(1);
    List<String> lines = new ArrayList<>();
    lines.add(
        "record_id,patient_id,given_name,family_name,birth_date,sex,record_type,start_date,end_date,hba1c,systolic_bp,bmi");
    for (int index = 0; index < RECORD_COUNT; index++) {
      LocalDate start = LocalDate.of(1990, 1, 1).plusDays(random.nextInt(13_000));
      lines.add(
          "long-%d,long,Ottilie,Quarnstrom,1951-03-17,F,%s,%s,%s,%d,%d,%d"
              .formatted(
                  index,
                  RECORD_TYPES.get(random.nextInt(RECORD_TYPES.size())),
                  start,
                  start.plusDays(random.nextInt(2)),
                  random.nextInt(5, 10),
                  random.nextInt(100, 180),
                  random.nextInt(19, 40)));
    }
    return Files.write(directory.resolve("long-history.csv"), lines);
  }

  /** The mean has the long history's exact number of episode days, far below its bound. */
  private static String createEpisodeQuery(int maxGap) {
    StringBuilder episodes = new StringBuilder();
    StringBuilder variables = new StringBuilder();
    for (String type : RECORD_TYPES) {
      episodes.append(
          "  %s: {where: \"record_type = '%1$s'\", max_gap: %d}\n".formatted(type, maxGap));
      variables.append(
          "  %s_days: {aggregate: sum, value: end_date - start_date, from: %1$s}\n"
              .formatted(type));
    }
    return """
    episodes:
    %svariables:
    %smeasure: {type: mean, value: inpatient_days + emergency_days + outpatient_days, min: 0, max: 100000}
    epsilon: %s
    """
        .formatted(episodes, variables, CheckedCluster.EXACT_EPSILON);
  }

  private static String createAllUnitsQuery() {
    List<String> columns = List.of("hba1c", "systolic_bp", "bmi");
    String variables =
        IntStream.range(0, 24)
            .mapToObj(index ->
                "  v%d: {aggregate: last, value: %s, window: {anchor: start_date, from: %d, to: %d}}\n"
                    .formatted(
                        index,
                        columns.get(index % 3),
                        -90 * (index / 3 + 1),
                        -90 * (index / 3) - 1))
            .collect(joining());
    String isHigh =
        IntStream.range(0, 24)
            .mapToObj(index -> "v%d > %d".formatted(index, List.of(8, 170, 38).get(index % 3)))
            .collect(joining(" OR "));
    return """
    index: {select: all, limit: 100, where: record_type = 'inpatient'}
    variables:
    %sgroup_by: {high: %s}
    measure: {type: count}
    epsilon: %s
    """
        .formatted(variables, isHigh, CheckedCluster.EXACT_EPSILON);
  }
}
