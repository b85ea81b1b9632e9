package org.ruvale.cli;

import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.Comparator;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.ruvale.cluster.AdminClient;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(description = "Follow the publication of linkage epochs.")
final class EpochCommand {
  private static final Duration DEFAULT_TIMEOUT = Duration.ofHours(1);

  @Command(name = "wait", description = "Wait until every committed batch is published.")
  void waitUntilPublished(
      @Mixin ProfileOption profile,
      @Mixin OutputOption output,
      @Option(
              names = "--timeout",
              paramLabel = "S",
              description = "Seconds to wait (default: 3600 beyond the mix delays).")
          @Nullable Long timeoutSeconds)
      throws IOException {
    try (AdminClient admin = profile.connectAdmin()) {
      Map<String, Instant> deadlines = admin.listMixDeadlines();
      deadlines.forEach((site, deadline) ->
          System.err.printf(
              "%s: its batches are durable, and wait to be mixed with other sites' rows until %s at the latest. It is safe to stop waiting.%n",
              site, deadline));
      Instant now = Instant.now();
      Instant mixEnd = deadlines.values().stream().max(Comparator.naturalOrder()).orElse(now);
      Duration timeout =
          timeoutSeconds == null
              ? Duration.between(now, mixEnd).plus(DEFAULT_TIMEOUT)
              : Duration.ofSeconds(timeoutSeconds);
      output.printDocument(Map.of("epoch", admin.waitUntilPublished(timeout)));
    }
  }
}
