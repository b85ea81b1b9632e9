package org.ruvale.cli;

import java.time.Duration;
import org.jspecify.annotations.Nullable;
import org.ruvale.client.IngestOptions;
import picocli.CommandLine.Option;

/** How long a command waits for an acknowledgement or an epoch. */
final class PublicationTimeoutOption {
  @Option(
      names = "--timeout",
      paramLabel = "S",
      description = "Seconds to wait (default: 3600; for an epoch, plus two intervals).")
  @Nullable Long timeoutSeconds;

  Duration getTimeout() {
    return timeoutSeconds == null
        ? IngestOptions.DEFAULT.timeout()
        : Duration.ofSeconds(timeoutSeconds);
  }

  /** Returns whether {@code --timeout} was given. */
  boolean isExplicit() {
    return timeoutSeconds != null;
  }
}
