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
    if (json) {
      System.out.write(response.body());
      System.out.println();
    } else if (dryRun) {
      System.out.println(Tables.formatDocument(response.parseBody()));
    } else if (csv) {
      System.out.print(ResultTable.flattenResult(response.parseBody()).formatCsv());
    } else {
      printResult(response.parseBody());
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

  private static void printResult(JsonNode result) {
    System.out.println(Tables.formatTable(ResultTable.flattenResult(result).rows()));
    System.out.printf(
        "%nepoch %s, %d sites, epsilon %s, delta %s, query %s%n",
        result.path("epoch"),
        result.path("sites").size(),
        result.path("epsilon"),
        result.path("delta"),
        result.path("query_id").asString());
    if (result.path("cells").valueStream().allMatch(cell -> cell.path("suppressed").asBoolean())) {
      System.err.println("Every cell is suppressed. --dry-run shows the counts that a cell needs.");
    }
  }

  private static void reportProgress(JsonNode progress) {
    JsonNode sites = progress.path("unavailable_sites");
    System.err.println(sites.isEmpty() ? "Running..." : "Waiting for sites " + sites + "...");
  }
}
