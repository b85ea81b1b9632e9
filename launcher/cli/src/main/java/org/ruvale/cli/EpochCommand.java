package org.ruvale.cli;

import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import org.ruvale.cluster.AdminClient;
import org.ruvale.controlclient.EpochSchedule;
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
      EpochSchedule schedule = admin.readSchedule();
      schedule.network().sites().stream()
          .filter(schedule::hasDeferredBatches)
          .map(EpochSchedule::explainDeferral)
          .forEach(System.err::println);
      EpochSchedule.getDeferralReport(schedule.state()).lines().forEach(System.err::println);
      Duration timeout =
          timeoutOption.isExplicit()
              ? timeoutOption.getTimeout()
              : timeoutOption
                  .getTimeout()
                  .plus(schedule.network().getEpochInterval().multipliedBy(2));
      output.printDocument(Map.of("epoch", admin.waitUntilPublished(timeout)));
    }
  }
}
