package org.ruvale.integration;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.ruvale.client.GatewayClient;
import org.ruvale.config.Role;
import org.ruvale.synthetic.Population;
import org.ruvale.synthetic.PopulationProfile;
import org.ruvale.synthetic.PopulationWriter;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/**
 * Runs the scripts in examples/papers on the studies population, and compares them with R on the
 * pooled records. A script prints rows of {@code name}, {@code estimate}, {@code lower} and {@code
 * upper}; its reference writes {@code name}, {@code estimate}, the standard {@code error}, and the
 * {@code events} of a proportion.
 */
@Tag("cluster")
@Tag("long")
class PapersTest {
  private static final Path ROOT = Path.of("..").toAbsolutePath().normalize();
  private static final int PERSON_COUNT = Integer.getInteger("ruvale.persons", 150_000);

  /** The 0.975 quantile of the normal distribution. */
  private static final double Z = 1.96;

  /** The papers' thresholds are below 150 events, and their noise is below 15. */
  private static final int CERTAIN_EVENT_COUNT = 220;

  /** The noise withholds this fit in 1% of runs, which {@code SurgeryCoverageTest} bounds. */
  private static final List<String> SPLIT_MODEL_ROWS = List.of("cancer operated", "cancer elderly");

  private static TestCluster cluster;
  private static final List<String> POOLED_FILES = new ArrayList<>();

  @BeforeAll
  static void loadPopulationAndInstallClient() throws Exception {
    cluster =
        TestCluster.start("papers", TestCluster.createOptions().setNodeCount(Role.AGGREGATOR, 1));
    var files = new PopulationWriter(cluster.directory.resolve("data"), false, false);
    files.writePopulation(
        new Population(PERSON_COUNT, 1, TestCluster.SITES, PopulationProfile.STUDIES));
    long epoch = 0;
    for (String site : TestCluster.SITES) {
      epoch =
          cluster.createSiteClient(site).ingestFile(files.getSiteFile(site)).path("epoch").asLong();
    }
    String links = cluster.runCommand("evaluate export-links --epoch " + epoch).output();
    POOLED_FILES.add(Files.writeString(cluster.directory.resolve("links.csv"), links).toString());
    TestCluster.SITES.forEach(site -> POOLED_FILES.add(files.getSiteFile(site).toString()));
    Path library = Files.createDirectory(cluster.directory.resolve("r"));
    CommandResult.runProgram(
        new ProcessBuilder("R", "CMD", "INSTALL", "--library=" + library, ROOT + "/clients/r"));
  }

  @AfterAll
  static void stopCluster() throws Exception {
    cluster.close();
  }

  @Test
  void monthlySeriesFindsTheChangeOfPolicy() throws Exception {
    Map<String, JsonNode> estimates = checkPaper("monthly_series", 1.5);

    JsonNode change = estimates.get("prevalent level change");
    assertThat(change.get("upper").asDouble()).isNegative();
    assertThat(change.get("estimate").asDouble()).isCloseTo(Math.log(0.8), within(0.06));
  }

  @Test
  void weightsRemoveTheConfoundingOfNewUsers() throws Exception {
    Map<String, JsonNode> estimates = checkPaper("new_user_cohort", 1.5);

    assertThat(estimates.get("effect crude").get("lower").asDouble()).isGreaterThan(Math.log(0.75));
    assertThat(estimates.get("effect weighted").get("estimate").asDouble())
        .isCloseTo(Math.log(0.75), within(0.2));
    assertThat(estimates.get("age before difference").get("estimate").asDouble())
        .isGreaterThan(0.3);
    assertThat(estimates.get("age after difference").get("estimate").asDouble())
        .isCloseTo(0, within(0.1));
  }

  @Test
  void cancerSurvivalFindsTheEffectOfSurgery() throws Exception {
    checkPaper("cancer_survival", 2);

    // The paper's noise on this effect has a standard deviation of 0.18, so bound it without noise.
    Path queries = ROOT.resolve("examples/papers/cancer_survival");
    String query =
        Files.readString(queries.resolve("cohort.yaml"))
            + Files.readString(queries.resolve("models.yaml"))
                .replaceAll("budget_share: .*", "epsilon: 1e15");
    GatewayClient client = cluster.createProject("exact");
    JsonNode fit = client.runQuery(query).parseBody().at("/measures/cancer/0");
    assertThat(fit.at("/coefficients/0").asDouble()).isCloseTo(Math.log(0.5), within(0.15));
    List<JsonNode> pooled =
        JsonMapper.shared()
            .readTree(getPooledFile("cancer_survival"))
            .valueStream()
            .filter(row -> SPLIT_MODEL_ROWS.contains(row.get("name").asString()))
            .toList();
    assertThat(pooled).hasSameSizeAs(SPLIT_MODEL_ROWS);
    for (int index = 0; index < pooled.size(); index++) {
      assertThat(fit.get("coefficients").get(index).asDouble())
          .isCloseTo(pooled.get(index).get("estimate").asDouble(), within(0.02));
      assertThat(fit.get("standard_errors").get(index).asDouble())
          .isCloseTo(pooled.get(index).get("error").asDouble(), within(0.005));
    }
  }

