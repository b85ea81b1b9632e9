package org.ruvale.site.ingest;

import com.google.common.collect.ImmutableList;
import java.util.List;
import org.ruvale.error.ErrorCode;
import org.ruvale.error.RefusedException;

/** An upload without a key that is either a late retry or the reversal of later batches. */
public final class AmbiguousRetryException extends RefusedException {
  private static final long serialVersionUID = 1;

  private final String batchId;
  private final ImmutableList<String> laterBatchIds;
  private final boolean isReadDifferently;

  AmbiguousRetryException(String batchId, List<String> laterBatchIds, boolean isReadDifferently) {
    super(
        ErrorCode.IDEMPOTENCY_KEY_REQUIRED,
        "The same bytes were ingested as batch "
            + batchId
            + ", and a later batch changed one of its records. To apply them again, which undoes"
            + " that change, send them with a new Idempotency-Key");
    this.batchId = batchId;
    this.laterBatchIds = ImmutableList.copyOf(laterBatchIds);
    this.isReadDifferently = isReadDifferently;
  }

  /** Returns the id of the earlier upload of the same bytes. */
  public String getBatchId() {
    return batchId;
  }

  /** Returns the batches after that upload that changed one of its records. */
  public List<String> getLaterBatchIds() {
    return laterBatchIds;
  }

  /** Returns whether the bytes now give other rows than at that upload, as after an upgrade. */
  public boolean isReadDifferently() {
    return isReadDifferently;
  }
}
