package org.ruvale.integration;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.ruvale.integration.ScriptedGateway.DISCONNECT;

import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.ruvale.client.GatewayClient;
import org.ruvale.client.Profile;
import org.ruvale.cluster.NodeProcess;
import org.ruvale.cluster.provision.NetworkAuthority;
import org.ruvale.cluster.provision.Profiles;
import org.ruvale.config.ConfigFiles;
import org.ruvale.config.NetworkConfig;
import org.ruvale.security.PemFiles;
import tools.jackson.databind.JsonNode;

/**
 * Installs the Python and R packages, and runs their own tests against a loaded cluster. The rules
 * for proxies and retries are tested on them and on the command line alike.
 */
@Tag("cluster")
class ResearcherClientsTest {
  private static final Path CLIENTS = Path.of("../clients").toAbsolutePath().normalize();
  private static final String PROJECT = "shared";
  private static final int QUERY_TIMEOUT_SECONDS = 12;
  private static final String POSSIBLE_DEBIT_MESSAGE =
      "The query may be debited; if so, repeating it is free";
  private static TestCluster cluster;

  @TempDir static Path directory;

  private enum Client {
    COMMAND_LINE,
    PYTHON,
    R
  }

  private interface ClientCheck {
    void checkClient(Client client) throws Exception;
  }

  @BeforeAll
  static void startClusterAndInstallPackages() throws Exception {
    cluster = TestCluster.start("clients", TestCluster.createOptions());
    cluster.loadPopulation(20_000, 11);
    cluster.createProject(PROJECT, BigDecimal.TEN);
    Files.writeString(
        directory.resolve("query.yaml"),
        "{variables: {seen: {aggregate: exists}}, measure: {type: count}, epsilon: 1}");
    // pip builds inside the source directory, so it gets a copy.
    runProgram("cp", "-R", CLIENTS + "/python", "source");
    runProgram(
        "python3 -m pip install --no-index --no-deps --no-build-isolation --target python ./source"
            .split(" ", -1));
    Path library = Files.createDirectory(directory.resolve("r"));
    runProgram("R", "CMD", "INSTALL", "--library=" + library, CLIENTS + "/r");
  }

  @AfterAll
  static void stopCluster() throws Exception {
    cluster.close();
  }

  @Test
  void pythonPackagePassesItsTests() throws Exception {
    cluster.createProject("python", BigDecimal.TEN);

    assertThat(
            runProgram(
                "python3", "-B", "-m", "unittest", "discover", "-s", CLIENTS + "/python/tests"))
        .contains("Ran 9 tests")
        .endsWith("OK\n");
  }

  @Test
  void rPackagePassesItsTests() throws Exception {
    cluster.createProject("r", BigDecimal.TEN);

    runProgram("Rscript", CLIENTS + "/r/tests/client.R");
  }

