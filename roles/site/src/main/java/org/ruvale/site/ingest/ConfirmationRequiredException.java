package org.ruvale.site.ingest;

import org.ruvale.error.ErrorCode;
import org.ruvale.error.RefusedException;

/** A snapshot lacks so many records that its export may be incomplete. */
public final class ConfirmationRequiredException extends RefusedException {
  private static final long serialVersionUID = 1;

  private final long withdrawalCount;

  ConfirmationRequiredException(String cause, long withdrawalCount) {
    super(
        ErrorCode.CONFIRMATION_REQUIRED,
        "%s. Nothing was changed. If the export is complete, confirm its %d withdrawals with max_withdrawals (--max-withdrawals %2$d)"
            .formatted(cause, withdrawalCount));
    this.withdrawalCount = withdrawalCount;
  }

  public long getWithdrawalCount() {
    return withdrawalCount;
  }
}
