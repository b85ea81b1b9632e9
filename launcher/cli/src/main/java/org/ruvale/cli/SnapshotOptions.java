package org.ruvale.cli;

import java.io.Console;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.ruvale.client.RefusalException;
import picocli.CommandLine.Option;
import tools.jackson.databind.JsonNode;

/** The options by which an upload withdraws the records that it lacks. */
final class SnapshotOptions {
  @Option(
      names = "--snapshot",
      description = "Withdraw the live records that the input lacks; asks first if those are many.")
  boolean isSnapshot;

  @Option(
      names = "--snapshot-prefix",
      paramLabel = "PREFIX",
      description = "Withdraw only records whose record_id starts with this. Repeatable.")
  List<String> prefixes = new ArrayList<>();

  @Option(
      names = "--max-withdrawals",
      paramLabel = "N",
      description = "Withdraw up to N absent records without asking, and refuse more.")
  @Nullable Long maxWithdrawals;

  /** Sends an upload with further query parameters, and returns its receipt. */
  interface Sender {
    JsonNode sendUpload(List<Map.Entry<String, String>> parameters)
        throws IOException, InterruptedException;
  }

  void checkFileCount(int fileCount) {
    if (isSnapshot && fileCount > 1) {
      throw new IllegalArgumentException(
          "--snapshot takes one file with all records; each of several would withdraw the others'");
    }
  }

  /** Sends the upload, and again with a confirmation if the site asks and the user gives it. */
  JsonNode sendUpload(Sender sender) throws IOException, InterruptedException {
    try {
      return sender.sendUpload(listParameters(maxWithdrawals));
    } catch (RefusalException refusal) {
      long withdrawalCount = refusal.getProblem().path("withdrawal_count").asLong(0);
      if (withdrawalCount == 0 || maxWithdrawals != null || !askUser(refusal, withdrawalCount)) {
        throw refusal;
      }
      return sender.sendUpload(listParameters(withdrawalCount));
    }
  }

  @SuppressWarnings("SystemConsoleNull") // Since JDK 25 it is null again without a terminal.
  private static boolean askUser(RefusalException refusal, long withdrawalCount) {
    Console console = System.console();
    if (console == null) {
      return false;
    }
    String answer =
        console.readLine(
            "%s.%nWithdraw %d records? [y/N] ",
            refusal.getProblem().path("detail").asString(), withdrawalCount);
    return answer != null && answer.strip().matches("(?i)y(es)?");
  }

  private List<Map.Entry<String, String>> listParameters(@Nullable Long confirmedCount) {
    List<Map.Entry<String, String>> parameters = new ArrayList<>();
    if (isSnapshot) {
      parameters.add(Map.entry("snapshot", "true"));
    }
    prefixes.forEach(prefix -> parameters.add(Map.entry("snapshot_prefix", prefix)));
    if (confirmedCount != null) {
      parameters.add(Map.entry("max_withdrawals", confirmedCount.toString()));
    }
    return parameters;
  }
}
