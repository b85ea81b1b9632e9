package org.ruvale.integration;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs the main job outside the checkout, from the last commit. */
@Tag("distribution")
@Tag("long")
class DistributionTest {
  @TempDir Path directory;

  @Test
  void cloneAndReleaseArchiveRunTheDemo() throws Exception {
    runProgram("git", "clone", "--quiet", Path.of("..").toRealPath().toUri().toString(), "clone");
    assertThat(runDemo("clone"))
        .contains("heart failure", "readmitted at same site", "Stopping the cluster");

    runProgram("clone/scripts/release", directory.toString());
    runProgram("rm", "-rf", "clone");
    unpackArchive("ruvale-tools-*.tar.gz", "tools");
    assertThat(runDemo("tools")).contains("heart failure");

    unpackArchive("ruvale-[0-9]*.tar.gz", "server");
    assertThat(directory.resolve("server/packaging/ruvale@.service")).exists();
    assertThat(runProgram("find", "server/lib"))
        .contains("ruvale-site")
        .doesNotContain("verification", "tools");
    assertThat(
            runProgram(
                "sh",
                "-c",
                "cat server/lib/*/*.jar | grep -aoE '[a-z0-9_-]+[.](dll|dylib|jnilib)PK' || true"))
        .isEmpty();
    assertThat(runProgram("server/ruvale", "--help")).contains("ingest").doesNotContain("bench");
    assertThat(runProgram("sh", "-c", "server/ruvale demo || true")).contains("ruvale-tools");
  }

  private void unpackArchive(String pattern, String target) throws Exception {
    runProgram(
        "sh",
        "-c",
        "mkdir %2$s && tar -xzf %1$s -C %2$s --strip-components=1".formatted(pattern, target));
  }

  private String runDemo(String installation) throws Exception {
    return runProgram(installation + "/ruvale", "demo", "--people", "20000", "--sites", "3");
  }

  private String runProgram(String... command) throws Exception {
    return CommandResult.runProgram(new ProcessBuilder(command).directory(directory.toFile()));
  }
}
