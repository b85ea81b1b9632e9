package org.ruvale.integration;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import org.openqa.selenium.Alert;
import org.openqa.selenium.By;
import org.openqa.selenium.Keys;
import org.openqa.selenium.NoAlertPresentException;
import org.openqa.selenium.OutputType;
import org.openqa.selenium.WebElement;
import org.openqa.selenium.chrome.ChromeDriver;
import org.openqa.selenium.chrome.ChromeDriverService;
import org.openqa.selenium.chrome.ChromeOptions;
import org.openqa.selenium.interactions.Actions;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Headless Chromium on the console's page; screenshots go to {@code target/screenshots}. */
final class ConsoleBrowser {
  static final int DESKTOP_WIDTH = 1400;

  final ChromeDriver driver;

  ConsoleBrowser(X509Certificate gatewayCertificate, Path downloadDirectory) throws Exception {
    byte[] keyDigest =
        MessageDigest.getInstance("SHA-256").digest(gatewayCertificate.getPublicKey().getEncoded());
    ChromeOptions options =
        new ChromeOptions()
            .setBinary(findProgram("chromium"))
            .addArguments(
                "--headless",
                "--disable-gpu",
                "--disable-dev-shm-usage",
                "--disable-quic",
                "--no-first-run",
                "--disable-background-networking",
                "--disable-component-update",
                "--disable-sync",
                "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1",
                "--ignore-certificate-errors-spki-list="
                    + Base64.getEncoder().encodeToString(keyDigest))
            .setExperimentalOption(
                "prefs", Map.of("download.default_directory", downloadDirectory.toString()));
    if (System.getProperty("user.name").equals("root")) {
      options.addArguments("--no-sandbox");
    }
    driver =
        new ChromeDriver(
            new ChromeDriverService.Builder()
                .usingDriverExecutable(findProgram("chromedriver"))
                .build(),
            options);
    setWidth(DESKTOP_WIDTH);
  }

  void setWidth(int pixelCount) {
    driver.executeCdpCommand(
        "Emulation.setDeviceMetricsOverride",
        Map.of("width", pixelCount, "height", 1700, "deviceScaleFactor", 1, "mobile", false));
  }

  WebElement findElement(String selector) {
    return driver.findElement(By.cssSelector(selector));
  }

  /** Reads all matches in one script, since the page may replace them at any time. */
  List<String> listTexts(String selector) {
    return evaluate(
            "[...document.querySelectorAll(arguments[0])].map(element => element.innerText)",
            selector)
        .valueStream()
        .map(JsonNode::asString)
        .toList();
  }

  String getText(String selector) {
    return String.join("\n", listTexts(selector));
  }

  JsonNode evaluate(String expression, Object... arguments) {
    return JsonMapper.shared().valueToTree(driver.executeScript("return " + expression, arguments));
  }

  String getQueryText() {
    return evaluate("ace.edit('editor').getValue()").asString();
  }

  /** Replaces the editor's text as a paste does. */
  void enterQuery(String query) throws Exception {
    openView("query");
    findElement("#editor").click();
    new Actions(driver)
        .keyDown(Keys.CONTROL)
        .sendKeys("a")
        .keyUp(Keys.CONTROL)
        .sendKeys(Keys.DELETE)
        .perform();
    driver.executeCdpCommand("Input.insertText", Map.of("text", query));
    waitUntil("the editor has the query", () -> getQueryText().equals(query));
  }

  void appendToQuery(String text) {
    findElement("#editor").click();
    new Actions(driver)
        .keyDown(Keys.CONTROL)
        .sendKeys(Keys.END)
        .keyUp(Keys.CONTROL)
        .sendKeys(text)
        .perform();
  }

  void selectTemplate(String name) {
    findElement("#template option[value$='/" + name + ".yaml']").click();
  }

  void openView(String name) throws Exception {
    findElement("nav a[href='#" + name + "']").click();
    waitUntilDisplayed("#" + name + "-view");
  }

  Alert waitForDialog() throws Exception {
    waitUntil(
        "a dialog is open",
        () -> {
          try {
            return driver.switchTo().alert() != null;
          } catch (NoAlertPresentException e) {
            return false;
          }
        });
    return driver.switchTo().alert();
  }

  void waitForText(String selector, String text) throws Exception {
    waitUntil(selector + " contains " + text, () -> getText(selector).contains(text));
  }

  void waitUntilDisplayed(String selector) throws Exception {
    waitUntil(selector + " is displayed", () -> findElement(selector).isDisplayed());
  }

  void saveScreenshot(String name) throws IOException {
    driver.executeScript("scrollTo(0, 0)");
    Files.write(
        Files.createDirectories(Path.of("target/screenshots")).resolve(name + ".png"),
        driver.getScreenshotAs(OutputType.BYTES));
  }

  /** Waits for {@code condition}. A timeout reports the page's alerts and its visible text. */
  void waitUntil(String description, Callable<Boolean> condition) throws Exception {
    try {
      TestCluster.waitUntil(description, Duration.ofSeconds(90), condition);
    } catch (AssertionError e) {
      throw new AssertionError(
          "%s; alerts: %s; page text: %s"
              .formatted(e.getMessage(), listTexts("[role=alert]:not([hidden])"), getText("body")),
          e);
    }
  }

  private static File findProgram(String name) {
    return Stream.of(System.getenv("PATH").split(File.pathSeparator))
        .map(directory -> new File(directory, name))
        .filter(File::canExecute)
        .findFirst()
        .orElseThrow(() -> new AssertionError(name + " is not on PATH"));
  }
}
