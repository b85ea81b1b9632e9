package org.ruvale.engine;

import io.micrometer.core.instrument.MeterRegistry;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import org.ruvale.config.NetworkConfig;
import org.ruvale.config.NodeDescriptor;
import org.ruvale.engine.column.SliceShareCache;
import org.ruvale.engine.schedule.Scheduler;
import org.ruvale.mpc.noise.NoiseKeys;
import org.ruvale.mpc.noise.Substitution;
import org.ruvale.mpc.party.CorruptShareException;
import org.ruvale.transport.SessionFailure;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * What the sessions of one worker have in common.
 *
 * @param network returns the current network description
 * @param computeThreads starts each task at once on a platform thread; the leaders bound their
 *     count
 */
public record Worker(
    NodeDescriptor self,
    Supplier<NetworkConfig> network,
    LinkSource links,
    ChunkSource chunks,
    Scheduler scheduler,
    SliceShareCache sliceCache,
    CachePolicy cachePolicy,
    WorkerLoad load,
    DebitSource debits,
    Executor computeThreads,
    NoiseKeySource noiseKeys,
    MeterRegistry metrics) {
  private static final Logger LOGGER = LoggerFactory.getLogger(Worker.class);

  public String name() {
    return self.name();
  }

  NoiseKeys getNoiseKeys(LoadedQuery query) {
    return new NoiseKeys(
        noiseKeys.getKeys(), Substitution.create(query.committee().shareIndexes()));
  }

  /**
   * Returns what the peers and the gateway are told of an error, whose details stay in the log. A
   * corrupt share empties the caches, so that the rerun has fresh shares on all three workers.
   */
  public SessionFailure handleFailure(Throwable error) {
    if (error instanceof SessionFailure failure) {
      return failure;
    }
    LOGGER.error("a session failed", error);
    if (error instanceof CorruptShareException) {
      metrics.counter("ruvale.aggregator.corrupt.shares").increment();
      sliceCache.clear();
    }
    SessionFailure failure =
        SessionFailure.forWorker(name(), "failed with " + error.getClass().getSimpleName());
    return new SessionFailure(
        failure.getFailure().toBuilder()
            .setIsCorrupt(error instanceof CorruptShareException)
            .build());
  }
}
