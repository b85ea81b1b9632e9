package org.ruvale.aggregator.session;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.protobuf.ByteString;
import java.math.BigDecimal;
import java.time.Duration;
import org.ruvale.aggregator.link.SessionFailure;
import org.ruvale.protocol.control.ControlClient;
import org.ruvale.protocol.control.ControlException;
import org.ruvale.protocol.control.LedgerJournal;
import org.ruvale.protocol.node.Failpoints;
import org.ruvale.protocol.wire.AggregatorFailure.Kind;
import org.ruvale.protocol.wire.ControlQuery;

/** The only way out of a worker for an output share: after the matching debit is confirmed. */
public final class OutputShares {
  private static final long MAX_WORD_COUNT = 8 << 20;

  /** A share, with what this worker itself has compiled and evaluated to obtain it. */
  private record HeldShare(
      String project,
      String queryId,
      ByteString planDigest,
      long epoch,
      BigDecimal epsilon,
      BigDecimal delta,
      long[] words) {}

  private final ControlClient control;
  private final LedgerJournal debits;
  private final Cache<Long, HeldShare> sharesBySession =
      CacheBuilder.newBuilder()
          .concurrencyLevel(1)
          .maximumWeight(MAX_WORD_COUNT)
          .weigher((Long _, HeldShare share) -> 64 + share.words().length)
          .expireAfterWrite(Duration.ofMinutes(2))
          .build();

  public OutputShares(ControlClient control, LedgerJournal debits) {
    this.debits = debits;
    this.control = control;
  }

  void holdShare(Task task, long[] words) {
    sharesBySession.put(
        task.request().getSessionId(),
        new HeldShare(
            task.request().getProject(),
            task.request().getQueryId(),
            ByteString.copyFrom(task.query().plan().digest().asBytes()),
            task.epoch().getNumber(),
            task.query().epsilon(),
            task.query().delta(),
            words));
  }

  /** Returns a session's share if a linearizable read shows the debit for exactly its task. */
  public long[] releaseShare(long sessionId) {
    HeldShare share = sharesBySession.getIfPresent(sessionId);
    if (share == null) {
      throw new SessionFailure(Kind.TRANSIENT, "The worker holds no output of this session");
    }
    ControlQuery debit;
    try {
      debit =
          control.confirmDebit(
              share.queryId(), share.planDigest(), share.epoch(), share.epsilon(), share.delta());
    } catch (ControlException e) {
      boolean refused =
          e.hasCode(ControlException.NOT_DEBITED) || e.hasCode(ControlException.NOT_FOUND);
      throw new SessionFailure(
          refused ? Kind.NOT_DEBITED : Kind.TRANSIENT, e.getError().getMessage());
    }
    // The sites' policies were applied to this project.
    if (!debit.getProject().equals(share.project())) {
      throw new SessionFailure(Kind.NOT_DEBITED, "The debit belongs to another project");
    }
    debits.appendQuery(debit, ByteString.EMPTY);
    debits.awaitDurable();
    Failpoints.hit("aggregator.debit-confirmed");
    sharesBySession.invalidate(sessionId);
    return share.words();
  }
}
