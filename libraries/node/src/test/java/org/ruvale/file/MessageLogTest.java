package org.ruvale.file;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.StringValue;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MessageLogTest {
  @TempDir Path directory;
  private Instant now = Instant.parse("2026-03-01T23:59:59Z");

  @Test
  void anIncompleteLastLineLosesNoOtherMessage() throws IOException {
    appendValues("first", "second");
    Path file = directory.resolve("2026-03-01.v1");
    byte[] content = Files.readAllBytes(file);
    int secondLineStart = Files.readString(file).indexOf('\n') + 1;
    for (int length = secondLineStart; length < content.length - 1; length++) {
      Files.write(file, Arrays.copyOf(content, length));
      appendValues("third");
      assertThat(readValues()).as("length %d", length).containsExactly("first", "third");
    }
  }

  @Test
  void aFlippedBitLosesOnlyItsOwnLine() throws IOException {
    appendValues("first", "second");
    Path file = directory.resolve("2026-03-01.v1");
    byte[] content = Files.readAllBytes(file);
    for (int bit = 0; bit < Byte.SIZE; bit++) {
      byte[] damaged = content.clone();
      damaged[2] ^= (byte) (1 << bit);
      Files.write(file, damaged);
      assertThat(readValues()).as("bit %d", bit).containsExactly("second");
    }
  }

  @Test
  void readsAllDaysInOrder() throws IOException {
    try (var log = openLog()) {
      log.appendMessage(StringValue.of("first"));
      now = now.plusSeconds(1);
      log.appendMessage(StringValue.of("second"));
    }
    assertThat(directory.resolve("2026-03-02.v1")).exists();
    assertThat(readValues()).containsExactly("first", "second");
  }

  private MessageLog<StringValue> openLog() {
    return new MessageLog<>(directory, StringValue.parser(), () -> now);
  }

  private void appendValues(String... values) throws IOException {
    try (var log = openLog()) {
      for (String value : values) {
        log.appendMessage(StringValue.of(value));
      }
    }
  }

  private List<String> readValues() throws IOException {
    try (var log = openLog();
        Stream<StringValue> messages = log.readMessages()) {
      return messages.map(StringValue::getValue).toList();
    }
  }
}
