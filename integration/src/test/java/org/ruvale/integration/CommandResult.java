package org.ruvale.integration;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.ruvale.cli.Main;
import org.ruvale.cluster.JvmOptions;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** The outcome of the {@code ruvale} command, run as its own process. */
record CommandResult(int exitStatus, String output, String errorOutput) {
  static CommandResult runCommand(Object... arguments) throws Exception {
    return runWithInput("", arguments);
  }

  /** Runs a command that must succeed. */
  static CommandResult runSuccessfully(Object... arguments) throws Exception {
    CommandResult result = runCommand(arguments);
    assertThat(result.exitStatus).as("%s: %s", List.of(arguments), result.errorOutput).isZero();
    return result;
  }

  static CommandResult runWithInput(String input, Object... arguments) throws Exception {
    Path errorFile = Files.createTempFile("ruvale-stderr", ".txt");
    try {
      Process process = createProcessBuilder(arguments).redirectError(errorFile.toFile()).start();
      try (var stream = process.getOutputStream()) {
        stream.write(input.getBytes(UTF_8));
      }
      String output = new String(process.getInputStream().readAllBytes(), UTF_8);
      return new CommandResult(process.waitFor(), output, Files.readString(errorFile));
    } finally {
      Files.delete(errorFile);
    }
  }

  static ProcessBuilder createProcessBuilder(Object... arguments) throws IOException {
    // Linux shares the processors among sessions. In that of the tests, a command would share one
    // node's part with every in-process test, and could get no processor for 15 s.
    List<String> command = new ArrayList<>(List.of("setsid"));
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    if (arguments.length > 2 && arguments[0].equals("node") && arguments[1].equals("--config")) {
      command.addAll(JvmOptions.prepareOptions(Path.of(arguments[2].toString())));
    } else {
      command.addAll(JvmOptions.readCommonOptions());
      command.addAll(List.of("-XX:+UseSerialGC", "-XX:TieredStopAtLevel=1", "-Xms32m"));
    }
    command.add(Main.class.getName());
    Stream.of(arguments).map(Object::toString).forEach(command::add);
    ProcessBuilder builder = new ProcessBuilder(command);
    builder.environment().put("CLASSPATH", System.getProperty("java.class.path"));
    return builder;
  }

  /** Runs any program, which must succeed, and returns its standard output and error. */
  static String runProgram(ProcessBuilder builder) throws Exception {
    Process process = builder.redirectErrorStream(true).start();
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);
    assertThat(process.waitFor()).as("%s: %s", builder.command(), output).isZero();
    return output;
  }

  JsonNode parseOutput() {
    return JsonMapper.shared().readTree(output);
  }
}
