package org.ruvale.control.state;

import org.ruvale.error.ErrorCode;
import org.ruvale.wire.ControlLease;

/** The shufflers' lease. Time only decides when it moves; the token alone makes writes safe. */
record LinkageLease(Transaction transaction) {
  private static final long MAX_DURATION_MILLIS = 60_000;

  ControlLease getLease() {
    return transaction
        .findMessage("lease", ControlLease.parser())
        .orElse(ControlLease.getDefaultInstance());
  }

  ControlLease acquireLease(String caller, long durationMillis, long timeMillis) {
    Checks.checkRequest(
        durationMillis >= 0 && durationMillis <= MAX_DURATION_MILLIS,
        "duration_millis is %d; the limit is %d",
        durationMillis,
        MAX_DURATION_MILLIS);
    ControlLease current = getLease();
    long remainingMillis = current.getExpiresAtMillis() - timeMillis;
    // More than the maximum remains only if an earlier leader's clock was ahead.
    boolean expired =
        current.getHolder().isEmpty()
            || remainingMillis <= 0
            || remainingMillis > MAX_DURATION_MILLIS;
    boolean renewal = current.getHolder().equals(caller);
    if (!renewal && (!expired || durationMillis == 0)) {
      return current;
    }
    ControlLease lease =
        ControlLease.newBuilder()
            .setHolder(caller)
            .setToken(current.getToken() + (renewal ? 0 : 1))
            .setExpiresAtMillis(timeMillis + durationMillis)
            .build();
    transaction.putMessage("lease", lease);
    if (!renewal) {
      transaction.getUpdate().setLease(lease);
    }
    return lease;
  }

  /** Fences the holder. Any shuffler can then acquire the lease. Its expiry changes only then. */
  void revokeLease() {
    ControlLease current = getLease();
    if (!current.getHolder().isEmpty()) {
      ControlLease lease =
          current.toBuilder().clearHolder().setToken(current.getToken() + 1).build();
      transaction.putMessage("lease", lease);
      transaction.getUpdate().setLease(lease);
    }
  }

  void checkToken(String caller, long token) {
    ControlLease lease = getLease();
    Checks.checkState(
        lease.getHolder().equals(caller) && lease.getToken() == token,
        ErrorCode.FENCED,
        "%s used lease token %d, but the lease is held by '%s' with token %d",
        caller,
        token,
        lease.getHolder(),
        lease.getToken());
  }
}
