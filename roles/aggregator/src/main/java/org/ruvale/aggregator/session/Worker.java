package org.ruvale.aggregator.session;

import com.google.crypto.tink.util.SecretBytes;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.concurrent.Executor;
import org.ruvale.aggregator.column.RowShareStore;
import org.ruvale.aggregator.column.SliceShareCache;
import org.ruvale.aggregator.schedule.Scheduler;
import org.ruvale.mpc.party.CorruptShareException;
import org.ruvale.transport.LinkNetwork;
import org.ruvale.transport.SessionFailure;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * What the sessions of one worker have in common.
 *
 * @param name this worker's, in the network description
 * @param computeThreads starts each task at once on a platform thread; the leaders bound their
 *     count
 * @param noiseKey the operator's long-lived contribution to all noise
 */
public record Worker(
    String name,
    LinkNetwork network,
    QueryLoader queryLoader,
    Scheduler scheduler,
    ContributionSource contributions,
    RowShareStore rowStore,
    RowClient rowClient,
    SliceShareCache sliceCache,
    CachePolicy cachePolicy,
    WorkerLoad load,
    DebitVerifier debitVerifier,
    Executor computeThreads,
    SecretBytes noiseKey,
    MeterRegistry metrics) {
  private static final Logger LOGGER = LoggerFactory.getLogger(Worker.class);

  /**
   * Returns what the peers and the gateway are told of an error, whose details stay in the log. A
   * corrupt share empties the caches, so that the rerun has fresh shares on all three workers.
   */
  SessionFailure handleFailure(Throwable error) {
    if (error instanceof SessionFailure failure) {
      return failure;
    }
    LOGGER.error("a session failed", error);
    if (error instanceof CorruptShareException) {
      metrics.counter("ruvale.aggregator.corrupt.shares").increment();
      sliceCache.clear();
    }
    SessionFailure failure =
        SessionFailure.forWorker(name, "failed with " + error.getClass().getSimpleName());
    return new SessionFailure(
        failure.getFailure().toBuilder()
            .setIsCorrupt(error instanceof CorruptShareException)
            .build());
  }
}