  @Test
  void clientsShowEveryPartOfAStudy() throws Exception {
    Path study =
        Files.copy(
            Path.of("src/test/resources/client-study.yaml"), directory.resolve("study.yaml"));
    GatewayClient client = cluster.createProject("study", new BigDecimal(20));
    long pinnedEpoch = client.fetchLatestEpoch();
    cluster
        .createSiteClient("hospital-01")
        .ingestFile(
            Files.writeString(
                directory.resolve("batch.csv"),
                "record_id,given_name,family_name,birth_date\nlate-1,Ada,Byron,1950-12-10\n"));
    // Without the pin, a client would get this result of the newer epoch.
    assertThat(client.runQuery(Files.readString(study)).parseBody().get("epoch").asLong())
        .isGreaterThan(pinnedEpoch);
    cluster.runCommand("project pin study --json --days 1 --epoch " + pinnedEpoch).parseOutput();
    JsonNode result = client.runQuery(Files.readString(study)).parseBody();
    assertThat(result.get("epoch").asLong()).isEqualTo(pinnedEpoch);
    String cutTime = result.requiredAt("/freshness/cut_at").asString();
    String adultCount = result.requiredAt("/attrition/0/count").asString();
    String expected =
        String.format(
            Locale.ROOT,
            "%s %d %d %d %s %d",
            adultCount,
            (int) (1000 * result.requiredAt("/measures/odds/0/odds_ratios/1").doubleValue()),
            (int) (1000 * result.requiredAt("/measures/rates/0/rate_ratios/1").doubleValue()),
            (int) (1000 * result.requiredAt("/measures/hazard/0/hazard_ratios/0").doubleValue()),
            cutTime,
            result.required("linkage").size());

    assertThat(
            runProgram(
                "python3",
                "-W",
                "ignore",
                "-c",
                """
                import pathlib, ruvale
                result = ruvale.Client.from_profile("study").run_query(pathlib.Path("study.yaml"))
                frames = result.measures
                ratios = frames["odds"]["odds_ratio"][1], frames["rates"]["rate_ratio"][1], frames["hazard"]["hazard_ratio"][0]
                print(result.attrition["count"][0], *(int(1000 * x) for x in ratios), result.document["freshness"]["cut_at"], len(result.document["linkage"] or {}))
                """))
        .isEqualTo(expected + "\n");
    assertThat(
            runProgram(
                "Rscript",
                "-e",
                "library(ruvale); result <- attributes(suppressWarnings(run_query(read_profile('study'),"
                    + " read_query('study.yaml')))); cat(result$attrition$count[1],"
                    + " trunc(1000 * with(result$measures, c(odds$odds_ratio[2], rates$rate_ratio[2], hazard$hazard_ratio[1]))), result$document$freshness$cut_at, length(result$document$linkage))"))
        .isEqualTo(expected);
    assertThat(
            CommandResult.runProgram(
                configureProcess(
                    CommandResult.createProcessBuilder("query", "--project", "study", study),
                    cluster.local.getDirectory())))
        .contains(
            "admission:",
            "crude_rate",
            "hazard_ratio_lower_95",
            "odds_ratio",
            "rate_ratio",
            "adult",
            adultCount,
            cutTime);
  }

  @Test
  void packagesRunAStudyOnDummyData() throws Exception {
    Files.copy(Path.of("src/test/resources/client-study.yaml"), directory.resolve("dummy.yaml"));
    ProcessBuilder builder = CommandResult.createProcessBuilder();
    builder
        .command()
        .addAll(0, List.of("env", "CLASSPATH=" + builder.environment().get("CLASSPATH")));
    Files.write(directory.resolve("command.txt"), builder.command());
    String python =
        """
        import pathlib, ruvale
        command = pathlib.Path("command.txt").read_text().splitlines()
        result = ruvale.run_on_dummy_data("dummy.yaml", people=3000, command=command)
        print(result.attrition["count"][0], *result.measures, *result.attrition, end="")
        """;
    String r =
        "library(ruvale); result <- attributes(suppressWarnings(run_on_dummy_data(read_query('dummy.yaml'),"
            + " 3000, readLines('command.txt')))); cat(result$attrition$count, names(result$measures), names(result$attrition))";

    assertThat(runProgram("python3", "-W", "ignore", "-c", python))
        .matches("2\\d{3} admission hazard odds rates step count excluded dummy_data warning")
        .isEqualTo(runProgram("Rscript", "-e", r));
  }

