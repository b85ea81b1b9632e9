package org.ruvale.integration;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.openqa.selenium.Point;
import org.openqa.selenium.WebElement;
import org.openqa.selenium.interactions.Actions;
import org.openqa.selenium.logging.LogEntry;
import org.ruvale.client.GatewayClient;
import org.ruvale.client.QueryOptions;
import org.ruvale.security.PemFiles;
import tools.jackson.databind.JsonNode;

/** Drives the web console in a browser. Each test signs in to a new project. */
@Tag("browser")
@Tag("long")
class ConsoleTest {
  private static final int PHONE_WIDTH = 375;
  private static final String COUNT_QUERY =
      "variables: {seen: {aggregate: exists}}\nmeasure: {type: count}\nepsilon: 0.25";

  /** What the first chart draws: each axis's title and ticks, the legend and the data. */
  private static final String CHART_EXPRESSION =
      """
      (chart => ({
        ...Object.fromEntries(["x", "y"].map(id => [id, {
          title: [chart.scales[id].options.title.text].flat().join(" "),
          ticks: chart.scales[id].ticks.map(tick => ({value: tick.value, label: [tick.label].flat().join(" ")})),
        }])),
        legend: chart.legend.legendItems.map(item => item.text),
        datasets: JSON.parse(JSON.stringify(chart.data.datasets)),
      }))(Chart.getChart(document.querySelector("#measures canvas")))
      """
          .strip();

  private static TestCluster cluster;
  private static ConsoleBrowser browser;
  private static String gateway;
  private static int projectCount;

  @TempDir static Path downloadDirectory;

  private GatewayClient client;

  @BeforeAll
  static void startClusterAndBrowser() throws Exception {
    cluster = TestCluster.start("console", TestCluster.createOptions());
    cluster.loadPopulation(200_000, 12);
    gateway = cluster.local.getProfile().gateways().getFirst().toString();
    Path certificateFile = cluster.local.getNode("gateway-1").getDirectory().getCertificateFile();
    browser = new ConsoleBrowser(PemFiles.readCertificate(certificateFile), downloadDirectory);
  }

  @AfterAll
  static void stopBrowserAndCluster() throws Exception {
    try (var _ = cluster) {
      browser.driver.quit();
    }
  }

  @BeforeEach
  void signIn() throws Exception {
    String project = "study-" + ++projectCount;
    client = cluster.createProject(project, BigDecimal.TEN);
    browser.setWidth(ConsoleBrowser.DESKTOP_WIDTH);
    browser.driver.get(gateway);
    browser.findElement("#project").sendKeys(project);
    browser.findElement("#token").sendKeys("wröng\n");
    browser.waitUntilDisplayed("#error");
    browser.findElement("#token").clear();
    browser
        .findElement("#token")
        .sendKeys(cluster.local.getProfile().readProjectToken(project) + "\n");
    browser.waitForText("#run", "Run for epsilon");
  }

