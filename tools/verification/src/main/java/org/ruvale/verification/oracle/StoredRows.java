package org.ruvale.verification.oracle;

import static com.google.common.base.Preconditions.checkState;
import static java.util.stream.Collectors.joining;

import java.nio.file.Path;
import java.util.List;

/**
 * Gives the rows of a file their indexes in the site's log. The files alone decide which rows
 * change a record; only the order within a batch, which is keyed, the live rows that it repeats,
 * and the few default birth dates that it has learned come from the site.
 */
final class StoredRows {
  /** More dates without an age in one batch are a fault of the site. */
  private static final int MAX_DEFAULT_DATE_COUNT = 3;

  private final Database database;

  StoredRows(Database database) {
    this.database = database;
    database.executeSql(
        "CREATE TABLE row_order (row_key BIGINT, record_id VARCHAR, has_age BOOLEAN, correcting_batch_row BIGINT, order_key INTEGER)");
  }

  /** Loads a CSV file with the {@code record_id} of each of a site's rows, in their order. */
  synchronized void loadOrder(int siteIndex, Path file) {
    database.executeSql(
        """
        DELETE FROM row_order WHERE row_key >> 32 = %d;
        INSERT INTO row_order SELECT %d::BIGINT + row_number() OVER () - 1, record_id, %s, %s, %s FROM %s
        """
            .formatted(
                siteIndex,
                (long) siteIndex << 32,
                database.listCsvColumns(file).contains("has_age") ? "has_age = '1'" : "true",
                database.listCsvColumns(file).contains("correcting_batch_row")
                    ? "nullif(correcting_batch_row, '')::BIGINT"
                    : "NULL",
                database.listCsvColumns(file).contains("order_key") ? "order_key::INTEGER" : "0",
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
    long copyCount = changeCount == 0 ? 0 : insertCopies(batch, firstRowKey);
    String order =
        "FROM row_order WHERE row_key >= %d AND row_key < %d AND correcting_batch_row IS NULL"
            .formatted(firstRowKey, firstRowKey + changeCount + copyCount);
    String keys =
        database.queryLong("SELECT count(*) " + order) == 0
            ? "SELECT file_key, %d::BIGINT + row_number() OVER (ORDER BY file_key) - 1 AS stored_key FROM changes"
                .formatted(firstRowKey)
            : "SELECT file_key, min(row_key) AS stored_key FROM changes JOIN (%s) USING (record_id) GROUP BY file_key"
                .formatted(order);
    List<String> defaultDates = findDefaultDates(batch, order);
    long insertedCount =
        database.insertRows(
            """
            INSERT INTO ingested SELECT batch.* REPLACE (stored_key AS row_key,
              if(list_contains([%s]::DATE[], birth_date), NULL, c_age) AS c_age), batch.c_age
            FROM %s batch JOIN (%s) ON row_key = file_key
            """
                .formatted(
                    defaultDates.stream().map(Database::quoteText).collect(joining(", ")),
                    batch,
                    keys));
    checkState(
        insertedCount == changeCount,
        "a file changes %s records, but site %s has stored %s of them from row %s",
        changeCount,
        firstRowKey >> 32,
        insertedCount,
        (int) firstRowKey);
    return changeCount + copyCount;
  }

  /**
   * Repeats the last rows that the site has copied into the batch at {@code firstRowKey}. Whatever
   * the site's reason, a copy equals its original, except that it may remove or restore the age. A
   * withdrawal is copied only if the file in the table {@code batch} repeats it.
   */
  private long insertCopies(String batch, long firstRowKey) {
    long siteKey = firstRowKey >> 32 << 32;
    String copies =
        "FROM row_order WHERE row_key >> 32 = %d AND correcting_batch_row = %d"
            .formatted(firstRowKey >> 32, firstRowKey - siteKey);
    long copyCount = database.queryLong("SELECT count(*) " + copies);
    if (copyCount == 0) {
      return 0;
    }
    String originals =
        """
        FROM (FROM ingested WHERE row_key >= %2$d AND row_key < %3$d
                AND record_id IN (SELECT record_id %1$s)
              QUALIFY row_key = max(row_key) OVER (PARTITION BY record_id)) live
          JOIN (%1$s) stored USING (record_id)
        WHERE (NOT deleted OR record_id IN (SELECT record_id FROM %4$s WHERE deleted))
          AND (file_age IS NOT NULL OR NOT has_age)
          AND record_id NOT IN (SELECT record_id FROM changes)
        """
            .formatted(copies, siteKey, firstRowKey, batch);
    long dateCount =
        database.queryLong(
            "SELECT count(DISTINCT birth_date) " + originals + " AND has_age = (c_age IS NULL)");
    checkState(
        dateCount <= MAX_DEFAULT_DATE_COUNT,
        "a batch of site %s changes the ages of %s birth dates",
        firstRowKey >> 32,
        dateCount);
    long insertedCount =
        database.insertRows(
            """
            INSERT INTO ingested
            SELECT live.* REPLACE (stored.row_key AS row_key, if(has_age, file_age, NULL) AS c_age)
            """
                + originals);
    checkState(
        insertedCount == copyCount,
        "a batch of site %s copies %s rows, of which %s match a record",
        firstRowKey >> 32,
        copyCount,
        insertedCount);
    return copyCount;
  }

  /** A birth date is a default only if the site has stored none of the batch's ages for it. */
  private List<String> findDefaultDates(String batch, String order) {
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
    return dates;
  }
}
