package org.ruvale.site.share;

import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import java.math.BigDecimal;
import java.util.List;
import org.ruvale.node.JitCompiler;
import org.ruvale.query.QueryCompiler;
import org.ruvale.query.QuerySettings;
import org.ruvale.query.expression.RecordExpression;
import org.ruvale.sharing.ColumnSharing;
import org.ruvale.site.columns.ColumnStore;
import org.ruvale.wire.SiteShareResponse;

/**
 * Computes and discards shares once, so that the JIT compiler has compiled the scans and the
 * cryptography before the first query. A small site would not notice the difference.
 */
public final class ShareWarmUp {
  private static final long MIN_ROW_COUNT = 4L * ColumnSharing.CHUNK_ROWS;

  /** The cipher's intrinsic is used after about 5,000 calls. */
  private static final int CALL_COUNT = 6_000;

  private static final int CALLS_PER_SCAN = 40;
  private static final List<String> COMMITTEE = List.of("a", "b", "c");

  private static final String QUERY =
      """
      index:
        select: first
        where: has_code(diagnoses, 'I50') AND start_date BETWEEN '2020-01-01' AND '2021-12-31'
      measure: {type: count}
      variables: {cost: {aggregate: index, value: cost}}
      cohort: cost > 0
      epsilon: 1
      """;

  private boolean hasRun;
  private volatile boolean hasChecked;

  /** Returns whether a replica that has just started is warm, or is too small to need it. */
  public boolean hasChecked() {
    return hasChecked;
  }

  /** Returns the number of rows at which {@link #runIfNeeded} should be called next. */
  public long getAwaitedRowCount() {
    return !hasChecked ? 0 : hasRun ? Long.MAX_VALUE : MIN_ROW_COUNT;
  }

  /** Runs the warm-up the first time that {@code snapshot} is large enough. */
  public void runIfNeeded(ColumnStore.Snapshot snapshot) {
    try {
      if (!hasRun && snapshot.rowCount() >= MIN_ROW_COUNT) {
        hasRun = true;
        shareColumns(snapshot);
        JitCompiler.awaitEmptyQueue();
      }
    } finally {
      hasChecked = true;
    }
  }

  private static void shareColumns(ColumnStore.Snapshot snapshot) {
    var settings =
        new QuerySettings(
            snapshot.dictionary(), List.of("site"), BigDecimal.ONE, new BigDecimal("1e-9"), 10);
    List<RecordExpression> columns = new QueryCompiler(settings).compile(QUERY).plan().columns();
    for (int call = 0; call < CALL_COUNT; call++) {
      // The shares never leave this method, so their key need not be secret.
      var source = new ColumnShareSource(Hashing.hmacSha256(new byte[32]), _ -> ByteString.EMPTY);
      boolean scans = call % CALLS_PER_SCAN == 0;
      for (RecordExpression column : columns) {
        if (scans || column.equals(columns.getLast())) {

          source
              .shareColumn(
                  scans ? RecordExpression.parse(column.text(), snapshot.dictionary()) : column,
                  snapshot,
                  0,
                  scans ? ColumnSharing.CHUNK_ROWS : Long.SIZE,
                  COMMITTEE,
                  COMMITTEE.get(call % COMMITTEE.size()))
              .forEach(chunk -> {
                var _ = SiteShareResponse.newBuilder().addChunks(chunk).build().toByteArray();
              });
        }
      }
    }
  }
}
