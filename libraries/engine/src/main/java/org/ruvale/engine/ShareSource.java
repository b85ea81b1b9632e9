package org.ruvale.engine;

import java.util.List;
import java.util.Map;
import org.ruvale.config.NodeDescriptor;
import org.ruvale.engine.column.Column;
import org.ruvale.engine.layout.Slice;

/** This operator's 2-of-2 shares of the sites' columns, for the leases of one attempt. */
public interface ShareSource {
  /**
   * Starts to get {@code columns}, which a later {@link #fetchColumns} will probably need. It
   * neither waits nor fails.
   */
  void prefetchColumns(
      Session session, LoadedQuery query, List<Column> columns, List<NodeDescriptor> rowOwners);

  /**
   * Waits for the columns that {@code plan} lacks, or throws a {@code SessionFailure}. All three
   * workers call it at the same step, so it may communicate over the session's channel.
   *
   * @param rowOwners this operator's workers of the lease's row owners
   */
  FetchedRows fetchColumns(
      Session session, LeasedChunks leased, InputPlan plan, List<NodeDescriptor> rowOwners);

  /** Forgets the cached rows of the query's columns. */
  void dropRows();

  /** Shares in row order. */
  @FunctionalInterface
  interface FetchedRows {
    /** Runs the permutation's first pass. */
    StagedShares stageRows();
  }

  /** Shares on their way into layout order. Slices can be taken concurrently. */
  @FunctionalInterface
  interface StagedShares {
    /** Returns, once, the planes of each held column that {@code slice} lacks, by column index. */
    Map<Integer, List<long[]>> takePlanes(Slice slice);
  }
}
