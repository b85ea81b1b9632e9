package org.ruvale.integration;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.File;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Checks the input and output of {@code ruvale query} on dummy data, which needs no cluster. */
class QueryOutputTest {
  static final String LABEL_QUERY =
      """
      variables: {n: {aggregate: count}}
      group_by: {visits: "CASE WHEN n >= 3 THEN '≥' ELSE '≤' END"}
      measure: {type: count}
      epsilon: 1
      """;

  @TempDir Path directory;

  @Test
  void printsUtf8AndMarksDummyDataInThePosixLocale() throws Exception {
    ProcessBuilder builder = createCommand(LABEL_QUERY.getBytes(UTF_8));
    builder.environment().put("LC_ALL", "POSIX");

    assertThat(CommandResult.runProgram(builder))
        .contains("visits,suppressed,count,dummy_data,warning")
        .containsPattern("≥,false,\\d+,true,")
        .containsPattern("≤,false,\\d+,true,");
  }

  @Test
  void failsWhenTheOutputCannotBeWritten() throws Exception {
    checkFailure(
        createCommand(LABEL_QUERY.getBytes(UTF_8)).redirectOutput(new File("/dev/full")),
        "cannot write to standard output");
  }

  @Test
  void refusesAQueryFileInAnotherCharset() throws Exception {
    checkFailure(
        createCommand(LABEL_QUERY.replace('≥', 'ä').replace('≤', 'ö').getBytes(ISO_8859_1)),
        "save it as UTF-8");
  }

  private ProcessBuilder createCommand(byte[] query) throws Exception {
    Path file = Files.write(directory.resolve("query.yaml"), query);
    return CommandResult.createProcessBuilder(
        "query", "--dummy-data", "--people", 3000, "--csv", file);
  }

  private static void checkFailure(ProcessBuilder builder, String expectedError) throws Exception {
    Process process = builder.start();
    assertThat(new String(process.getErrorStream().readAllBytes(), UTF_8)).contains(expectedError);
    assertThat(process.waitFor()).isOne();
  }
}
