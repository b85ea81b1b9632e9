package org.ruvale.verification.oracle;

import static com.google.common.base.Preconditions.checkState;

import java.nio.file.Path;

/**
 * Gives the rows of a file their indexes in the site's log. The files alone decide which rows
 * change a record; only the order within a batch, which is keyed, comes from the site.
 */
final class StoredRows {
  private final Database database;

  StoredRows(Database database) {
    this.database = database;
    database.executeSql("CREATE TABLE row_order (row_key BIGINT, record_id VARCHAR)");
  }

  /** Loads a CSV file with the {@code record_id} of each of a site's rows, in their order. */
  synchronized void loadOrder(int siteIndex, Path file) {
    database.executeSql(
        """
        DELETE FROM row_order WHERE row_key >> 32 = %d;
        INSERT INTO row_order SELECT %d::BIGINT + row_number() OVER () - 1, record_id FROM %s
        """
            .formatted(siteIndex, (long) siteIndex << 32, Database.formatCsvSource(file)));
  }

  /**
   * Appends to {@code ingested} the rows of {@code select} that change a record, and returns their
   * number. Rows past the site's known order keep the order of the file.
   */
  long insertChanges(long firstRowKey, String select) {
    String batch = "batch_" + firstRowKey;
    database.executeSql("CREATE TABLE " + batch + " AS " + select);
    synchronized (this) {
      try {
        return insertBatch(batch, firstRowKey);
      } finally {
        database.executeSql("DROP TABLE " + batch + "; DROP TABLE IF EXISTS changes");
      }
    }
  }

  private long insertBatch(String batch, long firstRowKey) {
    database.executeSql(
        """
        CREATE TABLE changes AS
        WITH live AS (
          SELECT record_id, arg_max(content_hash, row_key) AS live_hash FROM ingested
          WHERE row_key >= %2$d AND row_key < %3$d AND record_id IN (SELECT record_id FROM %1$s)
          GROUP BY record_id HAVING NOT arg_max(deleted, row_key))
        SELECT row_key AS file_key, record_id FROM %1$s LEFT JOIN live USING (record_id)
        WHERE row_key IN (SELECT max(row_key) FROM %1$s GROUP BY record_id)
          AND CASE WHEN deleted THEN live_hash IS NOT NULL
                   ELSE live_hash IS DISTINCT FROM content_hash END
        """
            .formatted(batch, firstRowKey >> 32 << 32, firstRowKey));
    long changeCount = database.queryLong("SELECT count(*) FROM changes");
    String order =
        "FROM row_order WHERE row_key >= %d AND row_key < %d"
            .formatted(firstRowKey, firstRowKey + changeCount);
    String keys =
        database.queryLong("SELECT count(*) " + order) == 0
            ? "SELECT file_key, %d::BIGINT + row_number() OVER (ORDER BY file_key) - 1 AS stored_key FROM changes"
                .formatted(firstRowKey)
            : "SELECT file_key, min(row_key) AS stored_key FROM changes JOIN (%s) USING (record_id) GROUP BY file_key"
                .formatted(order);
    long insertedCount =
        database.insertRows(
            """
            INSERT INTO ingested SELECT batch.* REPLACE (stored_key AS row_key)
            FROM %s batch JOIN (%s) ON row_key = file_key
            """
                .formatted(batch, keys));
    checkState(
        insertedCount == changeCount,
        "a file changes %s records, but site %s has stored %s of them from row %s",
        changeCount,
        firstRowKey >> 32,
        insertedCount,
        (int) firstRowKey);
    return changeCount;
  }
}
