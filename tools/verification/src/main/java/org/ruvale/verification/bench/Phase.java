package org.ruvale.verification.bench;

import static com.google.common.base.Preconditions.checkArgument;

import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options of one timed phase. */
final class Phase {
  @Option(
      names = "--mix",
      paramLabel = "MIX",
      description =
          "standard, dense, basic (dense's counts and rates), or one class: count, readmission,"
              + " groups300, mean, quantiles, survival, regression, logistic, or cohort_ and one of"
              + " count, rate, mean, sum, quantiles, survival, regression, logistic (default: standard).")
  String mix = "standard";

  @Option(
      names = "--rate",
      paramLabel = "R",
      description = "Mean queries a second, open loop (default: 5).")
  double rate = 5;

  @Option(
      names = "--duration",
      paramLabel = "S",
      description = "Seconds of arrivals (default: 60).")
  double durationSeconds = 60;

  @Option(
      names = "--sequential",
      paramLabel = "N",
      description =
          "Instead ask N queries one at a time, without batches, and report the bytes of each.")
  int sequentialCount;

  @Option(
      names = "--burst",
      paramLabel = "N",
      description = "Add N simultaneous queries at half time.")
  int burstSize;

  @Option(
      names = "--sweep",
      paramLabel = "N",
      description =
          "One more project sends N queries within 10 s, after a third of the duration. They are"
              + " reported apart.")
  int sweepSize;

  @Option(
      names = "--sweep-mix",
      paramLabel = "MIX",
      description = "The mix of the sweep (default: that of --mix).")
  @Nullable String sweepMix;

  @Option(
      names = "--batch-rows",
      paramLabel = "N",
      description = "Rows of the batch that arrives every 10 s; 0 for none (default: 1000).")
  int batchRowCount = 1000;

  @Option(
      names = "--kill",
      paramLabel = "NAME",
      description =
          "Kill a node, control-leader or all nodes of a site, after a third of the duration.")
  @Nullable String killTarget;

  @Option(
      names = "--pause",
      paramLabel = "NAME",
      description = "Pause a node or a site likewise. Both are undone after the phase.")
  @Nullable String pauseTarget;

  List<QueryKind> listQueryClasses() {
    return Mixes.listQueryClasses(mix);
  }

  List<QueryKind> listSweepClasses() {
    return Mixes.listQueryClasses(sweepMix == null ? mix : sweepMix);
  }

  void checkValues() {
    checkArgument(
        !listQueryClasses().isEmpty(),
        "--mix '%s' is neither standard, dense, basic nor a query class",
        mix);
    checkArgument(!listSweepClasses().isEmpty(), "--sweep-mix '%s' is unknown", sweepMix);
    checkArgument(
        rate > 0 && durationSeconds > 0 && rate * durationSeconds <= 100_000,
        "--rate %s and --duration %s must be positive and give at most 100,000 queries",
        rate,
        durationSeconds);
    checkArgument(
        sequentialCount >= 0 && burstSize >= 0 && sweepSize >= 0 && batchRowCount >= 0,
        "--sequential, --burst, --sweep and --batch-rows must not be negative");
    checkArgument(
        sequentialCount == 0
            || (killTarget == null && pauseTarget == null && burstSize + sweepSize == 0),
        "--sequential excludes --kill, --pause, --burst and --sweep");
  }

  String getDescription() {
    return mix
        + (sequentialCount > 0 ? ", one at a time" : " at " + rate + "/s")
        + (burstSize > 0 ? ", burst of " + burstSize : "")
        + (sweepSize > 0 ? ", sweep of " + sweepSize : "")
        + (killTarget == null ? "" : ", " + killTarget + " killed")
        + (pauseTarget == null ? "" : ", " + pauseTarget + " paused");
  }
}
