package org.ruvale.site.input;

import static java.nio.charset.StandardCharsets.UTF_16;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.charset.Charset;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class PatientListTest {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "007\n42",
        "007\r\n42\r\n\r\n",
        "007\r42\r007\r",
        "\"007\"\n 42.0 \n",
        "'007'\n'42\n",
        "=\"007\"\n=\"42\"\n",
        "007,,\n,,\n42,\n",
        "007;;\n;;\n42;\n",
        "Patient ID\n007\nPatient ID\n42",
        "Opt-outs of March\n\nname;patient_id\n\"Li; A\";007\nBo;42",
        "patient_id\tnote\n007\t\n42\tby post"
      })
  void readsAListAsUsersSaveIt(String text) throws IOException {
    assertThat(readIds(text, UTF_8)).containsExactly("007", "42");
    assertThat(readIds("\ufeff" + text, UTF_8)).containsExactly("007", "42");
    assertThat(readIds(text, UTF_16)).containsExactly("007", "42");
  }

  static Stream<Arguments> listInvalidFiles() {
    return Stream.of(
        Arguments.of("", 1, "no patient_id"),
        Arguments.of("patient_id\n", 1, "no patient_id"),
        Arguments.of("41\n7731,7732", 2, "one patient_id a line"),
        Arguments.of("41\n7731;7732", 2, "one patient_id a line"),
        Arguments.of("name,patient_id\n7731", 2, "as many cells"),
        Arguments.of("name,patient_id\nLi,", 2, "empty or null"),
        Arguments.of("41\n1.7731E+11", 2, "scientific notation"),
        Arguments.of("7731\npatient_id\n42", 1, "above the header"),
        Arguments.of("41\n\"7731", 2, "quotes"),
        Arguments.of("PK\u0003\u0004\u00007731", 1, "not text"));
  }

  @ParameterizedTest
  @MethodSource("listInvalidFiles")
  void errorNamesTheLineAndCauseButNoId(String text, int expectedLine, String expectedCause) {
    assertThatExceptionOfType(InvalidBatchException.class)
        .isThrownBy(() -> readIds(text, UTF_8))
        .satisfies(e -> {
          assertThat(e.getErrors().getFirst().line()).isEqualTo(expectedLine);
          assertThat(e.getErrors().getFirst().cause())
              .contains(expectedCause)
              .doesNotContain("7731");
        });
  }

  private static Set<String> readIds(String text, Charset charset) throws IOException {
    return PatientList.readList(
            new ByteArrayInputStream(text.getBytes(charset)), InputFormat.DEFAULT)
        .linesById()
        .keySet();
  }
}
