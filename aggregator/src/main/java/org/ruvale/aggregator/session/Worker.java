package org.ruvale.aggregator.session;

import io.micrometer.core.instrument.MeterRegistry;
import java.util.concurrent.Executor;
import org.ruvale.aggregator.column.SliceShareCache;
import org.ruvale.aggregator.link.LinkNetwork;
import org.ruvale.aggregator.schedule.Scheduler;
import org.ruvale.aggregator.schedule.ThroughputMeter;

/**
 * What the sessions of one worker have in common.
 *
 * @param computeThreads starts each task at once on a platform thread; the leaders bound their
 *     count
 * @param noiseKey the operator's long-lived contribution to all noise
 */
public record Worker(
    LinkNetwork network,
    TaskLoader taskLoader,
    Scheduler scheduler,
    ThroughputMeter throughputMeter,
    ContributionSource contributions,
    SliceShareCache sliceCache,
    CachePolicy cachePolicy,
    OutputShares outputShares,
    Executor computeThreads,
    byte[] noiseKey,
    MeterRegistry metrics) {}
