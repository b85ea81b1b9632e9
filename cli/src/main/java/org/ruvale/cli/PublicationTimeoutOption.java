package org.ruvale.cli;

import java.time.Duration;
import java.time.Instant;
import org.jspecify.annotations.Nullable;
import org.ruvale.client.IngestOptions;
import picocli.CommandLine.Option;

/** How long a command waits for an epoch. */
final class PublicationTimeoutOption {
  @Option(
      names = "--timeout",
      paramLabel = "S",
      description = "Seconds to wait (default: 3600 beyond the cover period or mix delay).")
  @Nullable Long timeoutSeconds;

  Duration getTimeout() {
    return timeoutSeconds == null
        ? IngestOptions.DEFAULT.timeout()
        : Duration.ofSeconds(timeoutSeconds);
  }

  /** Returns when to stop waiting for a batch whose mix delay or cover period ends at mixEnd. */
  Instant computeDeadline(Instant now, Instant mixEnd) {
    return (timeoutSeconds == null && mixEnd.isAfter(now) ? mixEnd : now).plus(getTimeout());
  }
}
