package org.ruvale.integration;

import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Installs the Python and R packages, and runs their own tests against a loaded cluster. */
class ResearcherClientsTest {
  private static final Path CLIENTS = Path.of("../clients").toAbsolutePath().normalize();
  private static TestCluster cluster;

  @TempDir Path directory;

  @BeforeAll
  static void startCluster() throws Exception {
    cluster = TestCluster.start("clients", TestCluster.createOptions());
    cluster.loadPopulation(20_000, 11);
  }

  @AfterAll
  static void stopCluster() throws Exception {
    cluster.close();
  }

  @Test
  void pythonPackagePassesItsTests() throws Exception {
    cluster.createProject("python", BigDecimal.TEN);
    // pip builds inside the source directory, so it gets a copy.
    runProgram("cp", "-R", CLIENTS + "/python", "source");
    runProgram(
        "python3",
        "-m",
        "pip",
        "install",
        "--no-index",
        "--no-deps",
        "--no-build-isolation",
        "--target",
        "library",
        "./source");

    assertThat(
            runProgram(
                "python3", "-B", "-m", "unittest", "discover", "-s", CLIENTS + "/python/tests"))
        .contains("Ran 5 tests")
        .endsWith("OK\n");
  }

  @Test
  void rPackagePassesItsTests() throws Exception {
    cluster.createProject("r", BigDecimal.TEN);
    runProgram(
        "R",
        "CMD",
        "INSTALL",
        "--library=" + Files.createDirectory(directory.resolve("library")),
        CLIENTS + "/r");

    runProgram("Rscript", CLIENTS + "/r/tests/client.R");
  }

  private String runProgram(String... command) throws Exception {
    ProcessBuilder builder = new ProcessBuilder(command).directory(directory.toFile());
    String library = directory.resolve("library").toString();
    builder
        .environment()
        .putAll(
            Map.of(
                "RUVALE_PROFILE",
                cluster.local.getDirectory().toString(),
                "PYTHONPATH",
                library,
                "R_LIBS",
                library,
                "LC_ALL",
                "C.UTF-8"));
    return CommandResult.runProgram(builder);
  }
}
