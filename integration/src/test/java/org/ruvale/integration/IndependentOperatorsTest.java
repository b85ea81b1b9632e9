package org.ruvale.integration;

import static org.assertj.core.api.Assertions.assertThat;
import static org.ruvale.integration.CommandResult.runCommand;
import static org.ruvale.integration.CommandResult.runSuccessfully;
import static org.ruvale.integration.CommandResult.runWithInput;

import com.google.common.collect.Maps;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.Executors;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.ruvale.cluster.NodeMonitor;
import org.ruvale.cluster.PortAllocator;
import org.ruvale.config.NetworkConfig;
import org.ruvale.config.NodeDescriptor;
import tools.jackson.databind.JsonNode;

/**
 * Follows docs/guides/operators.md: each organization has its own directory and shares no secret.
 */
@Tag("cluster")
class IndependentOperatorsTest {
  private static final String COUNT_QUERY =
      "{variables: {seen: {aggregate: exists}}, cohort: seen, measure: {type: count}, epsilon: 1000}";

  private static final String NOISY_QUERY =
      "{variables: {visits: {aggregate: count, where: \"record_type = 'outpatient'\"}}, measure: {type: mean, value: visits * 1000, min: 0, max: 3000}, epsilon: 50}";

  private static final List<String> REGISTRY_REPLICAS =
      List.of("registry-site-1", "registry-site-2");

  @TempDir Path root;
  private final Map<String, Path> nodeDirectories = new LinkedHashMap<>();
  private final Map<String, Process> processes = new LinkedHashMap<>();
  private final Map<String, List<Object>> pendingCommands = new LinkedHashMap<>();
  private int nextPort = PortAllocator.allocateRange(30 * NodeDescriptor.PORT_COUNT);

  @AfterEach
  void stopNodes() throws Exception {
    for (Process process : processes.values()) {
      process.destroyForcibly().waitFor();
    }
  }

  @Test
  void runsGrowsRenewsAndRevokesANetwork() throws Exception {
    Path authority = root.resolve("authority");
    runSuccessfully(
        "network",
        "init",
        "--authority",
        authority,
        "--period-epsilon-cap",
        "100000",
        "--max-query-epsilon",
        "1000",
        "--expected-people",
        "1000",
        "--epoch-interval",
        "2");
    addNodes("coordinator", "control", 1);
    addNodes("mixing", "control", 1);
    addNodes("south", "control", 1);
    addNodes("coordinator", "gateway", 1);
    addNodes("mixing", "shuffler", 2);
    addNodes("linking", "linker", 3);
    for (String operator : List.of("north", "south", "west")) {
      addNodes(operator, "aggregator", 1);
    }
    addNodes("clinic", "site", 2);
    pendingCommands
        .get("clinic")
        .addAll(List.of("--mix-delay=none", "--standby-shares=no", "--allow-two-replicas"));
    pendingCommands.get("coordinator").add("--admin=ada");
    admitAddedNodes();
    Path admin = root.resolve("coordinator/profile");
    distributeNetworkAndStartNodes();

    runSuccessfully("project", "create", "--profile", admin, "study", "--epsilon", "10000");
    String token = runSuccessfully("project", "token", "--profile", admin, "study").output();
    Path researcher = createProfile("researcher", "--project", "study", token);
    assertThat(
            runCommand("project", "create", "--profile", researcher, "own", "--epsilon", "1")
                .exitStatus())
        .isOne();
    // The only site of a network does not wait for others.
    ingestPatients("clinic", 0, 30);
    assertThat(countPersons(researcher)).isEqualTo(30);

    addNodes("registry", "site", 2);
    assertThat(runCommand(pendingCommands.get("registry").toArray()).errorOutput())
        .contains("a new site needs --mix-delay");
    pendingCommands.get("registry").add("--mix-delay=0");
    assertThat(runCommand(pendingCommands.get("registry").toArray()).errorOutput())
        .contains("a new site needs --standby-shares");
    pendingCommands.get("registry").add("--standby-shares=yes");
    assertThat(runCommand(pendingCommands.get("registry").toArray()).errorOutput())
        .contains("a new site needs 3 --node site@HOST, but has 2");
    pendingCommands.get("registry").add("--allow-two-replicas");
    addNodes("north", "aggregator", 1);
    admitAddedNodes();
    distributeNetworkAndStartNodes();
    setZeroMixDelay("clinic");
    ingestPatients("registry", 20, 45);
    assertThat(countPersons(researcher)).isEqualTo(45);

    // The added worker takes over from the first, whose certificate is revoked.
    String worker = "north-aggregator-1";
    runSuccessfully(
        "network",
        "revoke",
        "--authority",
        authority,
        authority.resolve("issued/" + worker + ".pem"));
    distributeNetwork();
    assertThat(fetchStates()).containsEntry(worker, "unreachable");
    NodeDescriptor revoked = NetworkConfig.read(authority.resolve("network.yaml")).getNode(worker);
    TestCluster.waitUntil(
        "the worker reports its revocation",
        Duration.ofMinutes(1),
        () -> NodeMonitor.fetchHealth(revoked).toString().contains("certificate_refused"));
    ingestPatients("clinic", 45, 50);
    assertThat(countPersons(researcher)).isEqualTo(50);

    runSuccessfully("node", "renew", nodeDirectories.get(worker));
    runSuccessfully(
        "network",
        "admit",
        "--authority",
        authority,
        nodeDirectories.get(worker).resolve("request.yaml"));
    runSuccessfully(
        "node",
        "install",
        nodeDirectories.get(worker),
        authority.resolve("issued/" + worker + ".pem"));
    processes.remove(worker).destroyForcibly().waitFor();
    distributeNetworkAndStartNodes();

    replaceFailedOperator(authority, admin);
  }

