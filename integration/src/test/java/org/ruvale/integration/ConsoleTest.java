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
import org.ruvale.protocol.security.PemFiles;
import tools.jackson.databind.JsonNode;

/** Drives the web console in a browser. Each test signs in to a new project. */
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
          visits: {type: mean, value: visits, min: 0, max: 3}
          returned: {type: rate, event: visits > 1}
          typical: {type: rate, event: visits BETWEEN 2 AND 5000}
        epsilon: 1\
        """);
    browser.findElement("#run-dummy").click();
    TestCluster.waitUntil(
        "the result is shown",
        Duration.ofSeconds(75),
        () -> browser.findElement("#dummy-notice").isDisplayed());

    assertThat(browser.getText("#provenance")).startsWith("Dummy data");
    assertThat(browser.getText("#warnings")).contains("raise max", "a count of 'returned'");

    assertThat(browser.getText("#measures")).containsPattern("clamped.mean");
    readChart(ConsoleBrowser.DESKTOP_WIDTH, "dummy-data");
    browser.findElement("#export").click();
    Path file = downloadDirectory.resolve("ruvale-dummy-data.csv");
    TestCluster.waitUntil(
        "the CSV file is downloaded", Duration.ofSeconds(75), () -> file.toFile().length() > 0);
    assertThat(Files.readAllLines(file)).hasSize(4);
    Files.delete(file);
    assertThat(client.fetchHistory().get("queries")).isEmpty();

    runQuery();
    assertThat(browser.findElement("#dummy-notice").isDisplayed()).isFalse();
    assertThat(browser.getText("#warnings")).contains("raise max", "a count of 'returned'");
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
    assertThat(file).content().contains("'" + label);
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
      // This alert moves the buttons, so a click during its arrival would miss.
      browser.waitForText("#error", "The query was cancelled");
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
  }

  @Test
  void marksAnInvalidLineAndRefusesAQueryAboveTheBudget() throws Exception {
    browser.enterQuery(COUNT_QUERY + "\ncohort: sen");
    browser.waitForText("#validation", "did you mean 'seen'");
    browser.waitForText("#editor .error-line", "4");
    assertThat(browser.findElement("#run").isEnabled()).isFalse();
    browser.saveScreenshot("invalid-query");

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
