package org.ruvale.cli;

import static java.util.Objects.requireNonNullElse;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.ruvale.cluster.AdminClient;
import org.ruvale.cluster.RestoreProcedure;
import org.ruvale.cluster.provision.NodeDirectory;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(description = "Recover what control has lost, once its members run on a backup.")
final class RestoreCommand {
  @Command(
      name = "begin",
      description = "Stop admitting queries, and ask the nodes for their reports.")
  void beginRestore(@Mixin ProfileOption profile) throws IOException {
    try (AdminClient admin = profile.connectAdmin()) {
      new RestoreProcedure(admin).beginRestore();
    }
  }

  @Command(name = "reset", description = "Make stopped nodes accept the restored control.")
  void resetNodes(
      @Parameters(paramLabel = "DIR", arity = "1..*", description = "The nodes' directories.")
          List<Path> directories)
      throws IOException {
    for (Path directory : directories) {
      RestoreProcedure.resetNode(new NodeDirectory(directory));
    }
  }

  @Command(name = "status", description = "Show the awaited nodes, and what has been recovered.")
  void showStatus(@Mixin ProfileOption profile, @Mixin OutputOption output) throws IOException {
    try (AdminClient admin = profile.connectAdmin()) {
      output.printDocument(new RestoreProcedure(admin).readProgress());
    }
  }

  @Command(
      name = "finish",
      description =
          "Wait for all reports and for an epoch with the recovered batches, then admit queries.")
  void finishRestore(
      @Mixin ProfileOption profile,
      @Mixin OutputOption output,
      @Option(
              names = "--without",
              split = ",",
              paramLabel = "NODE",
              description = "Nodes that cannot report.")
          @Nullable List<String> skippedNodes,
      @Option(
              names = "--confirm-disks",
              split = ",",
              paramLabel = "NODE",
              description =
                  "Outdated workers that were only stopped, and have no older copy of their disk.")
          @Nullable List<String> confirmedWorkers,
      @Option(
              names = "--exhaust-budgets",
              description =
                  "If debits may be missing, count every budget as spent, and revoke every token.")
          boolean mayExhaustBudgets,
      @Option(
              names = "--no-epoch-wait",
              description =
                  "Admit queries on the backup's epoch, which lacks later batches and withdrawals.")
          boolean skipsEpoch,
      @Option(
              names = "--timeout",
              defaultValue = "600",
              paramLabel = "S",
              description = "Seconds for each wait (default: 600). The command can be repeated.")
          long timeoutSeconds)
      throws IOException {
    Duration timeout = Duration.ofSeconds(timeoutSeconds);
    try (AdminClient admin = profile.connectAdmin()) {
      var restore = new RestoreProcedure(admin);
      restore.endCollection(
          requireNonNullElse(skippedNodes, List.of()),
          requireNonNullElse(confirmedWorkers, List.of()),
          mayExhaustBudgets,
          timeout);
      if (!skipsEpoch) {
        restore.waitUntilPublished(timeout);
      }
      restore.resumeQueries();
      output.printDocument(restore.readProgress());
    }
  }
}
