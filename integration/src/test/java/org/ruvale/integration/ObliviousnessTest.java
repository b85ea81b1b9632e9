package org.ruvale.integration;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.ruvale.client.GatewayClient;
import org.ruvale.client.HttpsClients;
import org.ruvale.client.Profile;
import org.ruvale.client.RefusalException;
import org.ruvale.cluster.NodeMonitor;
import org.ruvale.cluster.NodeProcess;
import org.ruvale.config.Role;
import org.ruvale.synthetic.Population;
import tools.jackson.databind.json.JsonMapper;

/** Two data sets with one layout and different clinical values differ only in released cells. */
@Tag("cluster")
class ObliviousnessTest {
  /** The first two would overflow for some records only; the third selects nobody. */
  private static final List<String> PROBES =
      Stream.of(
              "CASE WHEN base_excess = 1.23 THEN cost * cost * cost * cost * cost END > 0",
              "CASE WHEN hba1c = 7.7 THEN start_date + 40000 END > '2075-12-31'",
              "cost = 1 AND bmi = 10.1 AND ward = 'icu'")
          .map(
              """
              variables: {selected: {aggregate: exists, where: "%s"}}
              cohort: selected
              measure: {type: count}
              epsilon: 1
              """
                  ::formatted)
          .toList();

  private record Transcript(List<String> observations, List<String> cells) {}

  @Test
  void messageSizesErrorsAndProgressDoNotDependOnClinicalValues() throws Exception {
    Transcript first = recordTranscript(1);
    Transcript second = recordTranscript(2);
    assertThat(second.cells()).isNotEqualTo(first.cells());
    assertThat(second.observations()).containsExactlyElementsOf(first.observations());
    assertThat(first.observations())
        .anyMatch(line -> line.contains("sent_bytes"))
        .anyMatch(line -> line.contains("invalid_query"));
  }

  private static Transcript recordTranscript(long clinicalSeed) throws Exception {
    List<String> sites = Population.createSiteNames(4);
    // One worker for each operator, so that no scheduling decision changes who sends what.
    try (TestCluster cluster =
        TestCluster.start(
            "oblivious",
            TestCluster.createOptions()
                .setSites(sites)
                .setDictionary(EdgeCaseData.DICTIONARY)
                .setNodeCount(Role.AGGREGATOR, 1)
                .setNodeCount(Role.GATEWAY, 1))) {
      List<Path> files = new EdgeCaseData(clinicalSeed).writeSites(cluster.directory, 3, 1000);
      for (int site = 0; site < files.size(); site++) {
        cluster.createSiteClient(sites.get(site)).ingestFile(files.get(site));
      }
      GatewayClient researcher = cluster.createProject("study");
      Transcript transcript = new Transcript(new ArrayList<>(), new ArrayList<>());
      List<String> queries =
          Stream.concat(
                  PROBES.stream(),
                  LongStream.range(0, 19)
                      .mapToObj(seed -> new RandomQueries(seed, seed >= 16).createQuery("2")))
              .toList();
      for (String query : queries) {
        transcript.observations().add(submitWithoutWaiting(cluster.local.getProfile(), query));
        try {
          var result = researcher.runQuery(query).parseBody().asObject();
          transcript.cells().add(result.remove("cells").toString());
          // The truncated share and its warning are released statistics, like the cells.
          if (result.has("truncated_share")) {
            result.remove(List.of("truncated_share", "truncated_share_interval", "warning"));
          }
          // The two clusters ingest at different times.
          transcript
              .observations()
              .add(result.without(List.of("query_id", "freshness")).toString());
        } catch (RefusalException refusal) {
          transcript.observations().add(refusal.getProblem().toString());
        }
        transcript.observations().addAll(readSettledByteCounters(cluster));
      }
      return transcript;
    }
  }

  /** Returns the progress document or the refusal. */
  private static String submitWithoutWaiting(Profile profile, String query)
      throws IOException, InterruptedException {
    HttpRequest request =
        HttpRequest.newBuilder(profile.gateways().getFirst().resolve("/v1/projects/study/queries"))
            .header("Authorization", "Bearer " + profile.readProjectToken("study"))
            .header("Content-Type", "application/yaml")
            .POST(HttpRequest.BodyPublishers.ofString(query))
            .build();
    try (HttpClient http = HttpsClients.create(profile)) {
      HttpResponse<String> response = http.send(request, HttpResponse.BodyHandlers.ofString());
      return response.statusCode()
          + " "
          + JsonMapper.shared().readTree(response.body()).asObject().without("query_id");
    }
  }

  /** Reads the workers' byte counters once background cache work has stopped changing them. */
  private static List<String> readSettledByteCounters(TestCluster cluster) throws Exception {
    List<String> previous;
    List<String> counters = List.of();
    do {
      previous = counters;
      Thread.sleep(Duration.ofMillis(150));
      counters = new ArrayList<>();
      for (NodeProcess worker : cluster.local.getNodes(Role.AGGREGATOR)) {
        NodeMonitor.fetchMetrics(worker.getDescriptor())
            .lines()
            .filter(line -> line.matches("ruvale_aggregator_(sent|fetched)_bytes.*"))
            .forEach(counters::add);
      }
    } while (!counters.equals(previous));
    return counters;
  }
}
