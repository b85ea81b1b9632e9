package org.ruvale.verification.timing;

import static com.google.common.base.Preconditions.checkArgument;

import picocli.CommandLine.Option;

/**
 * The least costs of the protocols at 42M records, and the links on which they set the least times.
 * journal/decisions/where-the-time-goes.md counts them.
 */
public final class Limits {
  static final double QUERY_ROUND_COUNT = 60;
  static final double LOAD_CORE_SECONDS_PER_RECORD = 36e-6;

  private static final double RECORD_COUNT = 42e6;
  private static final double QUERY_MEGABYTES = 30;
  private static final double QUERY_RECORD_CORE_SECONDS = 0.21;
  private static final double QUERY_FIXED_CORE_SECONDS = 0.14;

  /** A message on loopback, with the wake-up of its reader. */
  private static final double MESSAGE_SECONDS = 11e-6;

  @Option(
      names = "--operator-mbit",
      paramLabel = "N",
      description =
          "For the tables' limit: the Mbit/s that an operator can send (default: no limit).")
  double operatorMegabitsPerSecond = Double.POSITIVE_INFINITY;

  @Option(
      names = "--round-trip-ms",
      paramLabel = "N",
      description = "For the tables' limit: the round trip between operators (default: 0).")
  double roundTripMillis;

  public void checkValues() {
    checkArgument(
        operatorMegabitsPerSecond > 0 && roundTripMillis >= 0,
        "--operator-mbit %s must be positive, and --round-trip-ms %s must not be negative",
        operatorMegabitsPerSecond,
        roundTripMillis);
  }

  static double getQueryMegabytes(double recordCount) {
    return QUERY_MEGABYTES * recordCount / RECORD_COUNT;
  }

  static double getQueryCoreSeconds(double recordCount) {
    return QUERY_FIXED_CORE_SECONDS + QUERY_RECORD_CORE_SECONDS * recordCount / RECORD_COUNT;
  }

  double getRoundSeconds() {
    return MESSAGE_SECONDS + roundTripMillis / 2e3;
  }

  double getSendSeconds(double recordCount) {
    return 8 * getQueryMegabytes(recordCount) / operatorMegabitsPerSecond;
  }
}
