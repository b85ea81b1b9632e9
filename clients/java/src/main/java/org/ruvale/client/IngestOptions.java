package org.ruvale.client;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * How to ingest a batch.
 *
 * @param waitForAcknowledgement whether to wait until the batch is acknowledged or published, or
 *     only until it is durable and committed
 * @param timeout for the upload, and again for the acknowledgement
 * @param formatParameters query parameters that override the site's input format, such as {@code
 *     date_format}
 */
public record IngestOptions(
    @Nullable String idempotencyKey,
    boolean dryRun,
    boolean waitForAcknowledgement,
    Duration timeout,
    List<Map.Entry<String, String>> formatParameters) {
  public static final IngestOptions DEFAULT =
      new IngestOptions(null, false, true, Duration.ofHours(1), List.of());
}
