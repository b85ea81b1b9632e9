package org.ruvale.verification.oracle;

import static com.google.common.base.Preconditions.checkState;

import java.nio.file.Path;
import java.util.List;

/**
 * Gives the rows of a file their indexes in the site's log. The files alone decide which rows
 * change a record; only the order within a batch, which is keyed, and the few default birth dates
 * that it has learned come from the site.
 */
final class StoredRows {
  /** More dates without an age in one batch are a fault of the site. */
  private static final int MAX_DEFAULT_DATE_COUNT = 3;

  private final Database database;

  StoredRows(Database database) {
    this.database = database;
    database.executeSql(
        "CREATE TABLE row_order (row_key BIGINT, record_id VARCHAR, has_age BOOLEAN)");
  }

  /** Loads a CSV file with the {@code record_id} of each of a site's rows, in their order. */
  synchronized void loadOrder(int siteIndex, Path file) {
    database.executeSql(
        """
        DELETE FROM row_order WHERE row_key >> 32 = %d;
        INSERT INTO row_order SELECT %d::BIGINT + row_number() OVER () - 1, record_id, %s FROM %s
        """
            .formatted(
                siteIndex,
                (long) siteIndex << 32,
                database.listCsvColumns(file).contains("has_age") ? "has_age = '1'" : "true",
                Database.formatCsvSource(file)));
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
    removeDefaultAges(batch, order);
    long insertedCount =
        database.insertRows(
            """
            INSERT INTO ingested SELECT batch.* EXCLUDE (birth_date) REPLACE (stored_key AS row_key)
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

  /** A birth date is a default only if the site has stored none of the batch's ages for it. */
  private void removeDefaultAges(String batch, String order) {
    List<String> dates =
        database.queryRows(
            """
            SELECT birth_date::VARCHAR FROM %s batch JOIN changes ON batch.row_key = file_key
              JOIN (%s) stored ON stored.record_id = changes.record_id
            WHERE c_age IS NOT NULL GROUP BY birth_date HAVING NOT bool_or(has_age)
            """
                .formatted(batch, order),
            row -> row.getString(1));
    checkState(
        dates.size() <= MAX_DEFAULT_DATE_COUNT,
        "the site has stored no age for %s valid birth dates of one batch",
        dates.size());
    for (String date : dates) {
      database.executeSql(
          "UPDATE %s SET c_age = NULL WHERE birth_date = '%s'".formatted(batch, date));
    }
  }
}
