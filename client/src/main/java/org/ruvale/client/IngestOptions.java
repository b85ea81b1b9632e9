package org.ruvale.client;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * How to ingest a batch.
 *
 * @param waitForEpoch whether to wait until a published epoch contains the batch, or only until it
 *     is durable and committed
 * @param timeout for the upload, and again for the epoch, from the end of the batch's cover period
 *     or mix delay on
 * @param formatParameters query parameters that override the site's input format, such as {@code
 *     date_format}
 */
public record IngestOptions(
    @Nullable String idempotencyKey,
    boolean dryRun,
    boolean waitForEpoch,
    Duration timeout,
    List<Map.Entry<String, String>> formatParameters) {
  public static final IngestOptions DEFAULT =
      new IngestOptions(null, false, true, Duration.ofHours(1), List.of());
}
