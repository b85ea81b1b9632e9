package org.ruvale.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.PrintStream;
import java.io.UncheckedIOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.NoSuchFileException;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.ServiceLoader;
import java.util.function.Supplier;
import org.ruvale.client.RefusalException;
import org.ruvale.version.Versions;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.ParseResult;
import picocli.CommandLine.ScopeType;
import tools.jackson.databind.JsonNode;

/** The {@code ruvale} command. Exit status: 0 success, 1 refused or failed, 2 usage. */
@Command(
    name = "ruvale",
    description = "Linked cohort statistics across sites, computed on secret shares.",
    version = "ruvale " + Versions.RELEASE,
    mixinStandardHelpOptions = true,
    usageHelpAutoWidth = true,
    sortOptions = false,
    scope = ScopeType.INHERIT)
public final class Main {
  private Main() {}

  public static void main(String[] arguments) {
    // The locale's encoding, ASCII under cron, would replace other characters with "?".
    System.setOut(new PrintStream(new FileOutputStream(FileDescriptor.out), true, UTF_8));
    System.setErr(new PrintStream(new FileOutputStream(FileDescriptor.err), true, UTF_8));
    int exitStatus = createCommandLine(arguments).execute(arguments);
    if (System.out.checkError()) {
      System.err.println("ruvale: cannot write to standard output");
      exitStatus = Math.max(1, exitStatus);
    }
    System.exit(exitStatus);
  }

  /** Loads only the named subcommand, because reflection over all of them dominates start-up. */
  static CommandLine createCommandLine(String[] arguments) {
    Map<String, Supplier<Object>> commands = new LinkedHashMap<>();
    commands.put("cluster", () -> new ClusterCommand());
    commands.put("ingest", () -> new IngestCommand());
    commands.put("epoch", () -> new EpochCommand());
    commands.put("project", () -> new ProjectCommand());
    commands.put("query", () -> new QueryCommand());
    commands.put("code-list", () -> new CodeListCommand());
    commands.put("site", () -> new SiteCommand());
    commands.put("node", () -> new NodeCommand());
    commands.put("network", () -> new NetworkCommand());
    commands.put("restore", () -> new RestoreCommand());
    commands.put("organization", () -> new OrganizationCommand());
    commands.put("profile", () -> new ProfileCommand());
    ServiceLoader.load(CommandProvider.class)
        .forEach(provider -> commands.putAll(provider.listCommands()));
    if (arguments.length > 0 && commands.containsKey(arguments[0])) {
      commands.keySet().removeIf(name -> !name.equals(arguments[0]));
    }
    CommandLine commandLine = new CommandLine(new Main());
    commands.forEach((name, command) -> commandLine.addSubcommand(name, command.get()));
    return commandLine
        .setCaseInsensitiveEnumValuesAllowed(true)
        .setExpandAtFiles(false)
        .setExecutionExceptionHandler(Main::reportFailure);
  }

  private static int reportFailure(Exception failure, CommandLine command, ParseResult arguments) {
    ParseResult leaf = arguments;
    while (leaf.hasSubcommand()) {
      leaf = leaf.subcommand();
    }
    if (failure instanceof RefusalException refusal && leaf.hasMatchedOption("--json")) {
      System.out.println(refusal.getProblem());
    }
    System.err.println("ruvale: " + describeFailure(failure));
    if (System.getenv("RUVALE_DEBUG") != null) {
      failure.printStackTrace(command.getErr());
    }
    return 1;
  }

  private static String describeFailure(Throwable failure) {
    return switch (failure) {
      case RefusalException refusal -> describeRefusal(refusal);
      case UncheckedIOException wrapper ->
          describeFailure(Objects.requireNonNull(wrapper.getCause()));
      case NoSuchFileException missing -> missing.getFile() + " does not exist";
      case FileAlreadyExistsException existing -> existing.getFile() + " already exists";
      case AccessDeniedException denied -> "permission denied: " + denied.getFile();
      default -> Objects.requireNonNullElse(failure.getMessage(), failure.toString());
    };
  }

  private static String describeRefusal(RefusalException refusal) {
    StringBuilder text =
        new StringBuilder(Tables.escapeControlCharacters(String.valueOf(refusal.getMessage())));
    for (JsonNode error : refusal.getProblem().path("errors")) {
      String column =
          error.hasNonNull("column") ? ", column " + error.path("column").asString() : "";
      String position = error.path("source").asString("line " + error.path("line").asString("?"));
      text.append("\n  ")
          .append(
              Tables.escapeControlCharacters(
                  position + column + ": " + error.path("cause").asString("")));
    }
    return text.toString();
  }
}
