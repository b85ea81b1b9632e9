package org.ruvale.query;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A document within the length limit must not need memory out of proportion to its length. */
class DocumentSizeTest {
  private static final long MAX_ALLOCATED_BYTES = 200 << 20;
  private static final String MEASURE = "\"measure\": {\"type\": \"count\"}, \"epsilon\": 1";

  @ParameterizedTest
  @ValueSource(strings = {"long keys", "long subject", "many subjects"})
  void refusesAnExpandingDocumentWithLittleMemory(String kind) {
    String document =
        switch (kind) {
          case "long keys" -> "{\"%s\": [%s0]}".formatted("k".repeat(40_000), "0,".repeat(20_000));
          case "long subject" ->
              "{\"cohort\": \"%s\", %s}".formatted(formatCase("x".repeat(200_000), 2000), MEASURE);
          default ->
              IntStream.range(0, 100)
                  .mapToObj(index ->
                      "\"v%d\": {\"aggregate\": \"exists\", \"where\": \"%s\"}"
                          .formatted(index, formatCase("x".repeat(1500), 30)))
                  .collect(joining(",", "{\"variables\": {", "}, " + MEASURE + "}"));
        };
    var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long startBytes = threads.getCurrentThreadAllocatedBytes();

    assertThatThrownBy(() -> TestCompiler.COMPILER.compile(document))
        .isInstanceOf(InvalidQueryException.class);

    assertThat(threads.getCurrentThreadAllocatedBytes() - startBytes)
        .isLessThan(MAX_ALLOCATED_BYTES);
  }

  @Test
  void refusesAQueryWhoseCanonicalTextWorkersWouldRefuse() {
    String branches =
        IntStream.range(0, 1800).mapToObj(" WHEN %d THEN TRUE"::formatted).collect(joining());
    String document =
        "{\"index\": {\"select\": \"first\", \"where\": \"CASE cost%s END\"}, %s}"
            .formatted(branches, MEASURE);

    assertThatThrownBy(() -> TestCompiler.COMPILER.compile(document))
        .hasMessageContaining("too many tokens");
  }

  private static String formatCase(String subject, int branchCount) {
    return Stream.generate(() -> " WHEN 'a' THEN TRUE")
        .limit(branchCount)
        .collect(joining("", "CASE '" + subject + "'", " END"));
  }
}