  /** The intervals allow for three correlated stays of each person, which is a factor of 1.73. */
  @Test
  void readmissionRanksTheHospitals() throws Exception {
    Map<String, JsonNode> estimates = checkPaper("readmission", 2.5);

    assertThat(estimates.get("standardized hospital-01").get("estimate").asDouble())
        .isLessThan(estimates.get("standardized hospital-03").get("estimate").asDouble());
  }

  /**
   * Returns the estimates by name. Both scripts must print them, for half of a budget of 10.
   *
   * @param maxWidthRatio bounds the median interval's width relative to the pooled one
   */
  private static Map<String, JsonNode> checkPaper(String name, double maxWidthRatio)
      throws Exception {
    String project = name.replace('_', '-');
    cluster.runCommand("project create " + project + " --epsilon 10 --accounting zcdp");
    Map<String, JsonNode> estimates = runScript(List.of("python3", "-B"), name + ".py", project);
    Map<String, JsonNode> fromR = runScript(List.of("Rscript"), name + ".R", project);

    assertThat(fromR.keySet()).isEqualTo(estimates.keySet());
    estimates.forEach((row, fields) -> {
      for (String field : List.of("estimate", "lower", "upper")) {
        assertThat(fromR.get(row).path(field).asDouble(0))
            .as(row)
            .isCloseTo(fields.path(field).asDouble(0), within(1e-8));
      }
    });
    JsonNode budget = cluster.runCommand("project show " + project + " --json").parseOutput();
    assertThat(budget.get("rho_spent").asDouble())
        .isLessThan(0.5001 * budget.get("rho_total").asDouble());

    Path output = getPooledFile(name);
    var command =
        new ArrayList<>(List.of("Rscript", "src/test/r/pooled_" + name + ".R", output.toString()));
    command.addAll(POOLED_FILES);
    CommandResult.runProgram(new ProcessBuilder(command));
    comparePooled(estimates, JsonMapper.shared().readTree(output), maxWidthRatio);
    return estimates;
  }

  private static Path getPooledFile(String name) {
    return cluster.directory.resolve(name + "-pooled.json");
  }

  /** The noise is part of each interval, and exceeds 2.5 of its half widths once in a million. */
  private static void comparePooled(
      Map<String, JsonNode> estimates, JsonNode pooled, double maxWidthRatio) {
    List<Double> widthRatios = new ArrayList<>();
    assertThat(pooled).isNotEmpty();
    for (JsonNode expected : pooled) {
      String name = expected.get("name").asString();
      assertThat(estimates).containsKey(name);
      JsonNode actual = estimates.get(name);
      if (actual.get("estimate").isNull()) {
        if (!SPLIT_MODEL_ROWS.contains(name)) {
          assertThat(expected.path("events").asInt(Integer.MAX_VALUE))
              .as("events of the null %s", name)
              .isLessThan(CERTAIN_EVENT_COUNT);
        }
        continue;
      }
      double halfWidth = Z * expected.get("error").asDouble();
      if (actual.path("lower").isNumber()) {
        widthRatios.add(
            (actual.get("upper").asDouble() - actual.get("lower").asDouble()) / 2 / halfWidth);
        halfWidth *= widthRatios.getLast();
      }
      assertThat(actual.get("estimate").asDouble())
          .as(name)
          .isCloseTo(expected.get("estimate").asDouble(), within(2.5 * halfWidth));
    }
    double median = widthRatios.stream().sorted().toList().get(widthRatios.size() / 2);
    System.out.printf(
        "%d of %d estimates have an interval; median width ratio %.2f%n",
        widthRatios.size(), pooled.size(), median);
    assertThat(widthRatios).hasSizeGreaterThan(pooled.size() / 2);
    assertThat(median).isBetween(0.95, maxWidthRatio);
  }

  private static Map<String, JsonNode> runScript(
      List<String> interpreter, String script, String project) throws Exception {
    var command = new ArrayList<>(interpreter);
    command.addAll(List.of(ROOT + "/examples/papers/" + script, project, "0.5"));
    var builder = new ProcessBuilder(command);
    Map<String, String> environment = builder.environment();
    environment.keySet().removeIf(name -> name.matches("(?i).*_proxy"));
    environment.put("RUVALE_PROFILE", cluster.local.getDirectory().toString());
    environment.put("PYTHONPATH", ROOT + "/clients/python/src");
    environment.put("R_LIBS", cluster.directory.resolve("r").toString());
    // The output also has the results' warnings.
    String json =
        CommandResult.runProgram(builder)
            .lines()
            .filter(line -> line.startsWith("[{"))
            .findFirst()
            .orElseThrow();
    Files.writeString(cluster.directory.resolve(script + ".json"), json);
    Map<String, JsonNode> rows = new LinkedHashMap<>();
    JsonMapper.shared().readTree(json).forEach(row -> rows.put(row.get("name").asString(), row));
    return rows;
  }
}
