package org.ruvale.verification.bench;

import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import tools.jackson.databind.json.JsonMapper;

/** The answers of runs with {@code --defer-check}. The file's name holds its format version. */
final class DeferredAnswers {
  private final Path file;

  DeferredAnswers(Path workDirectory) {
    file = workDirectory.resolve("deferred-answers.v1.jsonl");
  }

  void appendAnswers(List<ReleasedAnswer> answers) throws IOException {
    Files.write(
        file,
        answers.stream().map(JsonMapper.shared()::writeValueAsString).toList(),
        CREATE,
        APPEND);
  }

  List<ReleasedAnswer> readAnswers() throws IOException {
    return Files.notExists(file)
        ? List.of()
        : Files.readAllLines(file).stream()
            .map(line -> JsonMapper.shared().readValue(line, ReleasedAnswer.class))
            .toList();
  }

  void deleteAnswers() throws IOException {
    Files.deleteIfExists(file);
  }
}
