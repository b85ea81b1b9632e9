package org.ruvale.control.state;

import java.util.Set;
import org.ruvale.error.ErrorCode;
import org.ruvale.wire.ControlPosition;
import org.ruvale.wire.ControlRequest;
import org.ruvale.wire.ControlRequest.OperationCase;
import org.ruvale.wire.ControlRestore;
import org.ruvale.wire.ControlRestore.Phase;
import org.ruvale.wire.ControlWitness;

/** Halts the network, from a witness's report of a lost entry until a {@link Restore} begins. */
record Rollbacks(Transaction transaction) {
  /** The commands that spend a budget, or extend the batches or epochs. */
  private static final Set<OperationCase> HALTED_COMMANDS =
      Set.of(
          OperationCase.ADMIT_QUERY,
          OperationCase.ADOPT_QUERY,
          OperationCase.DEBIT_QUERY,
          OperationCase.COMMIT_BATCH,
          OperationCase.ACQUIRE_LEASE,
          OperationCase.PUBLISH_EPOCH);

  void checkNotHalted(ControlRequest request) {
    if (!HALTED_COMMANDS.contains(request.getOperationCase())) {
      return;
    }
    ControlRestore restore = new Restore(transaction).getRestore();
    Checks.checkState(
        restore.getRollbackWitness().isEmpty(),
        ErrorCode.UNAVAILABLE,
        "Control is halted: %s has witnessed log entry %d, which control has lost. An administrator must restore control; see docs/guides/restore.md",
        restore.getRollbackWitness(),
        restore.getWitnessedIndex());
  }

  /**
   * Halts the network if this history lacks the position of {@code witness}, unless a restore has
   * begun since then.
   */
  void recordWitness(ControlWitness witness, String caller, long logIndex) {
    ControlPosition seen = witness.getPosition();
    if (seen.getIndex() <= ControlState.getLastIndex(transaction, seen.getProposer())) {
      return;
    }
    ControlRestore restore = new Restore(transaction).getRestore();
    ControlRestore.Builder next =
        restore.toBuilder()
            .setWitnessedIndex(Math.max(getOpenWitnessedIndex(restore), seen.getIndex()));
    if (witness.getTimeMillis() > restore.getBeginTimeMillis()) {
      new Restore(transaction).putRestore(next.setRollbackWitness(caller), logIndex);
    } else if (restore.getPhase() == Phase.COLLECTING) {
      new Restore(transaction).putRestore(next, logIndex);
    }
  }

  /** Returns the witnessed index, or 0 if a finished restore has accounted for it. */
  static long getOpenWitnessedIndex(ControlRestore restore) {
    return restore.getPhase() == Phase.FINISHED && restore.getRollbackWitness().isEmpty()
        ? 0
        : restore.getWitnessedIndex();
  }
}
