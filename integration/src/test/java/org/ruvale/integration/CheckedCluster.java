package org.ruvale.integration;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.ruvale.client.GatewayClient;
import org.ruvale.client.QueryOptions;
import org.ruvale.client.QueryResponse;
import org.ruvale.cluster.ClusterOptions;
import org.ruvale.verification.evaluation.LinkReader;
import org.ruvale.verification.evaluation.Oracles;
import org.ruvale.verification.oracle.Oracle;
import tools.jackson.databind.JsonNode;

/** A test cluster with an oracle that receives the same batches. */
final class CheckedCluster implements AutoCloseable {
  /** The noise of every statistic is zero at this epsilon, also that of sums of squares. */
  static final String EXACT_EPSILON = "1e15";

  final TestCluster cluster;
  final LinkReader links;
  final Oracle oracle;
  private final GatewayClient researcher;

  CheckedCluster(String name, ClusterOptions options) throws Exception {
    cluster = TestCluster.start(name, options.setMaxQueryEpsilon(new BigDecimal(EXACT_EPSILON)));
    links = new LinkReader(cluster.local);
    oracle =
        Oracles.createOracle(
            cluster.directory,
            cluster.local.getNetwork().sites(),
            cluster.local.getNetwork().dictionary());
    oracle.limitToOneThread();
    researcher = cluster.createProject("checked", new BigDecimal("1e20"));
  }

  /** Ingests a file and returns the epoch that acknowledged it. */
  long ingestFile(String site, Path file) throws Exception {
    long epoch = cluster.createSiteClient(site).ingestFile(file).path("epoch").asLong();
    oracle.setRowOrder(site, links.writeRowOrder(cluster.directory, site));
    oracle.addBatch(site, file);
    return epoch;
  }

  /**
   * Asserts that the result equals the oracle's, within the noise of its epsilon, and returns it.
   */
  JsonNode checkQuery(String query, long epoch) throws IOException, InterruptedException {
    return checkQuery(query, QueryOptions.DEFAULT.withEpoch(epoch));
  }

  /** Does the same with {@code options}, which must name an epoch. */
  JsonNode checkQuery(String query, QueryOptions options) throws IOException, InterruptedException {
    return checkQuery(researcher, query, options);
  }

  /** Does the same in the project of {@code client}. */
  JsonNode checkQuery(GatewayClient client, String query, QueryOptions options)
      throws IOException, InterruptedException {
    long epoch = requireNonNull(options.epoch());
    QueryResponse response = client.runQuery(query, options, _ -> {});
    if (!oracle.hasEpoch(epoch)) {
      oracle.addEpoch(links.readLinks(epoch));
    }
    assertThat(
            oracle.evaluateQuery(query, epoch).findMismatches(new String(response.body(), UTF_8)))
        .as("differences from the oracle for%n%s", query)
        .isEmpty();
    return response.parseBody();
  }

  /** Returns a result without a comparison with the oracle. */
  JsonNode runQuery(String query, long epoch) throws IOException, InterruptedException {
    return researcher.runQuery(query, QueryOptions.DEFAULT.withEpoch(epoch), _ -> {}).parseBody();
  }

  /** Returns the cells of all of a result's measures. */
  static List<JsonNode> listCells(JsonNode result) {
    return Stream.concat(Stream.of(result.path("cells")), result.path("measures").valueStream())
        .flatMap(JsonNode::valueStream)
        .toList();
  }

  static long countReleasedCells(JsonNode result) {
    return listCells(result).stream().filter(cell -> !cell.path("suppressed").asBoolean()).count();
  }

  @Override
  public void close() throws IOException, InterruptedException {
    links.close();
    oracle.close();
    cluster.close();
  }
}