  @Test
  void packagesPageTheHistoryAndCancelAnOpenQuery() throws Exception {
    GatewayClient client = cluster.createProject("history", BigDecimal.TEN);
    String query =
        "{index: {select: last, where: bmi = %d}, measure: {type: count}, epsilon: 0.01%d}";
    for (int index = 10; index < 60; index++) {
      client.runQuery(query.formatted(20, index));
    }
    var replicas = Stream.of("hospital-01-1", "hospital-01-2").map(cluster.local::getNode).toList();
    try (var executor = Executors.newCachedThreadPool()) {
      for (NodeProcess replica : replicas) {
        replica.pause();
      }
      var refusals =
          Stream.of(21, 22)
              .map(bmi ->
                  executor.submit(
                      () -> catchThrowable(() -> client.runQuery(query.formatted(bmi, 0)))))
              .toList();
      TestCluster.waitUntil(
          "both queries are open",
          Duration.ofSeconds(30),
          () -> client.fetchHistory().at("/queries/1/status").asString().equals("running"));

      assertThat(
              runProgram(
                  "python3",
                  "-c",
                  """
                  import ruvale
                  client = ruvale.Client.from_profile("history")
                  history = client.fetch_history()
                  print(len(history), client.cancel_query(history["query_id"][0])["status"])
                  """))
          .isEqualTo("52 cancelled\n");
      assertThat(
              runProgram(
                  "Rscript",
                  "-e",
                  "library(ruvale); client <- read_profile('history'); history <- fetch_history(client);"
                      + " cat(nrow(history), cancel_query(client, history$query_id[2])$status)"))
          .isEqualTo("52 cancelled");
      for (var refusal : refusals) {
        assertThat(refusal.get()).hasMessageContaining("query_cancelled");
      }
    } finally {
      for (NodeProcess replica : replicas) {
        replica.resume();
      }
    }
  }

  @Test
  void clientsUseTheProxyUnlessTheHostIsExcluded() throws Exception {
    checkEveryClient(client -> {
      Path profile = cluster.local.getDirectory();
      try (var proxy = new TunnelProxy(cluster.local.getProfile().gateways())) {
        assertThat(
                runQuery(
                    client,
                    profile,
                    Map.of("HTTPS_PROXY", proxy.getUrl(), "NO_PROXY", "127.0.0.1")))
            .contains("suppressed", "count");
        assertThat(proxy.tunnelCount).hasValue(0);
        assertThat(runQuery(client, profile, Map.of("HTTPS_PROXY", proxy.getUrl())))
            .contains("suppressed", "count");
        assertThat(proxy.tunnelCount).hasPositiveValue();
      }
    });
  }

  @Test
  void clientsSendNothingToAServerWithARevokedCertificate() throws Exception {
    Path authorityDirectory = cluster.local.getDirectory().resolve("authority");
    var authority = new NetworkAuthority(authorityDirectory);
    ConfigFiles.write(authority.getNetworkFile(), cluster.local.getNetwork());
    Path certificateFile = cluster.local.getNode("gateway-1").getDirectory().getCertificateFile();
    NetworkConfig network =
        authority.editNetwork(
            editor -> editor.revokeCertificate(PemFiles.readCertificate(certificateFile)));
    checkEveryClient(client -> {
      for (String name : List.of("gateway-1", "gateway-2")) {
        try (var gateway = new ScriptedGateway(cluster.local.getNode(name), "site_unavailable")) {
          Path profile = Files.createTempDirectory(directory, "profile");
          Profiles.writeProfile(profile, network);
          Profile.write(profile, List.of(gateway.getUri()), Map.of())
              .saveProjectToken(PROJECT, "token");
          assertThat(runQuery(client, profile, Map.of()))
              .containsIgnoringCase(name.equals("gateway-1") ? "revoked" : "scripted");
        }
      }
    });
  }

  @Test
  void clientsWaitForRetryAfter() throws Exception {
    // A client that is still starting may time out before it reads its first responses.
    String[] codes = {DISCONNECT, DISCONNECT, "unavailable", "overloaded", "site_unavailable"};

    checkEveryClient(client ->
        assertThat(listRetryIntervals(client, "site_unavailable: scripted", codes).subList(2, 4))
            .allMatch(interval -> interval.compareTo(ScriptedGateway.RETRY_AFTER) >= 0));
  }

