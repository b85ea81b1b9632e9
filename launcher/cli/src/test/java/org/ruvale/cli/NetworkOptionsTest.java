package org.ruvale.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.ruvale.cluster.ClusterOptions;
import org.ruvale.query.schema.CodeSystem;
import org.ruvale.query.schema.DataDictionary;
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

  @Test
  void builtInCodesColumnTakesASystem() throws IOException {
    DataDictionary dictionary =
        readDictionary("columns: [{name: diagnoses, kind: codes, system: icd10cm}]");

    assertThat(dictionary.columns()).hasSameSizeAs(DataDictionary.DEFAULT.columns());
    assertThat(dictionary.getCodeSystem("principal_diagnosis")).isEqualTo(CodeSystem.ICD10CM);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          columns: {stage: {kind: category}} | columns: expected a list
          columns: [{name: a, type: date}] | columns[0].type: unknown field
          columns: [{name: a, kind: codes, system: icd11}] | columns[0].system: expected one of [any,
          columns: [{name: a, kind: date, system: atc}] | has a system but no codes
          columns: [{name: a, kind: category}] | needs distinct levels
          columns: [{name: a, kind: number, min: 1}] | needs a min and a max
          columns: [{name: sex, kind: category, levels: [f]}] | built-in column 'sex' cannot be redeclared
          """)
  void explainsAnInvalidDictionary(String yaml, String expectedMessage) {
    assertThatThrownBy(() -> readDictionary(yaml))
        .hasMessageContaining(expectedMessage)
        .hasMessageNotContaining("org.ruvale");
  }

  private DataDictionary readDictionary(String yaml) throws IOException {
    return DictionaryFile.readDictionary(Files.writeString(directory.resolve("own.yaml"), yaml));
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
