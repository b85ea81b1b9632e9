package org.ruvale.query;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class YamlTagTest {
  private static final String QUERY =
      """
      variables:
        died: {aggregate: exists, where: record_type = 'death'}
      cohort: %s
      measure: {type: count}
      epsilon: 1
      """;

  @ParameterizedTest
  @ValueSource(strings = {"! died", "! (died OR died)", "!not died", "! 'died'"})
  void refusesANegationThatYamlWouldDrop(String cohort) {
    assertThatThrownBy(() -> TestCompiler.COMPILER.compile(QUERY.formatted(cohort)))
        .hasMessageContainingAll("cohort", "write NOT");
  }

  @Test
  void acceptsAStandardTag() {
    assertThat(TestCompiler.COMPILER.compile(QUERY.formatted("!!str died")).canonicalText())
        .isEqualTo(TestCompiler.COMPILER.compile(QUERY.formatted("died")).canonicalText());
  }
}
