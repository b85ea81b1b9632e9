package org.ruvale.config;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ConfigFilesTest {
  @Test
  void reportsAMissingFile(@TempDir Path directory) {
    Path file = directory.resolve("network.yaml");
    assertThatThrownBy(() -> NetworkConfig.read(file))
        .isInstanceOf(ConfigException.class)
        .hasMessage(file + " does not exist");
  }
}
