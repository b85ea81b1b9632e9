package org.ruvale.query.schema;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.ruvale.query.schema.CodePatterns.Argument;

class CodeSystemTest {
  @ParameterizedTest
  @CsvSource({
    "ICD10, C76-C80, C76.0 C78.7 C80.1, C7A.090 C7B.8 C75.9 C81.0",
    "ICD10, C73-C75, C75.9, C7A.0 C76.0",
    "ICD10, C00-C96, C7A.0 C4A.9 C96.Z, D3A.0",
    "ICD10, C7A-C7B, C7A.0 C7B.8, C76.0 C75.9",
    "ICD10, C43-C44, C43.9 C4A.9 C44.0, C45.0",
    "ICD10, C45-C58, C49.A0 C50.9, C4A.9",
    "ICD10, D10-D36, D36.9, D3A.0",
    "ICD10, D37-D48, D37.0 D46.A, D3A.00",
    "ICD10, J40-J47, J4A.0 J45.9, J60",
    "ICD10, J40-J4A, J4A.0 J45.9 J47.9, J60",
    "ICD10, J45-J60, J45.9, J4A.0",
    "ICD10, M05-M14, M1A.00X0 M10.0, M15.0",
    "ICD10, M15-M25, M19.9, M1A.00X0",
    "ICD10, M1-M2, M1A.00X0, M09.0",
    "ICD10, Z30-Z39, Z3A.01 Z37.0, Z40.0",
    "ICD10, I10-I1A, I16.0 I1A.0, I20.0",
    "ICD10, Q00-QA0, Q99.9 QA0.8, R00.0",
    "ICD10, V00-Z99, Z99.89 Z3A.01, U07.1",
    "ICD10, C92.0-C92.9, C92.A0 C92.Z1 C92.91, C93.00",
    "ICD10, G43.8-G44.0, G43.909 G43.E01, G43.A0",
    "ICD10, S06.0X0-S06.0X9, S06.0XAA, S06.1X0A",
    "ICD10, M21.6X, M21.6X1, M21.611",
    "ICD10, M21.6x, M21.6X1 M21.611, M21.70",
    "ANY, C76-C80, C78 C7A, C81",
    "READ, 66h.., 66h.. 66h1., 66H.. 66H1. 66...",
    "ATC, a10b, A10BA02 a10bb01, A10AB01",
    "OPS, 582000, 5-820.00, 5-820.01"
  })
  void patternMatchesAsTheSystemDefines(
      CodeSystem system, String pattern, String expectedCodes, String otherCodes) {
    Argument argument = CodePatterns.parsePattern(pattern, system);

    assertMatches(argument, system, expectedCodes, otherCodes);
    assertThat(CodePatterns.parsePattern(argument.text(), system)).isEqualTo(argument);
  }

  @ParameterizedTest
  @CsvSource({
    "ANY_DRUG, 1191, 1191, 1191222 119",
    "ANY, 66h.., 66h.., 66H.. 66h 66h1.",
    "ANY, 4548-4, 4548-4, 45484 4548",
    "LOINC, 4548-4, 4548-4 45484, 4548-41",
    "CTV3, XaIP9, XaIP9, XAIP9",
    "ICD10, i50.9, I50.9 I509, I50 I50.90",
    "ICD10, I10.G, I10.G, I10",
    "SNOMED, 44054006, 44054006, 440540061"
  })
  void exactCodeMatchesOnlyItself(
      CodeSystem system, String code, String expectedCodes, String otherCodes) {
    Argument argument = CodePatterns.parseExactCode(code, system);

    assertMatches(argument, system, expectedCodes, otherCodes);
    assertThat(CodePatterns.parseExactCode(argument.text(), system)).isEqualTo(argument);
  }

  @ParameterizedTest
  @ValueSource(strings = {"I50*", "I50.x", "I50.-", "C76-C80"})
  void exactCodeIsNoPrefixOrRange(String pattern) {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> CodePatterns.parseExactCode(pattern, CodeSystem.ICD10))
        .withMessageContaining("write has_code");
  }

  @ParameterizedTest
  @EnumSource(names = {"RXNORM", "SNOMED", "OMOP", "LOINC", "CTV3"})
  void systemOfIdentifiersHasNoPrefixes(CodeSystem system) {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> CodePatterns.parsePattern("300441*", system))
        .withMessageContaining("write has_exact_code");
  }

  @Test
  void callNeedsOnePatternInTheFormatOfItsSystem() {
    Argument icd9 = CodePatterns.parsePattern("428.x", CodeSystem.ICD10);
    Argument icd10 = CodePatterns.parsePattern("I50.x", CodeSystem.ICD10);

    CodePatterns.checkCanMatch(List.of(icd9, icd10), CodeSystem.ICD10);
    assertThatIllegalArgumentException()
        .isThrownBy(() -> CodePatterns.checkCanMatch(List.of(icd9), CodeSystem.ICD10))
        .withMessageContaining("icd10 codes such as I50.9");
  }

  @ParameterizedTest
  @CsvSource({"RXNORM, A10BA02", "ATC, 1191", "SNOMED, I50.9", "ICD10CM, I50.90000"})
  void codeOfAnotherSystemIsInvalid(CodeSystem system, String code) {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> system.parseCode(code))
        .withMessageContaining(system.getLabel());
  }

  @ParameterizedTest
  @CsvSource({
    "ICD10, I50.9G, true",
    "ICD10, C81.9A, false",
    "ICD10GM, C81.9A, true",
    "ICD10CM, I50.9A, false"
  })
  void declaredSystemDecidesWhetherALetterIsAMarker(
      CodeSystem system, String code, boolean expected) {
    assertThat(DiagnosisMarker.findMarker(code, system).isPresent()).isEqualTo(expected);
  }

  private static void assertMatches(
      Argument argument, CodeSystem system, String expectedCodes, String otherCodes) {
    assertThat(Stream.of((expectedCodes + " " + otherCodes).split(" ", -1)))
        .filteredOn(
            code -> argument.patterns().stream().anyMatch(x -> x.matches(system.parseCode(code))))
        .containsExactly(expectedCodes.split(" ", -1));
  }
}
