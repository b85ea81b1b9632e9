package org.ruvale.query.schema;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import com.google.common.collect.Lists;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.ruvale.query.schema.CodePatterns.Argument;

class CodePatternsTest {
  @ParameterizedTest
  @CsvSource({
    "diagnoses, I50.x, I50",
    "diagnoses, I50.XX, I50",
    "diagnoses, I50.2x, I502",
    "diagnoses, 250.xx, 250",
    "diagnoses, I50*, I50",
    "diagnoses, I50.%, I50",
    "diagnoses, I50.-, I50",
    "principal_diagnosis, I10X, I10",
    "diagnoses, I60.x-I69.x, I60-I69",
    "diagnoses, I60.- - I69.-, I60-I69",
    "diagnoses, I60.x\u2013I69.x, I60-I69",
    "diagnoses, 425.4-425.9, 4254-4259",
    "diagnoses, 428.0-429, 4280-429",
    "diagnoses, X60-X84, X60-X84",
    "diagnoses, T36.0X1A, T360X1A",
    "diagnoses, I20.1-I25, I201-I25",
    "diagnoses, A-B, A-B",
    "diagnoses, O00-O9A, O00-O9A",
    "diagnoses, Q00-QA0, Q00-QA0",
    "diagnoses, M21.6X, M216X",
    "diagnoses, S02.11BG, S0211BG",
    "medications, 1191*, 1191*",
    "medications, 0212, 0212",
    "procedures, 93306, 93306",
    "diagnoses, C00-D48.9, C00-D489",
    "diagnoses, I50.9-J12, I509-J12",
    "cause_of_death, J11.9-J18, J119-J18",
    "diagnoses, S72.001A-S72.92XS, S72001A-S7292XS",
    "procedures, 0SR9019-0SRB0KZ, 0SR9019-0SRB0KZ",
    "procedures, 8-980-8-98f, 8980-898F",
    "procedures, J0120-Q9999, J0120-Q9999",
    "procedures, 0001U-0100U, 0001U-0100U",
    "medications, A10-B01AA, A10-B01AA",
    "diagnoses, I10.Z, I10Z",
    "diagnoses, M80.0A, M800A",
    "diagnoses, S06.30A, S0630A",
    "diagnoses, I50.0-I50.9Z, I500-I509Z",
    "diagnoses, M06.9A, M069A",
    "diagnoses, M79.6H, M796H",
    "medications, A10A, A10A",
    "medications, A10BA-A11ZZ, A10BA-A11ZZ",
    "procedures, 5-82-5-83, 582-583",
    "medications, L01X, L01X",
    "medications, l01xx, L01XX",
    "medications, A10*, A10",
    "procedures, 5-820.00, 582000*",
    "procedures, 8-98f, 898F",
    "procedures, 5-820-5-829, 5820-5829",
    "procedures, 5-820X, 5820X",
    "procedures, 27130-27138, 27130-27138",
    "procedures, 47.10-47.19, 4710-4719"
  })
  void publishedNotationHasItsMeaning(String column, String pattern, String expected) {
    assertThat(parsePattern(pattern, column))
        .returns(expected, Argument::text)
        .isEqualTo(parsePattern(expected, column));
  }

