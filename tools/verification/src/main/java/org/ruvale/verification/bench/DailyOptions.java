package org.ruvale.verification.bench;

import static com.google.common.base.Preconditions.checkArgument;

import picocli.CommandLine.Option;

/** The options of {@link DailyBatches}. */
final class DailyOptions {
  @Option(
      names = "--daily-batches",
      paramLabel = "N",
      description = "First ingest N large batches one at a time, and print each one's cost.")
  int dayCount;

  @Option(
      names = "--daily-rows",
      paramLabel = "N",
      description = "The rows of a daily batch (default: 250000).")
  int rowCount = 250_000;

  /** The default exceeds the shufflers' file grace period after a short retention. */
  @Option(
      names = "--daily-idle",
      paramLabel = "SECONDS",
      description =
          "The idle time after the first and the last day, before memory and disk are measured"
              + " (default: 80).")
  int idleSeconds = 80;

  void checkValues() {
    checkArgument(dayCount >= 0, "--daily-batches %s must not be negative", dayCount);
    checkArgument(rowCount > 0, "--daily-rows %s must be positive", rowCount);
    checkArgument(idleSeconds >= 0, "--daily-idle %s must not be negative", idleSeconds);
  }
}
