package org.ruvale.site.ingest;

import com.fasterxml.jackson.annotation.JsonUnwrapped;
import org.jspecify.annotations.Nullable;
import org.ruvale.site.segment.BatchSummary;

/**
 * The answer to an upload.
 *
 * @param batchId null if nothing was stored: the dry run of a new upload, or a file without rows
 * @param replayed whether an earlier upload had committed the batch
 */
public record BatchReceipt(
    @Nullable String batchId,
    @JsonUnwrapped BatchProgress progress,
    boolean replayed,
    @JsonUnwrapped BatchSummary summary) {}