  @ParameterizedTest
  @CsvSource({
    "diagnoses, 410.x1, wildcard",
    "diagnoses, E11.x9, wildcard",
    "medications, 1191, has_exact_code",
    "procedures, 80146002, has_exact_code",
    "procedures, 66h.., letter case",
    "procedures, 66H1., letter case",
    "procedures, XaIP9, letter case",
    "diagnoses, C00-D3A, tabular order",
    "diagnoses, C43-C4A, tabular order",
    "diagnoses, C91.0-C91.Z, tabular order",
    "diagnoses, I5*0, letters and digits",
    "diagnoses, I60-69, write both ends in full",
    "medications, C09A-D, write both ends in full",
    "medications, C03A-C, write both ends in full",
    "medications, B01AA-B, write both ends in full",
    "medications, B01AA-F, write both ends in full",
    "procedures, 5-820-829, write both ends in full",
    "medications, A10BA-A11, write both ends in full",
    "procedures, 5-820-5-83, write both ends in full",
    "procedures, 5-82-829, write both ends in full",
    "procedures, 5-55-56, write both ends in full",
    "procedures, 11.1-19, write both ends in full",
    "procedures, 33510-536, write both ends in full",
    "diagnoses, I50 I51, contains a space",
    "diagnoses, *, letters and digits",
    "procedures, 5-820.x, wildcard",
    "procedures, 5-82x, wildcard",
    "procedures, 27447-RT, one code or a range",
    "procedures, 470-RT, one code or a range",
    "procedures, 27447-RT50, one code or a range",
    "procedures, 27447-LTRT, one code or a range",
    "diagnoses, M17-R, one code or a range",
    "diagnoses, A00-B, one code or a range",
    "medications, A02B-C01, one code or a range",
    "procedures, J1885-JW, one code or a range",
    "procedures, 0001U-QW, one code or a range",
    "procedures, 5-820.00-R, one code or a range",
    "procedures, 81.54-RT, one code or a range",
    "diagnoses, I50.9-R, one code or a range",
    "medications, A10-BA02, one code or a range",
    "diagnoses, M79.6G, write 'M796'",
    "principal_diagnosis, I10G, write 'I10'",
    "diagnoses, I50.0G-I50.9, write 'I500'",
    "procedures, 4548-4, one code or a range",
    "medications, A10x, wildcard",
    "medications, 0002-3227, one code or a range",
    "medications, 0002-3227-30, without its hyphens"
  })
  void ambiguousNotationIsRefused(String column, String pattern, String expectedMessage) {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> parsePattern(pattern, column))
        .withMessageContaining(expectedMessage);
  }

  /** The suffixes are sides, and one or two CPT or HCPCS modifiers. */
  @ParameterizedTest
  @CsvSource({
    "procedures, 470 27447 20610 81.54 J1885 G0260 0001U 5-820.00 0SRC0J9",
    "diagnoses, M17 M17.1 M17.11 715 715.16 S72.001A"
  })
  void noCodeWithModifiersIsARange(String column, String codes) {
    List<String> modifiers = List.of("", "R", "L", "RT", "LT", "TC", "JW", "XS");
    List<String> procedureModifiers = List.of("25", "50", "59", "T5", "F1");
    var acceptedPatterns = new TreeSet<String>();
    for (String code : codes.split(" ", -1)) {
      List<String> suffixes =
          column.equals("procedures") && code.length() > 3
              ? Stream.concat(modifiers.stream(), procedureModifiers.stream()).toList()
              : modifiers;
      for (List<String> pair : Lists.cartesianProduct(suffixes, suffixes)) {
        String suffix = String.join("", pair);
        if (!suffix.isEmpty() && tryParsePattern(code + "-" + suffix, column).isPresent()) {
          acceptedPatterns.add(code + "-" + suffix);
        }
      }
    }
    assertThat(acceptedPatterns).isEmpty();
  }

  @Test
  void networkCodeListOfAnEarlierReleaseStaysReadable() {
    var lists =
        Map.of("drugs", List.of("N06A", "L01G", "0002-3227-30", "66h..", "C09A-D", "27447-RT"));
    assertThat(new DataDictionary(DataDictionary.DEFAULT.columns(), lists).codeLists())
        .isEqualTo(lists);
  }

  /** Workers compile the normalized form, so they would refuse or misread a valid query. */
  @ParameterizedTest
  @ValueSource(strings = {"diagnoses", "procedures", "medications"})
  void normalizedFormOfAnAcceptedPatternHasTheSameMeaning(String column) {
    var random = new SplittableRandom(1);
    String alphabet = "0015559IIiCXx..--* ";
    var changedPatterns = new TreeSet<String>();
    for (int run = 0; run < 100_000; run++) {
      String pattern =
          random
              .ints(random.nextInt(1, 10), 0, alphabet.length())
              .mapToObj(index -> alphabet.substring(index, index + 1))
              .collect(Collectors.joining());
      Optional<Argument> range = tryParsePattern(pattern, column);
      if (!range.flatMap(x -> tryParsePattern(x.text(), column)).equals(range)) {
        changedPatterns.add(pattern);
      }
    }
    assertThat(changedPatterns).isEmpty();
  }

  private static Argument parsePattern(String pattern, String column) {
    return CodePatterns.parsePattern(pattern, DataDictionary.DEFAULT.getCodeSystem(column));
  }

  private static Optional<Argument> tryParsePattern(String pattern, String column) {
    try {
      return Optional.of(parsePattern(pattern, column));
    } catch (IllegalArgumentException refusal) {
      return Optional.empty();
    }
  }
}