  @Test
  void clientsKeyTheCopiesOfARequestAndReportOneThatTheLedgerMayStillAdmit() throws Exception {
    // The first responses are for a client that is still starting, as above.
    String[] codes = {DISCONNECT, DISCONNECT, "unavailable", "overloaded", "site_unavailable"};

    checkEveryClient(client -> {
      List<String> keys =
          runOnScriptedGateway(
                  client, "site_unavailable: scripted. " + POSSIBLE_DEBIT_MESSAGE, codes)
              .listIdempotencyKeys();
      assertThat(keys).hasSize(codes.length).doesNotContainNull();
      assertThat(keys.subList(0, 4)).containsOnly(keys.getFirst()).doesNotContain(keys.getLast());
    });
  }

  @Test
  void clientsRetryAnOverloadedQueryUntilItsTimeout() throws Exception {
    // The keys count the submissions, without the copies that a starting client repeats.
    checkEveryClient(client ->
        assertThat(
                Set.copyOf(
                    runOnScriptedGateway(client, "overloaded: scripted", "overloaded")
                        .listIdempotencyKeys()))
            .hasSizeBetween(3, QUERY_TIMEOUT_SECONDS / 2));
  }

  @Test
  void clientsRetryFailedConnectionsForTenSeconds() throws Exception {
    checkEveryClient(client ->
        assertThat(
                listRetryIntervals(client, "no answer from", DISCONNECT).stream()
                    .reduce(Duration.ZERO, Duration::plus))
            .isBetween(Duration.ofSeconds(9), Duration.ofSeconds(QUERY_TIMEOUT_SECONDS + 15)));
  }

  @Test
  void clientsStopPollingAfterTheTimeoutAndReportAPossibleDebit() throws Exception {
    // The refusal follows after at least 60 s, and ends a client that has no deadline.
    String[] codes = new String[301];
    Arrays.fill(codes, ScriptedGateway.RUNNING);
    codes[300] = "site_unavailable";

    checkEveryClient(client ->
        assertThat(listRetryIntervals(client, POSSIBLE_DEBIT_MESSAGE, codes))
            .hasSizeLessThan(codes.length - 1));
  }

  @Test
  void clientsReportAPossibleDebitWhenAPollIsRefused() throws Exception {
    checkEveryClient(client ->
        listRetryIntervals(
            client,
            "unauthenticated: scripted. " + POSSIBLE_DEBIT_MESSAGE,
            Stream.concat(
                    Collections.nCopies(10, ScriptedGateway.RUNNING).stream(),
                    Stream.of("unauthenticated"))
                .toArray(String[]::new)));
  }

  @Test
  void rPackageReceivesAResponseThatTakesFourteenSeconds() throws Exception {
    listRetryIntervals(Client.R, "slow_transfer: scripted", ScriptedGateway.SLOW_TRANSFER);
  }

  @Test
  void rPackageKeepsLabelsOnDummyDataInThePosixLocale() throws Exception {
    Files.writeString(directory.resolve("labels.yaml"), QueryOutputTest.LABEL_QUERY);
    ProcessBuilder builder = CommandResult.createProcessBuilder();
    builder
        .command()
        .addAll(0, List.of("env", "CLASSPATH=" + builder.environment().get("CLASSPATH")));
    Files.write(directory.resolve("labels-command.txt"), builder.command());

    assertThat(
            runProgram(
                "env",
                "LC_ALL=POSIX",
                "Rscript",
                "-e",
                "library(ruvale); frame <- run_on_dummy_data(read_query('labels.yaml'), 3000,"
                    + " readLines('labels-command.txt')); cat(sort(sapply(frame$visits, utf8ToInt)), frame$dummy_data)"))
        .endsWith((int) '≤' + " " + (int) '≥' + " TRUE TRUE");
  }

