package org.ruvale.query;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Runs the scripts of {@code src/test/r}, whose last argument is their JSON output. */
final class RScripts {
  private RScripts() {}

  static JsonNode runScript(String name, Path outputDirectory, Path... inputs)
      throws IOException, InterruptedException {
    Path output = outputDirectory.resolve("values.json");
    Path log = outputDirectory.resolve("r.log");
    var arguments = new ArrayList<>(List.of("Rscript", "src/test/r/" + name));
    Stream.concat(Stream.of(inputs), Stream.of(output)).forEach(x -> arguments.add(x.toString()));
    ProcessBuilder command =
        new ProcessBuilder(arguments).redirectErrorStream(true).redirectOutput(log.toFile());
    // The threads of R's linear algebra spin, which takes minutes on a busy machine.
    command.environment().putAll(Map.of("OMP_NUM_THREADS", "1", "OPENBLAS_NUM_THREADS", "1"));
    assertThat(command.start().waitFor()).as(Files.readString(log)).isZero();
    return JsonMapper.shared().readTree(output);
  }
}
