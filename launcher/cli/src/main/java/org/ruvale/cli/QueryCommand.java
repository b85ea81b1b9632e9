package org.ruvale.cli;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.Callable;
import org.ruvale.client.EpochRefresher;
import org.ruvale.client.GatewayClient;
import org.ruvale.client.QueryOptions;
import org.ruvale.client.QueryResponse;
import org.ruvale.query.result.ResultTable;
import org.ruvale.query.result.ResultWarnings;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;

@Command(description = "Run a query and print its released cells.")
final class QueryCommand implements Callable<Integer> {
  @Mixin ProfileOption profileOption;

  @Option(
      names = "--project",
      required = true,
      paramLabel = "NAME",
      description = "The project whose budget pays.")
  String project;

  @Parameters(paramLabel = "FILE", description = "The YAML or JSON query; - reads standard input.")
  Path file;

  @Option(names = "--json", description = "Print the result's JSON, byte for byte.")
  boolean json;

  @Option(names = "--csv", description = "Print the cells as CSV.")
  boolean csv;

  @Option(
      names = "--refresh",
      description = "Use the newest epoch, even if a stored result exists.")
  boolean refresh;

  @Option(names = "--dry-run", description = "Validate, and show cost and noise; spends nothing.")
  boolean dryRun;

  @Option(
      names = "--timeout",
      paramLabel = "S",
      description = "Seconds until a waiting query is refused (default: 60).")
  long timeoutSeconds = QueryOptions.DEFAULT.timeout().toSeconds();

  @Override
  public Integer call() throws IOException, InterruptedException {
    String query =
        TextInput.readText(file.toString().equals("-") ? System.in : Files.newInputStream(file));
    GatewayClient client = profileOption.connectGateway(project);
    QueryOptions options = new QueryOptions(null, dryRun, Duration.ofSeconds(timeoutSeconds));
    QueryResponse response =
        refresh && !dryRun
            ? new EpochRefresher(profileOption.readProfile(), project, client)
                .runQuery(query, options, QueryCommand::reportProgress)
            : client.runQuery(query, options, QueryCommand::reportProgress);
    JsonNode document = response.parseBody();
    if (json) {
      System.out.write(response.body());
      System.out.println();
    } else if (dryRun) {
      System.out.println(Tables.formatDocument(document));
    } else if (csv) {
      System.out.print(
          ResultTable.flattenResult(document, fetchCanonicalQuery(client, document)).formatCsv());
    } else {
      System.out.println(ResultText.formatResult(document, fetchCanonicalQuery(client, document)));
    }
    for (String warning : ResultWarnings.listWarnings(document)) {
      System.err.println("Warning: " + Tables.escapeControlCharacters(warning));
    }
    response
        .newerEpoch()
        .ifPresent(epoch ->
            System.err.println(
                "A newer epoch exists: "
                    + epoch
                    + ". --refresh runs the query on it, for a new debit."));
    return 0;
  }

  /** The ledger has the query's canonical form, which determines the table's columns. */
  private static JsonNode fetchCanonicalQuery(GatewayClient client, JsonNode result)
      throws IOException, InterruptedException {
    return client.fetchResultRows(result.path("query_id").asString()).path("query");
  }

  private static void reportProgress(JsonNode progress) {
    JsonNode sites = progress.path("unavailable_sites");
    if (progress.has("code")) {
      System.err.println("The network is overloaded; retrying...");
    } else {
      System.err.println(sites.isEmpty() ? "Running..." : "Waiting for sites " + sites + "...");
    }
  }
}
