package org.ruvale.engine;

import org.jspecify.annotations.Nullable;
import org.ruvale.engine.schedule.Scheduler;

/**
 * What a lease keeps for a release.
 *
 * @param sums this operator's shares of the totals over the lease's chunks
 * @param ticket null except on the leader
 */
record LeaseResult(
    LeasedChunks leased, long[] sums, FitUnits units, Scheduler.@Nullable Ticket ticket) {}
