package org.ruvale.verification.oracle;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkState;
import static org.ruvale.verification.oracle.EpochLinks.NO_PERSON;

import com.google.common.collect.Maps;
import com.google.common.collect.Range;
import java.io.IOException;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.duckdb.DuckDBAppender;
import org.jspecify.annotations.Nullable;

/**
 * Stores the links of many epochs as differences. Each added epoch is a <em>version</em>, and the
 * table {@code link_changes} has a row wherever a row's person differs from the previous version.
 */
final class LinkHistory {
  private static final int CHUNK_ROW_COUNT = 64;

  private final Database database;
  private final IngestedRows rows;
  private final List<Long> epochs = new ArrayList<>();
  private long[][] previousPersonIds = new long[0][];
  private volatile @Nullable Map<Long, DeadRow> deadRows;

  /** A withdrawal, or a row that is in no person once an epoch has a later row of its record. */
  private record DeadRow(long rowKey, boolean isWithdrawal, long nextRowKey) {}

  LinkHistory(Database database, IngestedRows rows) {
    this.database = database;
    this.rows = rows;
    // Appending lists is much faster than appending their elements as rows.
    database.executeSql(
        """
        CREATE TABLE link_chunks (version INTEGER, row_keys BIGINT[], persons BIGINT[]);
        CREATE VIEW link_changes AS
        SELECT version, unnest(row_keys) AS row_key, unnest(persons) AS person FROM link_chunks
        """);
  }

  void invalidateRows() {
    deadRows = null;
  }

  boolean hasEpoch(long epoch) {
    return epochs.contains(epoch);
  }

  int getVersion(long epoch) {
    checkArgument(
        hasEpoch(epoch), "the oracle has the links of epochs %s, not of %s", epochs, epoch);
    return epochs.indexOf(epoch);
  }

  void addEpoch(EpochLinks links) throws IOException {
    checkArgument(!hasEpoch(links.epoch()), "epoch %s was already added", links.epoch());
    checkLiveRows(links);
    long[][] current = links.personIds();
    database.appendRows(
        "link_chunks",
        appender -> {
          for (int site = 0; site < current.length; site++) {
            long[] before = site < previousPersonIds.length ? previousPersonIds[site] : new long[0];
            appendChanges(appender, (long) site << 32, before, current[site]);
          }
        });
    epochs.add(links.epoch());
    previousPersonIds = current;
  }

  /** Returns a query of (row_key, person, first_version, end_version), the end being exclusive. */
  static String formatLinksQuery() {
    return """
    SELECT c.row_key, c.person, c.version AS first_version,
           coalesce(list_min(list_filter(later.versions, lambda v: v > c.version)), 2147483647)
             AS end_version
    FROM link_changes c LEFT JOIN (
      SELECT row_key, list(version) AS versions FROM link_changes WHERE version > 0
      GROUP BY row_key) later USING (row_key)
    WHERE c.person <> %d
    """
        .formatted(NO_PERSON);
  }

  private void appendChanges(DuckDBAppender appender, long siteKey, long[] before, long[] after)
      throws SQLException {
    int[] changedRows =
        IntStream.range(0, Math.max(before.length, after.length))
            .parallel()
            .filter(row -> getPerson(before, row) != getPerson(after, row))
            .toArray();
    for (int start = 0; start < changedRows.length; start += CHUNK_ROW_COUNT) {
      int[] chunk =
          Arrays.copyOfRange(
              changedRows, start, Math.min(changedRows.length, start + CHUNK_ROW_COUNT));
      appender
          .beginRow()
          .append(epochs.size())
          .append(IntStream.of(chunk).mapToLong(row -> siteKey + row).toArray())
          .append(IntStream.of(chunk).mapToLong(row -> getPerson(after, row)).toArray())
          .endRow();
    }
  }

  private static long getPerson(long[] personIds, int row) {
    return row < personIds.length ? personIds[row] : NO_PERSON;
  }

  /** Checks that the linked rows are exactly the rows that are live at the epoch's watermarks. */
  private void checkLiveRows(EpochLinks links) {
    long[][] personIds = links.personIds();
    for (int site = 0; site < personIds.length; site++) {
      int watermark = personIds[site].length;
      checkState(
          watermark <= rows.getRowCount(site),
          "epoch %s has %s rows of site %s, but its files have %s",
          links.epoch(),
          watermark,
          site,
          rows.getRowCount(site));
      BitSet dead = new BitSet();
      long siteKey = (long) site << 32;
      for (DeadRow row : indexDeadRows().values()) {
        if (row.rowKey() >> 32 == site
            && (row.isWithdrawal() || findNextRow(row, links) < siteKey + watermark)) {
          dead.set((int) row.rowKey());
        }
      }
      links
          .deferredRowKeys()
          .subRangeSet(Range.closedOpen(siteKey, siteKey + watermark))
          .asRanges()
          .forEach(
              keys -> dead.set(keys.lowerEndpoint().intValue(), keys.upperEndpoint().intValue()));
      for (int row = 0; row < watermark; row++) {
        if (dead.get(row) != (personIds[site][row] == NO_PERSON)) {
          throw new IllegalStateException(
              "epoch %d, site %d, row %d: %s"
                  .formatted(
                      links.epoch(),
                      site,
                      row,
                      dead.get(row)
                          ? "a deferred, replaced or withdrawn row is in a person"
                          : "a live row is in no person"));
        }
      }
    }
  }

  /** Returns the key of the record's next row that is not deferred, or {@link Long#MAX_VALUE}. */
  private long findNextRow(DeadRow row, EpochLinks links) {
    if (!links.deferredRowKeys().contains(row.nextRowKey())) {
      return row.nextRowKey();
    }
    DeadRow next = indexDeadRows().get(row.nextRowKey());
    return next == null ? Long.MAX_VALUE : findNextRow(next, links);
  }

  private Map<Long, DeadRow> indexDeadRows() {
    if (deadRows == null) {
      List<DeadRow> found =
          database.queryRows(
              """
              WITH repeated AS (SELECT hash(c_site, record_id) FROM ingested
                                GROUP BY ALL HAVING count(*) > 1)
              SELECT row_key, deleted, lead(row_key, 1, 9223372036854775807)
                       OVER (PARTITION BY c_site, record_id ORDER BY row_key) AS next_key
              FROM ingested WHERE deleted OR hash(c_site, record_id) IN (FROM repeated)
              QUALIFY deleted OR next_key < 9223372036854775807
              """,
              row -> new DeadRow(row.getLong(1), row.getBoolean(2), row.getLong(3)));
      deadRows = Maps.uniqueIndex(found, DeadRow::rowKey);
    }
    return deadRows;
  }
}
