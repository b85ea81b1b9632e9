package org.ruvale.cli;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.ruvale.cluster.ClusterOptions;
import picocli.CommandLine;

class NetworkOptionsTest {
  @TempDir Path directory;

  @ParameterizedTest
  @ValueSource(
      strings = {
        "age",
        "site",
        "principal_diagnosis",
        "cost",
        "sex",
        "birth_date",
        "record_id",
        "deleted",
        "q1_1",
        "health_number"
      })
  void refusesAColumnWithTheNameOfAnother(String name) {
    assertThatThrownBy(() -> applyOptions(name)).hasMessageContainingAll(name, "rename");
  }

  @Test
  void acceptsDistinctColumnNames() {
    assertThatCode(() -> applyOptions("tumour_site")).doesNotThrowAnyException();
  }

  private void applyOptions(String columnName) throws IOException {
    Path file =
        Files.writeString(
            directory.resolve("dictionary.yaml"),
            "columns: [{name: q11, kind: date}, {name: %s, kind: date}]".formatted(columnName));
    CommandLine.populateCommand(
            new NetworkOptions(), "--dictionary=" + file, "--extra-identifiers=health_number")
        .applyTo(new ClusterOptions());
  }
}
