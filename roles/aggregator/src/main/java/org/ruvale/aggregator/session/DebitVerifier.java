package org.ruvale.aggregator.session;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.ruvale.controlclient.Budget;
import org.ruvale.controlclient.ControlClient;
import org.ruvale.controlclient.ControlException;
import org.ruvale.controlclient.EpochNumber;
import org.ruvale.controlclient.LedgerJournal;
import org.ruvale.controlclient.QueryId;
import org.ruvale.engine.DebitSource;
import org.ruvale.engine.LoadedQuery;
import org.ruvale.error.ErrorCode;
import org.ruvale.node.Failpoints;
import org.ruvale.transport.SessionFailure;
import org.ruvale.wire.AggregatorFailure.Kind;
import org.ruvale.wire.ControlQuery;

/** Checks a query's debit, before a worker opens anything or computes an output share. */
public record DebitVerifier(String workerName, ControlClient control, LedgerJournal debits)
    implements DebitSource {
  private static final Duration JOURNAL_TIMEOUT = Duration.ofSeconds(10);

  /**
   * Returns the ledger entry, once a linearizable read has shown the debit of exactly {@code
   * query}.
   */
  @Override
  public ControlQuery verifyDebit(LoadedQuery query) {
    ControlQuery debit;
    try {
      debit =
          control.confirmDebit(
              new QueryId(query.request().getQueryId()),
              ByteString.copyFrom(query.plan().digest().asBytes()),
              EpochNumber.fromEpoch(query.epoch()),
              Budget.fromCost(query.compiled().cost()));
    } catch (ControlException e) {
      boolean refused = e.hasCode(ErrorCode.NOT_DEBITED) || e.hasCode(ErrorCode.NOT_FOUND);
      throw refused
          ? new SessionFailure(Kind.NOT_DEBITED, e.getError().getMessage())
          : SessionFailure.forWorker(workerName, e.getError().getMessage());
    }
    // The sites' policies were applied to this project.
    if (!debit.getProject().equals(query.request().getProject())) {
      throw new SessionFailure(Kind.NOT_DEBITED, "The debit belongs to another project");
    }
    awaitWrite(
        workerName,
        JOURNAL_TIMEOUT,
        () -> {
          debits.appendQuery(debit, ByteString.EMPTY);
          Failpoints.hit("aggregator.debit-confirmed");
          debits.awaitDurable();
        });
    return debit;
  }

  /** A worker whose disk hangs still sends heartbeats, so it must fail its sessions itself. */
  static void awaitWrite(String workerName, Duration timeout, Runnable write) {
    boolean isWritten =
        CompletableFuture.runAsync(write, Thread::startVirtualThread)
            .thenApply(_ -> true)
            .completeOnTimeout(false, timeout.toMillis(), TimeUnit.MILLISECONDS)
            .join();
    if (!isWritten) {
      throw SessionFailure.forWorker(workerName, "its disk has not stored a debit in " + timeout);
    }
  }
}
