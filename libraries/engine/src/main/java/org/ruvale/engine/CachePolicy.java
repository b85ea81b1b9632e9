package org.ruvale.engine;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.ruvale.engine.column.Column;
import org.ruvale.engine.column.ColumnAdmission;
import org.ruvale.engine.layout.Slice;
import org.ruvale.wire.AggregatorEvaluateRequest;

/**
 * The leader's choice of what its triple caches. A slice's derivation costs about as much as one
 * dense query for each slot, so it is built once queries have spent half of that without it.
 */
public final class CachePolicy {
  private static final int MAX_KEY_COUNT = 16_384;
  private static final double MIN_SPENT_SHARE = 2;

  /** After a claim, so that the queries that run during the build do not claim it again. */
  private static final double CLAIMED_SHARE = -8;

  private record Key(String derivationKey, Slice.Id slice) {}

  private final Cache<Key, Double> spentShares =
      CacheBuilder.newBuilder()
          .maximumSize(MAX_KEY_COUNT)
          .expireAfterAccess(Duration.ofMinutes(30))
          .build();
  private final ColumnAdmission admission = new ColumnAdmission();

  /** Records a query's columns, and returns the indexes of those whose new shares are cached. */
  List<Integer> admitColumns(LeasedChunks leased) {
    AggregatorEvaluateRequest request = leased.query().request();
    List<Column> columns = leased.columns();
    return IntStream.range(0, columns.size())
        .filter(index ->
            LoadedQuery.isCacheFill(request)
                ? columns.get(index).isWide()
                : admission.admitColumn(columns.get(index), request.getAttemptId()))
        .boxed()
        .toList();
  }

  /**
   * Records that a query lacked a derivation, and returns whether its session should build it.
   *
   * @param savedShare what the derivation would have saved, as a part of a dense query's saving
   */
  synchronized boolean claimBuild(String derivationKey, Slice slice, double savedShare) {
    Key key = new Key(derivationKey, slice.getId());
    double spentShare = spentShares.asMap().merge(key, savedShare, Double::sum);
    boolean isDue = spentShare >= Math.max(MIN_SPENT_SHARE, slice.getSlotCount() / 2.0);
    if (isDue) {
      spentShares.put(key, CLAIMED_SHARE);
    }
    return isDue;
  }
}
