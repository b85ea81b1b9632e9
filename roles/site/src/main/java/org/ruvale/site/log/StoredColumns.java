package org.ruvale.site.log;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.ruvale.query.schema.DataDictionary;
import org.ruvale.query.schema.DataDictionary.Column;

/** The clinical columns and levels that some batches declare in their footers. Not thread-safe. */
public final class StoredColumns {
  private final Map<String, Integer> levelCounts = new HashMap<>();

  public void addBatches(Iterable<StoredBatch> batches) {
    List<Column> previous = List.of();
    for (StoredBatch batch : batches) {
      List<Column> columns = batch.segment().getClinicalColumns();
      if (!columns.equals(previous)) {
        columns.forEach(
            column -> levelCounts.merge(column.name(), column.countLevels(), Math::max));
      }
      previous = columns;
    }
  }

  /** Returns the most levels that a batch declares for {@code column}; 0 if it is no category. */
  public int countLevels(String column) {
    return levelCounts.getOrDefault(column, 0);
  }

  /** Returns whether a batch has more levels of {@code record_type} than {@code dictionary}. */
  boolean hasEventTypes(DataDictionary dictionary) {
    return dictionary
        .findColumn(DataDictionary.RECORD_TYPE)
        .filter(column -> countLevels(column.name()) > column.countLevels())
        .isPresent();
  }

  /** Returns {@code dictionary} with the event types and optional columns that the batches need. */
  DataDictionary selectColumns(DataDictionary dictionary) {
    return dictionary.selectUsedColumns(hasEventTypes(dictionary), levelCounts.keySet());
  }
}