  /** The new operator gets its noise keys from the two others, while no node restarts. */
  private void replaceFailedOperator(Path authority, Path admin) throws Exception {
    JsonNode expectedCells = runNoisyQuery(admin, "before");
    for (String worker : List.of("north-aggregator-1", "north-aggregator-2")) {
      nodeDirectories.remove(worker);
      processes.remove(worker).destroyForcibly().waitFor();
    }
    addNodes("east", "aggregator", 1);
    admitAddedNodes();
    distributeNetworkAndStartNodes();
    assertThat(runNoisyQuery(admin, "admitted")).isEqualTo(expectedCells);

    NodeDescriptor east =
        NetworkConfig.read(authority.resolve("network.yaml")).getNode("east-aggregator-1");
    TestCluster.waitUntil(
        "the new operator has the registry's standby shares",
        Duration.ofMinutes(1),
        () ->
            NodeMonitor.fetchHealth(east)
                    .orElseThrow()
                    .findPath("standby_rows")
                    .path("registry")
                    .asLong(0)
                == 25);
    runSuccessfully("network", "retire-operator", "--authority", authority, "north");
    // The restarted worker has no cached shares, so the last query needs the standby shares.
    processes.remove("south-aggregator-1").destroyForcibly().waitFor();
    distributeNetworkAndStartNodes();
    assertThat(fetchStates()).doesNotContainKey("north-aggregator-1");
    for (String replica : REGISTRY_REPLICAS) {
      processes.remove(replica).destroyForcibly().waitFor();
    }
    assertThat(runNoisyQuery(admin, "retired")).isEqualTo(expectedCells);
  }

  /** A new project has no stored result, so the workers compute the noise again. */
  private JsonNode runNoisyQuery(Path admin, String project) throws Exception {
    runSuccessfully("project", "create", "--profile", admin, project, "--epsilon", "100");
    String token = runSuccessfully("project", "token", "--profile", admin, project).output();
    CommandResult result =
        runWithInput(
            NOISY_QUERY,
            "query",
            "--profile",
            createProfile(project, "--project", project, token),
            "--project",
            project,
            "--json",
            "-");
    assertThat(result.exitStatus()).as(result.errorOutput()).isZero();
    assertThat(result.parseOutput().at("/cells/0/mean").isNumber()).as(result.output()).isTrue();
    return result.parseOutput().path("cells");
  }

  private void addNodes(String organization, String role, int count) {
    List<Object> command =
        pendingCommands.computeIfAbsent(
            organization,
            _ ->
                new ArrayList<>(
                    List.of(
                        "organization",
                        "prepare",
                        root.resolve(organization),
                        "--name",
                        organization)));
    String prefix = organization + "-" + role + "-";
    for (int index = 0; index < count; index++) {
      String name =
          prefix
              + (nodeDirectories.keySet().stream().filter(other -> other.startsWith(prefix)).count()
                  + 1);
      nodeDirectories.put(name, root.resolve(organization).resolve(name));
      command.add("--node=" + role + "@127.0.0.1:" + nextPort);
      nextPort += NodeDescriptor.PORT_COUNT;
    }
  }

  private void admitAddedNodes() throws Exception {
    runConcurrently(pendingCommands.values().stream().map(List::toArray));
    List<Object> admission =
        new ArrayList<>(List.of("network", "admit", "--authority", root.resolve("authority")));
    pendingCommands
        .keySet()
        .forEach(organization -> admission.add(root.resolve(organization).resolve("request.yaml")));
    runSuccessfully(admission.toArray());
    pendingCommands.clear();
  }

