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
  private static final String STAGE_DICTIONARY =
      "{columns: [{name: stage, kind: category, levels: [I, II]}], code_lists: {heart: [I50]}}";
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

  @Test
  void ownColumnReplacesAnOptionalBuiltInOne() throws IOException {
    assertThat(readDictionary("columns: [{name: value, kind: date}]").columns())
        .filteredOn(column -> column.name().equals("value"))
        .containsExactly(DataDictionary.Column.ofKind("value", DataDictionary.Kind.DATE));
  }

  @Test
  void addedLevelsKeepTheIndexesOfStoredOnesAndEarlierDefinitionsStaySelectable()
      throws IOException {
    DataDictionary current = readDictionary(STAGE_DICTIONARY);
    DictionaryFile additions =
        readFile(
            """
            columns:
              - {name: stage, kind: category, levels: [II, III]}
              - {name: record_type, kind: category, levels: [telehealth]}
              - {name: egfr, kind: number, min: 0.0, max: 200.0}
            """);
    DataDictionary extended = additions.extendDictionary(current);

    assertThat(extended.findColumn("stage").orElseThrow().levels())
        .containsExactly("I", "II", "III");
    assertThat(extended.findColumn("record_type").orElseThrow().levels())
        .hasSize(11)
        .endsWith("observation_period", "telehealth");
    assertThat(extended.isExtensionOf(current)).isTrue();
    assertThat(current.isExtensionOf(extended)).isFalse();
    assertThat(extended.selectDefinitions(current.listColumnDigests())).isEqualTo(current);
    assertThat(current.selectDefinitions(extended.listColumnDigests()).findColumn("stage"))
        .isEmpty();
    assertThat(additions.extendDictionary(extended)).isEqualTo(extended);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          columns: [{name: stage, kind: category, levels: [I, Ib, II]}] | can only be appended
          columns: [{name: stage, kind: category, levels: [ii]}] | only in letter case
          columns: [{name: stage, kind: date}] | stored values fix its definition
          columns: [{name: bmi, kind: number, min: 10.0, max: 99.0}] | stored values fix its definition
          columns: [{name: sex, kind: category, levels: [x]}] | other than sex
          columns: [{name: a b, kind: date}] | no query could name
          columns: [{name: a, kind: date}, {name: a, kind: codes}] | twice
          columns: [{name: a, kind: number, min: 0.0000000001, max: 9999999999}] | 18 digits
          code_lists: {heart: [I51]} | another code list
          """)
  void refusesAnAdditionThatChangesADefinition(String yaml, String expectedMessage)
      throws IOException {
    DataDictionary current = readDictionary(STAGE_DICTIONARY);
    assertThatThrownBy(() -> readFile(yaml).extendDictionary(current))
        .hasMessageContaining(expectedMessage);
  }

  private DataDictionary readDictionary(String yaml) throws IOException {
    return readFile(yaml).createDictionary();
  }

  private DictionaryFile readFile(String yaml) throws IOException {
    return DictionaryFile.readFile(Files.writeString(directory.resolve("own.yaml"), yaml));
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
