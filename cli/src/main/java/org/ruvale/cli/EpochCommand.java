package org.ruvale.cli;

import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.Comparator;
import java.util.Map;
import org.ruvale.cluster.AdminClient;
import org.ruvale.protocol.site.MixWait;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(description = "Follow the publication of linkage epochs.")
final class EpochCommand {
  @Command(name = "wait", description = "Wait until every committed batch is published.")
  void waitUntilPublished(
      @Mixin ProfileOption profile,
      @Mixin OutputOption output,
      @Mixin PublicationTimeoutOption timeoutOption)
      throws IOException {
    try (AdminClient admin = profile.connectAdmin()) {
      Map<String, MixWait> waits = admin.listMixWaits();
      waits.forEach((site, wait) -> System.err.println(site + ": " + wait.formatExplanation(site)));
      Instant now = Instant.now();
      Instant mixEnd =
          waits.values().stream().map(MixWait::end).max(Comparator.naturalOrder()).orElse(now);
      Duration timeout = Duration.between(now, timeoutOption.computeDeadline(now, mixEnd));
      output.printDocument(Map.of("epoch", admin.waitUntilPublished(timeout)));
    }
  }
}