  @AfterEach
  void checkLogAndSignOut() {
    JsonNode urls =
        browser.evaluate("performance.getEntriesByType('resource').map(entry => entry.name)");
    browser.driver.executeScript("sessionStorage.clear()");
    browser.driver.get("about:blank");
    assertThat(urls).isNotEmpty().allMatch(url -> url.asString().startsWith(gateway + "/"));
    // Policy violations and uncaught errors are logged, and so are the expected refusals.
    assertThat(browser.driver.manage().logs().get("browser"))
        .extracting(LogEntry::getMessage)
        .allMatch(message -> message.matches(".*/v1/.* Failed to load resource.*"));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          count             | Count (persons)                           | sex
          readmission       | Rate of readmitted (%)                    | diagnosis · age_band
          incidence         | Incidence (events per 1,000 person-years) | sex
          lab-change        | Mean of follow_up - baseline (%)          | metformin
          risk-model        | Odds ratio (log scale)                    | term
          registry-survival | Time (days)                               | Survival (%)
          """)
  void plotsATemplateWithAxisTitlesAndExactTicks(String template, String xTitle, String yTitle)
      throws Exception {
    browser.selectTemplate(template);
    if (!template.equals("count")) {
      String text = Files.readString(Path.of("../examples", template + ".yaml"));
      browser.waitUntil("the template is loaded", () -> browser.getQueryText().equals(text));
    }
    runQuery();
    assertThat(browser.getText("#provenance"))
        .contains("Epoch ", "cells suppressed", "hospital-03");

    for (int width : List.of(ConsoleBrowser.DESKTOP_WIDTH, PHONE_WIDTH)) {
      JsonNode chart = readChart(width, template);
      assertThat(chart.at("/x/title").asString()).isEqualTo(xTitle);
      assertThat(chart.at("/y/title").asString()).isEqualTo(yTitle);
      checkTicks(chart.at("/x/ticks"));
      assertThat(chart.at("/datasets/0/data")).anyMatch(point -> !point.isNull());
    }
  }

  @Test
  void plotsQuantilesAtTheirValuesAndMarksSuppressedGroups() throws Exception {
    String query =
        """
        index: {select: first}
        variables: {age: {aggregate: index, value: age}}
        group_by: {rare: age + age = 3}
        measure: {type: quantiles, value: age, bins: [0, 30, 60, 91], probabilities: [0.25, 0.5]}
        epsilon: 1\
        """;
    browser.enterQuery(query);
    runQuery();

    JsonNode chart = readChart(PHONE_WIDTH, "quantiles");
    JsonNode cell = client.runQuery(query).parseBody().at("/cells/0");
    assertThat(chart.at("/x/title").asString()).isEqualTo("Quantile of age (years)");
    assertThat(chart.at("/y/ticks").findValuesAsString("label"))
        .startsWith("rare: false · p25", "rare: false · p50", "rare: true");
    assertThat(chart.at("/datasets/0/data/1").asDouble())
        .isEqualTo(cell.at("/quantiles/1").asDouble());
    assertThat(chart.at("/datasets/1/data/1/1").asDouble())
        .isEqualTo(cell.at("/confidence_intervals/1/1").asDouble());
    assertThat(chart.path("legend").toString()).contains("95% interval", "suppressed");
  }

  @Test
  void plotsPeriodsAsOneLineForEachGroup() throws Exception {
    String query =
        """
        periods: {every: quarter, from: 2024-01-01, count: 4}
        variables: {male: {aggregate: exists, where: sex = 'male'}, seen: {aggregate: exists, window: period}}
        group_by: {male: male}
        measure: {type: rate, event: seen}
        epsilon: 1\
        """;
    browser.enterQuery(query);
    runQuery();

    JsonNode chart = readChart(PHONE_WIDTH, "periods");
    JsonNode cell = client.runQuery(query).parseBody().at("/cells/3");
    assertThat(chart.at("/x/ticks/0/label").asString()).isEqualTo("2024-01-01");
    assertThat(chart.path("legend").toString()).contains("male: false", "male: true");
    assertThat(chart.at("/datasets/3/data/1").asDouble())
        .isCloseTo(100 * cell.get("rate").asDouble(), within(1e-9));
    assertThat(chart.at("/datasets/5/data/1").asDouble())
        .isCloseTo(100 * cell.at("/confidence_interval/1").asDouble(), within(1e-9));
  }

  @Test
  void plotsSurvivalWithBandsSuppressionAndWarnings() throws Exception {
    String query =
        """
        index: {select: first, where: "record_type = 'inpatient' AND sex <> 'other'"}
        variables:
          entry: {aggregate: index, value: start_date}
          sex: {aggregate: index, value: sex}
          death: {aggregate: first, value: start_date, where: "record_type = 'death'", window: {anchor: start_date, from: 0}}
        group_by: {survival: sex}
        measure: {type: survival, time: "COALESCE(death, '2025-12-31') - entry", event: death IS NOT NULL, bins: [0, 180, 365, 730, 5000, 6000]}
        epsilon: 1\
        """;
    browser.enterQuery(query);
    runQuery();

    JsonNode chart = readChart(PHONE_WIDTH, "survival");
    JsonNode interval = client.runQuery(query).parseBody().at("/cells/0/intervals/0");
    checkTicks(chart.at("/y/ticks"));
    assertThat(chart.path("legend").toString()).contains("female", "suppressed count");
    assertThat(chart.at("/datasets/0/data/1/x").asInt()).isEqualTo(180);
    assertThat(chart.at("/datasets/0/data/1/y").asDouble())
        .isCloseTo(100 * interval.path("survival").asDouble(), within(1e-9));
    assertThat(chart.at("/datasets/2/data/1/y").asDouble())
        .isCloseTo(100 * interval.at("/confidence_interval/1").asDouble(), within(1e-9));
    assertThat(chart.at("/datasets/2/fill").asString()).isEqualTo("-1");
    assertThat(browser.getText("#measures figcaption")).contains("Suppressed groups:", "other");

    browser.enterQuery(query + "\ncohort: entry < '1901-01-01'");
    runQuery();
    assertThat(browser.findElement("#warnings").getText())
        .contains("Warning: every cell is suppressed");
    browser.saveScreenshot("suppressed");
  }

  @Test
  void plotsTheCumulativeIncidenceBelowTheSurvival() throws Exception {
    browser.enterQuery(
        """
        index: {select: first, where: age IS NOT NULL}
        variables: {age: {aggregate: index, value: age}, sex: {aggregate: index, value: sex}}
        measure: {type: survival, time: age, event: sex = 'male', competing_event: sex = 'female', bins: [0, 60]}
        epsilon: 1\
        """);
    runQuery();

    assertThat(browser.getText("#measures"))
        .containsSubsequence("Survival at the end", "Cumulative incidence at the end");
  }

  @Test
  void showsEveryPartOfAStudy() throws Exception {
    String query = Files.readString(Path.of("src/test/resources/client-study.yaml")).strip();
    long epoch = client.fetchLatestEpoch();
    cluster
        .runCommand(
            "project pin study-%d --json --days 1 --epoch %d".formatted(projectCount, epoch))
        .parseOutput();
    browser.enterQuery(query);
    runQuery();

    JsonNode result = client.runQuery(query).parseBody();
    assertThat(readChart(ConsoleBrowser.DESKTOP_WIDTH, "study").at("/x/title").asString())
        .isEqualTo("Standardized rate of admitted (%)");
    assertThat(browser.getText("#attrition")).contains("adult");
    browser.waitForText("#budget", "pinned to epoch " + epoch);
    assertThat(browser.getText("#measures figcaption"))
        .contains("Hazard ratio (log scale)", "Odds ratio (log scale)", "Rate ratio (log scale)");
    assertThat(
            browser
                .evaluate(
                    "Chart.getChart(document.querySelectorAll('#measures canvas')[1]).data.datasets[0].data[0]")
                .doubleValue())
        .isEqualTo(result.requiredAt("/measures/hazard/0/hazard_ratios/0").doubleValue());
    assertThat(browser.getText("#details"))
        .contains(result.requiredAt("/freshness/cut_at").asString());
  }

  @Test
  void runsAStudyOnDummyDataWithoutADebit() throws Exception {
    browser.enterQuery(
        """
        variables: {visits: {aggregate: count}}
        measures:
          visits: {type: mean, value: visits, min: 1, max: 2}
          returned: {type: rate, event: visits > 1}
          typical: {type: rate, event: visits BETWEEN 2 AND 5000}
        epsilon: 1\
        """);
    browser.findElement("#assume").sendKeys("persons=10000,events=500\n");
    browser.waitForText("#predictions", "typical");
    assertThat(browser.getText("#predictions")).containsIgnoringCase("release probability");
    browser.findElement("#run-dummy").click();
    TestCluster.waitUntil(
        "the result is shown",
        Duration.ofSeconds(75),
        () -> browser.findElement("#dummy-notice").isDisplayed());

    assertThat(browser.getText("#provenance")).startsWith("Dummy data");
    assertThat(browser.getText("#warnings")).contains("raise max", "a count of 'visits'");

    assertThat(browser.getText("#measures")).containsPattern("clamped.mean");
    readChart(ConsoleBrowser.DESKTOP_WIDTH, "dummy-data");
    browser.findElement("#export").click();
    Path file = downloadDirectory.resolve("ruvale-dummy-data.csv");
    TestCluster.waitUntil(
        "the CSV file is downloaded", Duration.ofSeconds(75), () -> file.toFile().length() > 0);
    assertThat(Files.readAllLines(file)).hasSize(4).first().asString().contains(",dummy_data,");
    Files.delete(file);
    assertThat(client.fetchHistory().get("queries")).isEmpty();

    runQuery();
    assertThat(browser.findElement("#dummy-notice").isDisplayed()).isFalse();
    assertThat(browser.getText("#warnings")).contains("raise max", "a count of 'visits'");
  }

  @Test
  void labelsRatioTicksExactlyAtEveryScale() {
    Random random = new Random(7);
    for (int trial = 0; trial < 60; trial++) {
      double scale = Math.pow(10, random.nextDouble(-2.5, 1));
      double lower = Math.exp(scale * random.nextDouble(-1, 1));
      double upper = lower * Math.exp(scale * random.nextDouble());
      browser.driver.executeAsyncScript(
          """
          const [lower, upper, done] = arguments;
          const row = {term: "x", odds_ratio: lower, odds_ratio_lower_95: lower, odds_ratio_upper_95: upper};
          const container = document.getElementById("measures");
          container.replaceChildren();
          document.getElementById("result").hidden = false;
          import("/console/plots.js").then(plots => done(plots.drawPlots(container, {rows: [row]}, {type: "logistic_regression"}, {}, [])));
          """,
          lower,
          upper);

      JsonNode ticks = browser.evaluate(CHART_EXPRESSION).at("/x/ticks");
      checkTicks(ticks);
      assertThat(ticks.findValuesAsString("label")).contains("1");
      assertThat(ticks.get(0).path("value").asDouble()).isPositive().isLessThanOrEqualTo(lower);
      assertThat(ticks.get(ticks.size() - 1).path("value").asDouble())
          .isGreaterThanOrEqualTo(upper);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"rate", "survival"})
  void plotsAndExportsAGroupWithAFieldsNameAndAMarkupLabel(String groupName) throws Exception {
    String label = "=<img src=x onerror=alert(1)>";
    String query =
        COUNT_QUERY
            + "\ngroup_by: {%s: \"CASE WHEN seen THEN '%s' ELSE 'x' END\"}"
                .formatted(groupName, label);
    browser.enterQuery(query);
    runQuery();

    JsonNode result = client.runQuery(query).parseBody();
    JsonNode chart = browser.evaluate(CHART_EXPRESSION);
    assertThat(chart.at("/x/title").asString()).isEqualTo("Count (persons)");
    assertThat(chart.at("/datasets/0/data/0").asLong())
        .isEqualTo(result.at("/cells/0/count").asLong());
    assertThat(browser.getText(".cells")).contains(label);
    assertThat(browser.listTexts("img")).isEmpty();
    browser.findElement("#export").click();
    Path file = downloadDirectory.resolve("ruvale-" + result.path("query_id").asString() + ".csv");
    browser.waitUntil("the export is saved", () -> Files.exists(file) && Files.size(file) > 0);
    assertThat(file)
        .content()
        .contains("'" + label, ",epoch\r\n")
        .endsWith("," + result.get("epoch") + "\r\n");
  }

  @Test
  void marksAResultOfOtherTextAndSpendsNothingOnIt() throws Exception {
    browser.enterQuery(COUNT_QUERY);
    runQuery();
    Path batch = cluster.directory.resolve("batch.csv");
    List<String> lines = Files.readAllLines(cluster.directory.resolve("data/hospital-01.csv"));
    Files.write(batch, List.of(lines.getFirst(), "new-" + lines.get(1)));
    cluster.createSiteClient("hospital-01").ingestFile(batch);
    runQuery();
    browser.waitUntilDisplayed("#refresh");
    assertThat(browser.getText("#refresh")).matches("Run on epoch \\d+ for epsilon 0.25");

    browser.appendToQuery("5");
    assertThat(browser.findElement("#stale").isDisplayed()).isTrue();
    browser.waitForText("#run", "Run for epsilon 0.255");
    assertThat(browser.findElement("#export").isEnabled()).isFalse();
    assertThat(browser.findElement("#refresh").isDisplayed()).isFalse();
    browser.saveScreenshot("stale-result");
    assertThat(fetchSpentEpsilon()).isEqualTo(0.25);

    browser.findElement("#restore").click();
    browser.waitForDialog().accept();
    browser.waitUntilDisplayed("#refresh");
    assertThat(browser.findElement("#stale").isDisplayed()).isFalse();
    assertThat(browser.findElement("#export").isEnabled()).isTrue();
    browser.findElement("#refresh").click();
    browser.waitForText("#budget", "epsilon 9.5 of 10 left");
  }

  @Test
  void keepsADraftUntilItsReplacementIsConfirmed() throws Exception {
    client.runQuery(COUNT_QUERY);
    String draft = "# My draft\n" + COUNT_QUERY + "5";
    browser.enterQuery(draft);

    browser.driver.navigate().refresh();
    browser.waitForText("#run", "Run for epsilon 0.255");
    browser.selectTemplate("readmission");
    browser.waitForDialog().dismiss();
    browser.openView("history");
    browser.waitForText("#history", "released");
    browser.findElement("#history .link").click();
    browser.waitForDialog().dismiss();
    assertThat(browser.getQueryText()).isEqualTo(draft);

    browser.findElement("#history .link").click();
    browser.waitForDialog().accept();
    browser.waitUntilDisplayed("#result");
    browser.waitForText("#run", "Run for free");
    assertThat(browser.findElement("#stale").isDisplayed()).isFalse();
    assertThat(fetchSpentEpsilon()).isEqualTo(0.25);
    assertThat(browser.evaluate("ace.edit('editor').isFocused()").asBoolean()).isTrue();

    browser.driver.navigate().refresh();
    browser.waitForText("#run", "Run for");
    assertThat(browser.getQueryText()).isEqualTo(draft);
  }

  @Test
  void recoversFromALostConnectionWithoutSendingEditedText() throws Exception {
    browser.enterQuery(COUNT_QUERY);
    browser.waitForText("#run", "Run for epsilon 0.25");
    cluster.local.getNode("gateway-1").kill();
    browser.findElement("#run").click();
    browser.waitUntilDisplayed("#connection");
    browser.appendToQuery("5");
    browser.waitForText("#error", "not sent again");
    client.runQuery(COUNT_QUERY + "01");
    cluster.startNodes("gateway-1");

    browser.waitForText("#budget", "epsilon 9.7499 of 10 left");
    browser.waitForText("#run", "Run for epsilon 0.255");
    assertThat(browser.findElement("#connection").isDisplayed()).isFalse();

    cluster.local.getNode("gateway-1").kill();
    browser.findElement("#run").click();
    browser.waitForText("#validation", "Running");
    cluster.startNodes("gateway-1");
    browser.waitUntilDisplayed("#result");
    browser.waitForText("#budget", "epsilon 9.4949 of 10 left");
  }

  @Test
  void runsAQueryWhenTheConnectionFailsDuringTheClick() throws Exception {
    browser.enterQuery(COUNT_QUERY);
    browser.waitForText("#run", "Run for epsilon 0.25");
    WebElement runButton = browser.findElement("#run");
    Point pressedLocation = runButton.getLocation();
    new Actions(browser.driver).clickAndHold(runButton).perform();
    try {
      cluster.local.getNode("gateway-1").kill();
      browser.waitUntilDisplayed("#connection");
      new Actions(browser.driver).release().perform();

      assertThat(browser.getText("#validation")).startsWith("Running");
      assertThat(runButton.getLocation()).isEqualTo(pressedLocation);
      browser.saveScreenshot("lost-connection");
    } finally {
      cluster.startNodes("gateway-1");
    }
    browser.waitUntilDisplayed("#result");
    browser.waitForText("#budget", "epsilon 9.75 of 10 left");
  }

  @Test
  void namesPagesAndCancelsTheQueriesOfTheHistory() throws Exception {
    for (int index = 10; index < 36; index++) {
      client.runQuery(COUNT_QUERY + index);
    }
    var replicas = Stream.of("hospital-01-1", "hospital-01-2").map(cluster.local::getNode).toList();
    browser.enterQuery(COUNT_QUERY + "\nindex: {select: last, where: bmi = 33.3}");
    browser.waitForText("#run", "Run for epsilon 0.25");
    try {
      for (var replica : replicas) {
        replica.pause();
      }
      browser.findElement("#run").click();
      browser.waitForText("#validation", "Waiting for hospital-01");
      browser.openView("history");
      browser.waitForText("#history", "running");
      browser.findElement("#history .cancel").click();
      browser.waitForDialog().accept();
      browser.waitForText("#history", "cancelled");
    } finally {
      for (var replica : replicas) {
        replica.resume();
      }
    }

    assertThat(browser.listTexts("#history tbody tr:nth-child(-n+2) td:nth-child(-n+3)"))
        .containsExactly("count where bmi = 33.3", "cancelled", "0", "count", "released", "0.2535");
    browser.saveScreenshot("history");
    browser.findElement("#older").click();
    browser.waitForText("#history", "0.251\t");
    assertThat(browser.listTexts("#history tbody td:nth-child(3)"))
        .containsExactly("0.2511", "0.251");
    assertThat(browser.findElement("#older").isEnabled()).isFalse();
    browser.findElement("#newer").click();
    browser.waitForText("#history", "cancelled");
    // A click hides the alert, but keeps its text.
    browser.waitForText("#error", "The query was cancelled");
  }

  @Test
  void keepsButtonsInPositionWhenAnErrorArrives() throws Exception {
    browser.enterQuery(COUNT_QUERY + "\ncohort: sen");
    browser.waitForText("#validation", "did you mean 'seen'");
    Point location = browser.findElement("#run-dummy").getLocation();
    browser.findElement("#run-dummy").click();
    browser.waitUntilDisplayed("#error");
    browser.waitForText("#validation", "did you mean 'seen'");

    assertThat(browser.findElement("#run-dummy").getLocation()).isEqualTo(location);
    browser.saveScreenshot("error");
    browser.enterQuery(COUNT_QUERY);
    assertThat(browser.findElement("#error").isDisplayed()).isFalse();
  }

  @Test
  void loadsEveryTemplate() throws Exception {
    List<Path> files;
    try (Stream<Path> paths = Files.walk(Path.of("../examples"))) {
      files =
          paths
              .filter(path ->
                  path.toString().endsWith(".yaml") && !path.startsWith("../examples/papers"))
              .toList();
    }
    assertThat(browser.listTexts("#template option")).hasSize(files.size() + 2);
    for (Path file : files) {
      browser.selectTemplate(file.getFileName().toString().replace(".yaml", ""));
      String text = Files.readString(file);
      browser.waitUntil(file + " is loaded", () -> browser.getQueryText().equals(text));
    }
  }

  @Test
  void keepsTheQueryIdAndADistinctNameOfEachHistoryEntry() throws Exception {
    String prefix =
        "variables: {bmi: {aggregate: index, value: bmi}, sex: {aggregate: index, value: sex}}\n"
            + "measure: {type: count}\nepsilon: 0.250\nindex: {select: first";
    String diagnosisQuery =
        prefix
            + ", where: \"record_type = 'inpatient' AND has_code(principal_diagnosis, '%s')\"}\n"
            + "group_by: {sex: sex}";
    List<String> queries =
        List.of(
            prefix + "}\ngroup_by: {decimal: {value: bmi, bins: [10.0, 18.5, 25.0, 80.0]}}",
            prefix + "}\ngroup_by: {exponent: {value: bmi, bins: [0, 1e3]}}",
            prefix + "}\ngroup_by: {obese: bmi >= 30, 2025: sex = 'male'}",
            prefix + "}\ntitle: '$1 \"2.0\" \\'",
            diagnosisQuery.formatted("I50"),
            diagnosisQuery.formatted("I21"));
    for (String query : queries) {
      client.runQuery(query);
    }
    JsonNode entries = client.fetchHistory().get("queries");
    assertThat(entries.valueStream().map(entry -> entry.get("name"))).doesNotHaveDuplicates();

    for (int index = 0; index < queries.size(); index++) {
      String queryId = entries.get(index).get("query_id").asString();
      openHistoryEntry(index, queryId);
      assertThat(estimateQueryId()).isEqualTo(queryId);
    }
  }

  @Test
  void keepsTheEpochOfAFreeRunAndOfAHistoryEntryUnderAPin() throws Exception {
    browser.enterQuery(COUNT_QUERY);
    runQuery();
    JsonNode result = client.runQuery(COUNT_QUERY).parseBody();
    String queryId = result.get("query_id").asString();
    Path batch = cluster.directory.resolve("pin.csv");
    List<String> lines = Files.readAllLines(cluster.directory.resolve("data/hospital-01.csv"));
    Files.write(batch, List.of(lines.getFirst(), "pin-" + lines.get(1)));
    cluster.createSiteClient("hospital-01").ingestFile(batch);
    // A hidden page does not poll the budget, so the button keeps the cost from before the pin.
    browser.driver.executeScript("Object.defineProperty(document, 'hidden', {value: true})");
    cluster
        .runCommand(
            "project pin study-%d --json --days 1 --epoch %d"
                .formatted(projectCount, client.fetchLatestEpoch()))
        .parseOutput();

    assertThat(browser.getText("#run")).isEqualTo("Run for free");
    browser.findElement("#run").click();
    browser.waitUntilDisplayed("#other-epoch");
    assertThat(browser.getText("#other-epoch")).contains("is of epoch " + result.get("epoch"));
    assertThat(fetchSpentEpsilon()).isEqualTo(0.25);

    browser.openView("history");
    browser.waitForText("#history", queryId);
    browser.findElement("#history .link").click();
    browser.waitForDialog().accept();
    browser.waitForText("#run:enabled", "Run for free");
    assertThat(estimateQueryId()).isEqualTo(queryId);
  }

  @Test
  void plotsAGroupNamedWithDigitsUnderItsOwnName() throws Exception {
    browser.enterQuery(COUNT_QUERY + "\ngroup_by: {present: seen, 2025: NOT seen}");
    runQuery();

    JsonNode chart = readChart(ConsoleBrowser.DESKTOP_WIDTH, "digit-group");
    assertThat(chart.at("/y/title").asString()).isEqualTo("present · 2025");
    List<String> labels = chart.at("/y/ticks").findValuesAsString("label");
    int populatedIndex = labels.indexOf("present: true · 2025: false");
    assertThat(chart.at("/datasets/0/data/" + populatedIndex).asLong()).isGreaterThan(100_000);
    assertThat(chart.at("/datasets/2/data")).allMatch(mark -> mark.isNull() || mark.asInt() == 0);
  }

  @Test
  void showsExactLabelsDistinctBoundsAndTheBoundsOfAnIsolatedEstimate() {
    browser.driver.executeAsyncScript(
        """
        const columns = ["dose", "suppressed", "from", "to", "survival", "lower_95", "upper_95"];
        const rows = [
          {dose: 1234.56, from: 0, to: 10},
          {dose: 1234.56, from: 10, to: 20, survival: 0.900012, lower_95: 0.900007, upper_95: 0.900017},
          {dose: 1234.56, from: 20, to: 30}];
        const query = {group_by: {dose: "dose"}, measure: {type: "survival", time: "days"}};
        const result = {columns, rows, query, all_warnings: [], cells: [], sites: []};
        import("/console/result-view.js").then(view => arguments[0](view.showResult(result, [])));
        """);

    assertThat(browser.listTexts(".cells tbody tr:nth-child(2) td"))
        .containsExactly("1234.56", "", "10", "20", "0.900012", "0.900007", "0.900017");
    JsonNode datasets = browser.evaluate(CHART_EXPRESSION).get("datasets");
    assertThat(datasets.at("/1/pointRadius/2").asInt(0)).isPositive();
    assertThat(datasets.at("/2/pointRadius/2").asInt(0)).isPositive();
  }

  @ParameterizedTest
  @CsvSource({"0, Busy", "1, 'Busy. The query may be debited; if so, repeating it is free'"})
  void reportsAPossibleDebitIfAnOverloadFollowsALostRequest(int lostCount, String expected) {
    Object message =
        browser.driver.executeAsyncScript(
            """
            let [lostCount, done] = arguments;
            const originalFetch = window.fetch;
            const refusal = new Response('{"code": "overloaded", "detail": "Busy"}', {status: 429});
            window.fetch = (path, request) =>
              path !== "/stub" ? originalFetch(path, request)
                : lostCount-- > 0 ? Promise.reject(new Error("lost")) : Promise.resolve(refusal);
            import("/console/api.js")
              .then(api => api.sendRequest("/stub", {body: "query"}))
              .catch(error => done(error.message));
            """,
            lostCount);

    assertThat(message).isEqualTo(expected);
  }

  @Test
  void offersNoFreeRunOfAQueryThatIsOnlyReserved() {
    Object label =
        browser.driver.executeAsyncScript(
            """
            const estimate = {free: true, debited: false, epsilon: 2};
            import("/console/budget.js").then(budget => arguments[0](budget.formatCost(estimate)));
            """);

    assertThat(label).isEqualTo("for epsilon 2");
  }

  @Test
  void enablesRunOnceItsEpochIsPublishedAndOffersNoNewerOneUnderAPin() throws Exception {
    long epoch = client.fetchLatestEpoch();
    browser.enterQuery(COUNT_QUERY + "\nepoch: " + (epoch + 1));
    browser.waitForText("#validation", "not published");
    Path batch = Files.writeString(cluster.directory.resolve("next.csv"), "record_id\nnext\n");
    cluster.createSiteClient("hospital-01").ingestFile(batch);
    browser.waitForText("#run:enabled", "Run for epsilon");

    cluster
        .runCommand(
            "project pin study-%d --json --days 1 --epoch %d".formatted(projectCount, epoch))
        .parseOutput();
    browser.waitForText("#budget", "pinned to epoch " + epoch);
    browser.enterQuery(COUNT_QUERY);
    runQuery();
    assertThat(browser.findElement("#refresh").isDisplayed()).isFalse();
  }

  @Test
  void keepsItsOwnDraftBesideThatOfAnotherTab() throws Exception {
    browser.enterQuery(COUNT_QUERY);
    browser.driver.executeScript(
        "localStorage.setItem(arguments[0], JSON.stringify({text: 'other tab', isEdited: true}))",
        "draft:study-" + projectCount);
    browser.selectTemplate("incidence");
    browser.waitForDialog().accept();
    browser.waitUntil("the template is loaded", () -> !browser.getQueryText().equals(COUNT_QUERY));

    browser.driver.navigate().refresh();

    browser.waitForText("#run", "Run for");
    assertThat(browser.getQueryText()).isEqualTo(COUNT_QUERY);
  }

  @Test
  void followsAWaitingQueryAcrossAReload() throws Exception {
    var replicas = Stream.of("hospital-01-1", "hospital-01-2").map(cluster.local::getNode).toList();
    browser.enterQuery(COUNT_QUERY + "\nindex: {select: last, where: bmi > 31.7}");
    browser.waitForText("#run", "Run for epsilon 0.25");
    try {
      for (var replica : replicas) {
        replica.pause();
      }
      browser.findElement("#run").click();
      browser.waitForText("#validation", "Waiting for hospital-01");
      browser.driver.navigate().refresh();
      browser.waitForText("#validation", "Waiting for hospital-01");
    } finally {
      for (var replica : replicas) {
        replica.resume();
      }
    }
    browser.waitUntilDisplayed("#result");
    assertThat(fetchSpentEpsilon()).isEqualTo(0.25);
  }

  @Test
  void plotsAModelThatTheDummyDataIsTooSmallFor() throws Exception {
    browser.enterQuery(
        Files.readString(Path.of("../examples/studies/readmission-model.yaml")).strip());
    browser.findElement("#run-dummy").click();
    TestCluster.waitUntil(
        "the result is shown",
        Duration.ofSeconds(150),
        () -> browser.findElement("#dummy-notice").isDisplayed());

    assertThat(browser.getText("#warnings")).contains("too few persons for an estimate");
    assertThat(browser.evaluate(CHART_EXPRESSION).at("/datasets/0/data"))
        .anyMatch(JsonNode::isNumber);
  }

  @Test
  void plotsACovariateNamedIntercept() {
    drawPlot(
        "[{term: 'intercept', odds_ratio: 0.1}, {term: 'intercept', odds_ratio: 2}]",
        "logistic_regression");

    assertThat(browser.evaluate(CHART_EXPRESSION).at("/datasets/0/data")).hasToString("[2]");
  }

  @Test
  void distinguishesLongSurvivalLabelsAndMarksMissingEstimatesAboveTheAxes() throws Exception {
    drawPlot(
        "[...'ab'].map(end => ({arm: 'a long name '.repeat(6) + end, from: 0, to: 30}))",
        "survival");

    assertThat(readChart(PHONE_WIDTH, "long-labels").get("legend"))
        .hasSize(3)
        .doesNotHaveDuplicates();
    assertThat(browser.getText("#measures figcaption")).contains("name a; 2: ", "name b.");
    assertThat(
            browser.evaluate(
                """
                (chart => [3, 7].map(index => chart.getDatasetMeta(index).data[0].y)
                  .map(y => y > 0 && y < chart.chartArea.top))(Chart.getChart(document.querySelector("#measures canvas")))\
                """))
        .hasToString("[true,true]");
  }

  private static void drawPlot(String rows, String type) {
    browser.driver.executeAsyncScript(
        """
        const table = {columns: %2$s ? ["arm", "suppressed"] : ["suppressed"], rows: %1$s};
        document.getElementById("result").hidden = false;
        import("/console/plots.js").then(plots => arguments[0](
          plots.drawPlots(document.getElementById("measures"), table, {type: "%3$s", time: "days"}, {}, [])));
        """
            .formatted(rows, type.equals("survival"), type));
  }

  @Test
  void disablesRunAfterARevocation() throws Exception {
    browser.driver.executeScript("sessionStorage.setItem('token', 'ruvale_revoked')");

    browser.waitUntil("Run is disabled", () -> !browser.findElement("#run").isEnabled());
    browser.waitForText("#validation.error", "token");
  }

  @Test
  void marksAnInvalidLineAndRefusesAQueryAboveTheBudget() throws Exception {
    browser.enterQuery(COUNT_QUERY + "\ncohort: sen");
    browser.waitForText("#validation", "did you mean 'seen'");
    browser.waitForText("#editor .error-line", "4");
    assertThat(browser.findElement("#run").isEnabled()).isFalse();
    browser.saveScreenshot("invalid-query");
    browser.enterQuery(COUNT_QUERY + "\ngroup_by:\n\tseen: seen");
    browser.waitForText("#editor .error-line", "5");

    browser.enterQuery(COUNT_QUERY.replace("0.25", "6"));
    runQuery();
    browser.enterQuery(COUNT_QUERY.replace("0.25", "5"));
    browser.waitForText("#validation", "costs epsilon 5, but the project has 4 left");
    assertThat(browser.findElement("#run").isEnabled()).isFalse();
    browser.enterQuery(COUNT_QUERY.replace("0.25", "6"));
    runQuery();
    assertThat(fetchSpentEpsilon()).isEqualTo(6);
  }

  @Test
  void showsTheSitesAndTheReferenceOnAPhone() throws Exception {
    browser.setWidth(PHONE_WIDTH);
    browser.openView("sites");
    browser.waitForText("#site-status", "hospital-02");
    checkPageWidth();
    browser.saveScreenshot("sites");

    browser.openView("reference");
    browser.waitForText("#reference-text table", "group_by");
    checkPageWidth();
    browser.saveScreenshot("reference");
  }

  /** Runs the editor's query, and waits for its result and for the dry run that follows. */
  private static void runQuery() throws Exception {
    browser.waitUntil("the query is valid", () -> browser.findElement("#run").isEnabled());
    browser.findElement("#run").click();
    browser.waitForText("#run:enabled", "Run for free");
    assertThat(browser.findElement("#result").isDisplayed()).isTrue();
    assertThat(browser.findElement("#error").isDisplayed()).isFalse();
  }

  private static void openHistoryEntry(int index, String queryId) throws Exception {
    browser.driver.executeScript("document.getElementById('history').replaceChildren()");
    browser.openView("history");
    browser.waitForText("#history", queryId);
    browser.findElement("#history tr:nth-child(%d) .link".formatted(index + 1)).click();
    browser.waitForText("#details", queryId);
  }

  /** Returns the id under which the editor's text would run. */
  private String estimateQueryId() throws Exception {
    var dryRun = new QueryOptions(null, true, Duration.ofSeconds(60));
    JsonNode estimate = client.runQuery(browser.getQueryText(), dryRun, _ -> {}).parseBody();
    return estimate.get("query_id").asString();
  }

  private static JsonNode readChart(int width, String screenshotName) throws Exception {
    browser.setWidth(width);
    browser.driver.executeAsyncScript(
        "const wait = count => count ? requestAnimationFrame(() => wait(count - 1)) : arguments[0](); wait(6)");
    checkPageWidth();
    browser.saveScreenshot(screenshotName + "-" + width);
    return browser.evaluate(CHART_EXPRESSION);
  }

  private static void checkPageWidth() throws Exception {
    browser.waitUntil(
        "the page needs no horizontal scrolling",
        () -> browser.evaluate("document.documentElement.scrollWidth <= innerWidth").asBoolean());
  }

  /** Checks that there are several ticks, and that each label is the value at its position. */
  private static void checkTicks(JsonNode ticks) {
    assertThat(ticks.findValuesAsString("label")).hasSizeGreaterThan(1).doesNotHaveDuplicates();
    for (JsonNode tick : ticks) {
      double value = tick.path("value").asDouble();
      assertThat(Double.parseDouble(tick.path("label").asString().replace(",", "")))
          .isCloseTo(value, within(1e-9 * Math.abs(value)));
    }
  }

  private double fetchSpentEpsilon() throws Exception {
    return client.fetchProject().path("epsilon_spent").asDouble();
  }
}
