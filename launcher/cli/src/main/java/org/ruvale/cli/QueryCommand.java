package org.ruvale.cli;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import org.ruvale.client.EpochRefresher;
import org.ruvale.client.GatewayClient;
import org.ruvale.client.QueryOptions;
import org.ruvale.client.QueryResponse;
import org.ruvale.config.PrivacyLimits;
import org.ruvale.dummy.DummyData;
import org.ruvale.query.CompiledQuery;
import org.ruvale.query.QueryCompiler;
import org.ruvale.query.QuerySettings;
import org.ruvale.query.result.ResultTable;
import org.ruvale.query.result.ResultWarnings;
import org.ruvale.query.schema.DataDictionary;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

@Command(description = "Run a query and print its released cells.")
final class QueryCommand implements Callable<Integer> {
  private static final long MAX_DUMMY_PERSON_COUNT = 2_000_000;

  @Mixin ProfileOption profileOption;

  @Option(names = "--project", paramLabel = "NAME", description = "The project whose budget pays.")
  String project = "";

  @Option(
      names = "--dummy-data",
      description =
          "Run on generated records, on this machine; needs no network and spends nothing.")
  boolean dummyData;

  @Option(
      names = "--people",
      paramLabel = "N",
      description = "Persons of --dummy-data (default: 100000).")
  long personCount = DummyData.DEFAULT_PERSON_COUNT;

  @Option(
      names = "--sites",
      split = ",",
      paramLabel = "NAME",
      description = "Sites of --dummy-data (default: the 17 of the demo).")
  List<String> sites = DummyData.DEFAULT_SITES;

  @Option(names = "--rows", description = "Print --dummy-data's result as JSON with its tables.")
  boolean rows;

  @Spec CommandSpec spec;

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
      names = "--assume",
      paramLabel = "persons=N,events=N",
      description =
          "With --dry-run, predict each measure's chance of release and interval width in such a"
              + " group. It may add level_share=P and standard_deviation=X.")
  List<String> assumptions = List.of();

  @Option(
      names = "--timeout",
      paramLabel = "S",
      description = "Seconds until a waiting query is refused (default: 60).")
  long timeoutSeconds = QueryOptions.DEFAULT.timeout().toSeconds();

  @Override
  public Integer call() throws IOException, InterruptedException {
    String query =
        TextInput.readText(file.toString().equals("-") ? System.in : Files.newInputStream(file));
    checkOptions();
    if (dummyData) {
      runOnDummyData(query);
      return 0;
    }
    GatewayClient client = profileOption.connectGateway(project);
    QueryOptions options = new QueryOptions(null, dryRun, Duration.ofSeconds(timeoutSeconds));
    if (!assumptions.isEmpty()) {
      options = options.withAssumptions(String.join(",", assumptions));
    }
    var refresher = new EpochRefresher(profileOption.readProfile(), project, client);
    QueryResponse response =
        refresh
            ? refresher.runQuery(query, options, QueryCommand::reportProgress)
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
    if (!dryRun && !System.out.checkError()) {
      refresher.confirmDelivery(query, document);
    }
    printWarnings(document);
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
    try {
      return client.fetchResultRows(result.path("query_id").asString()).path("query");
    } catch (IOException e) {
      throw new IOException(e.getMessage() + ". The query is debited; repeating it is free", e);
    }
  }

  private void checkOptions() {
    if (!dummyData && project.isEmpty()) {
      throw new ParameterException(spec.commandLine(), "Missing required option: '--project=NAME'");
    }
    for (String option :
        dummyData ? List.of("--dry-run", "--refresh") : List.of("--people", "--sites", "--rows")) {
      if (spec.commandLine().getParseResult().hasMatchedOption(option)) {
        throw new ParameterException(
            spec.commandLine(), option + (dummyData ? " excludes" : " requires") + " --dummy-data");
      }
    }
    if (!assumptions.isEmpty() && !dryRun) {
      throw new ParameterException(spec.commandLine(), "--assume requires --dry-run");
    }
    if (personCount < 1 || personCount > MAX_DUMMY_PERSON_COUNT) {
      throw new ParameterException(
          spec.commandLine(), "--people must be from 1 to " + MAX_DUMMY_PERSON_COUNT);
    }
  }

  private void runOnDummyData(String text) throws IOException {
    var settings =
        new QuerySettings(
            DataDictionary.DEFAULT,
            sites,
            DummyData.MAX_EPSILON,
            PrivacyLimits.DEFAULT.queryDelta(),
            PrivacyLimits.DEFAULT.minCellSize());
    CompiledQuery query = new QueryCompiler(settings).compile(text);
    JsonNode result = DummyData.runQuery(query, settings, personCount);
    JsonNode canonicalQuery = JsonMapper.shared().readTree(query.canonicalText());
    if (rows) {
      System.out.write(
          JsonMapper.shared()
              .writeValueAsBytes(
                  ResultTable.appendRows(result.deepCopy().asObject(), canonicalQuery)));
    } else if (csv && !json) {
      System.out.print(ResultTable.flattenResult(result, canonicalQuery).formatCsv());
    } else {
      System.out.println(
          json ? result.toString() : ResultText.formatResult(result, canonicalQuery));
    }
    printWarnings(result);
    System.err.println("These values describe generated records. No budget was spent.");
  }

  private static void printWarnings(JsonNode result) {
    for (String warning : ResultWarnings.listWarnings(result)) {
      System.err.println("Warning: " + Tables.escapeControlCharacters(warning));
    }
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