  @Test
  void rPackageSendsTheLiteralsOfAScriptAsUtf8InThePosixLocale() throws Exception {
    Files.writeString(
        directory.resolve("literals.R"),
        """
        queries <- list(c("title: ü", "a: ≥"), list(title = "ü", levels = list(`ö` = c("≥", "a"))))
        for (query in queries) cat(utf8ToInt(enc2utf8(ruvale:::format_query(query))), "")
        """);

    assertThat(runProgram("env", "LC_ALL=POSIX", "Rscript", "literals.R"))
        .endsWith(
            ("title: ü\na: ≥" + "{\"title\":\"ü\",\"levels\":{\"ö\":[\"≥\",\"a\"]}}")
                .codePoints()
                .mapToObj(Integer::toString)
                .collect(Collectors.joining(" ", "", " ")));
  }

  private static void checkEveryClient(ClientCheck check) throws Exception {
    List<Callable<Client>> tasks =
        Stream.of(Client.values())
            .<Callable<Client>>map(client ->
                () -> {
                  try {
                    check.checkClient(client);
                  } catch (AssertionError e) {
                    throw new AssertionError(client + ": " + e.getMessage(), e);
                  }
                  return client;
                })
            .toList();
    try (var executor = Executors.newCachedThreadPool()) {
      for (var outcome : executor.invokeAll(tasks)) {
        outcome.get();
      }
    }
  }

  private static List<Duration> listRetryIntervals(
      Client client, String expectedError, String... codes) throws Exception {
    return runOnScriptedGateway(client, expectedError, codes).listRequestIntervals();
  }

  /** Runs a query at a gateway that refuses with {@code codes}, until {@code expectedError}. */
  private static ScriptedGateway runOnScriptedGateway(
      Client client, String expectedError, String... codes) throws Exception {
    try (var gateway = new ScriptedGateway(cluster.local.getNode("gateway-1"), codes)) {
      Profile profile =
          Profile.write(
              Files.createTempDirectory(directory, "profile"), List.of(gateway.getUri()), Map.of());
      profile.saveProjectToken(PROJECT, "token");
      Files.copy(cluster.local.getProfile().getCaCertificateFile(), profile.getCaCertificateFile());
      assertThat(runQuery(client, profile.directory(), Map.of())).contains(expectedError);
      return gateway;
    }
  }

  /** Returns the standard output and error of {@code client}, which may fail. */
  private static String runQuery(Client client, Path profile, Map<String, String> variables)
      throws Exception {
    String python =
        "import ruvale; print(ruvale.Client.from_profile('%s').run_query('query.yaml', timeout=%d).frame)"
            .formatted(PROJECT, QUERY_TIMEOUT_SECONDS);
    String r =
        "library(ruvale); run_query(read_profile('%s'), read_query('query.yaml'), timeout = %d)"
            .formatted(PROJECT, QUERY_TIMEOUT_SECONDS);
    ProcessBuilder builder =
        switch (client) {
          case COMMAND_LINE ->
              CommandResult.createProcessBuilder(
                  "query", "--project", PROJECT, "--timeout", QUERY_TIMEOUT_SECONDS, "query.yaml");
          case PYTHON -> new ProcessBuilder("python3", "-c", python);
          case R -> new ProcessBuilder("Rscript", "-e", r);
        };
    configureProcess(builder, profile).environment().putAll(variables);
    Process process = builder.redirectErrorStream(true).start();
    return new String(process.getInputStream().readAllBytes(), UTF_8);
  }

  private static String runProgram(String... command) throws Exception {
    return CommandResult.runProgram(
        configureProcess(new ProcessBuilder(command), cluster.local.getDirectory()));
  }

  private static ProcessBuilder configureProcess(ProcessBuilder builder, Path profile) {
    Map<String, String> environment = builder.environment();
    environment.keySet().removeIf(name -> name.matches("(?i).*_proxy"));
    environment.put("RUVALE_PROFILE", profile.toString());
    environment.put("PYTHONPATH", directory.resolve("python").toString());
    environment.put("R_LIBS", directory.resolve("r").toString());
    environment.put("LC_ALL", "C.UTF-8");
    return builder.directory(directory.toFile());
  }
}