  private static void runConcurrently(Stream<Object[]> commands) throws Exception {
    try (var executor = Executors.newFixedThreadPool(6)) {
      for (var result :
          commands.map(command -> executor.submit(() -> runSuccessfully(command))).toList()) {
        result.get();
      }
    }
  }

  private void distributeNetwork() throws Exception {
    runConcurrently(
        nodeDirectories.values().stream()
            .map(Path::getParent)
            .distinct()
            .map(directory ->
                new Object[] {
                  "organization", "install", directory, root.resolve("authority/issued")
                }));
  }

  private void distributeNetworkAndStartNodes() throws Exception {
    distributeNetwork();
    for (var node : nodeDirectories.entrySet()) {
      if (!processes.containsKey(node.getKey())) {
        Path logFile =
            Files.createDirectories(Path.of("target/cluster-logs/operators"))
                .resolve(node.getKey() + ".log");
        ProcessBuilder builder =
            CommandResult.createProcessBuilder(
                "node", "--config", node.getValue().resolve("node.yaml"));
        processes.put(
            node.getKey(),
            builder.redirectErrorStream(true).redirectOutput(logFile.toFile()).start());
      }
    }
    TestCluster.waitUntil(
        "all nodes are ready",
        Duration.ofMinutes(4),
        () ->
            Maps.filterKeys(fetchStates(), processes::containsKey).values().stream()
                .allMatch("ready"::equals));
  }

  private Map<String, String> fetchStates() throws Exception {
    Map<String, String> states = new LinkedHashMap<>();
    for (JsonNode node :
        runSuccessfully(
                "network", "status", "--profile", root.resolve("coordinator/profile"), "--json")
            .parseOutput()
            .path("nodes")) {
      states.put(node.path("name").asString(), node.path("state").asString());
    }
    return states;
  }

  private Path createProfile(String user, String scopeOption, String scope, String token)
      throws Exception {
    Path profile = root.resolve(user);
    runSuccessfully(
        "profile",
        "init",
        "--profile",
        profile,
        "--network",
        root.resolve("authority/network.yaml"));
    assertThat(
            runWithInput(token, "profile", "token", "--profile", profile, scopeOption, scope)
                .exitStatus())
        .isZero();
    return profile;
  }

  private void setZeroMixDelay(String site) throws Exception {
    CommandResult policy =
        runSuccessfully(
            "site",
            "policy",
            "--profile",
            createStaffProfile(site),
            "--site",
            site,
            "--mix-delay",
            "0",
            "--json");
    assertThat(policy.parseOutput().path("epoch_interval_seconds").asInt()).isEqualTo(2);
  }

  private Path createStaffProfile(String site) throws Exception {
    if (site.equals("clinic")) {
      return root.resolve("clinic/profile");
    }
    String token =
        runSuccessfully(
                "organization", "ingest-token", root.resolve(site).resolve("organization.key"))
            .output();
    return createProfile(site + "-staff", "--site", site, token);
  }

  /**
   * Ingests one record for each person number in {@code [first, end)}; all persons differ clearly.
   */
  private void ingestPatients(String site, int first, int end) throws Exception {
    Path profile = createStaffProfile(site);
    List<String> lines =
        new ArrayList<>(
            List.of(
                "record_id,given_name,family_name,birth_date,street,postal_code,record_type,start_date"));
    for (int person = first; person < end; person++) {
      var random = new Random(person * 7919L);
      List<String> words =
          Stream.generate(() ->
                  random
                      .ints(8, 'a', 'z' + 1)
                      .collect(
                          StringBuilder::new, StringBuilder::appendCodePoint, StringBuilder::append)
                      .toString())
              .limit(3)
              .toList();
      lines.add(
          "r%d,%s,%s,%s,%d %s Road,%d,outpatient,2025-03-01"
              .formatted(
                  person,
                  words.get(0),
                  words.get(1),
                  LocalDate.of(1940, 2, 3).plusDays(person * 401L),
                  person + 1,
                  words.get(2),
                  10_000 + person * 131));
    }
    runSuccessfully(
        "ingest",
        "--profile",
        profile,
        "--site",
        site,
        "--timeout",
        "120",
        Files.write(profile.resolve("batch.csv"), lines));
    runSuccessfully(
        "epoch", "wait", "--profile", root.resolve("coordinator/profile"), "--timeout", "120");
  }

  private static int countPersons(Path profile) throws Exception {
    CommandResult result =
        runWithInput(
            COUNT_QUERY,
            "query",
            "--profile",
            profile,
            "--project",
            "study",
            "--refresh",
            "--json",
            "-");
    assertThat(result.exitStatus()).as(result.errorOutput()).isZero();
    return result.parseOutput().at("/cells/0/count").asInt();
  }
}
