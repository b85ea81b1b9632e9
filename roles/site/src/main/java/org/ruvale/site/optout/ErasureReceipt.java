package org.ruvale.site.optout;

import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The progress of an erasure.
 *
 * @param status {@code pending}, or {@code erased} once no replica, worker or linker has the rows
 * @param rowCount the stored rows, with earlier versions and withdrawals
 * @param expectedAt while it is pending: when the last epoch with the rows expires, unless it is
 *     pinned
 * @param waitingFor the remaining steps, in words
 */
public record ErasureReceipt(
    String erasureId,
    String status,
    Instant requestedAt,
    long patientCount,
    long rowCount,
    @Nullable Instant expectedAt,
    List<String> waitingFor) {}
