package org.ruvale.site;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Suppliers.memoize;

import java.util.List;
import java.util.function.Supplier;
import org.ruvale.query.expression.ColumnEncoding;
import org.ruvale.query.expression.Input;
import org.ruvale.query.expression.RecordExpression;
import org.ruvale.query.schema.DataDictionary;
import org.ruvale.site.log.StoredBatch;
import org.ruvale.site.log.StoredColumns;

/**
 * Parses the columns of a request whose gateway may have an earlier or later dictionary. A refusal
 * depends on the definitions under which batches were stored, and on no row.
 */
final class RequestedColumns {
  private final DataDictionary dictionary;
  private final DataDictionary commonDictionary;
  private final Supplier<StoredColumns> storedColumns;

  /**
   * Creates the parser of one request.
   *
   * @param heldColumns the dictionary of the replica's column store
   * @param dictionaryDigests those of the query's dictionary; empty for a query of release 0.3.0
   * @param batches those below the request's watermark
   */
  RequestedColumns(
      DataDictionary heldColumns, List<Integer> dictionaryDigests, Iterable<StoredBatch> batches) {
    dictionary = heldColumns.withOptionalColumns(List.of()).withEventTypes();
    commonDictionary =
        dictionaryDigests.isEmpty() ? dictionary : dictionary.selectDefinitions(dictionaryDigests);
    storedColumns =
        memoize(() -> {
          var columns = new StoredColumns();
          columns.addBatches(batches);
          return columns;
        });
  }

  /** Throws {@link IllegalArgumentException} if the expression could misread a stored row. */
  RecordExpression parseColumn(String text) {
    RecordExpression expression = RecordExpression.parse(text, dictionary);
    for (Input input : expression.listInputs()) {
      String name = ColumnEncoding.getStoredColumn(input);
      checkArgument(
          ColumnEncoding.findColumn(commonDictionary, name).isPresent(),
          "its dictionary defines %s otherwise than the gateway's",
          name);
      int levelCount =
          dictionary.findColumn(name).map(DataDictionary.Column::countLevels).orElse(0);
      int knownCount = expression.findLevelCount(name).orElse(levelCount);
      checkArgument(
          levelCount == 0
              || knownCount == levelCount
              || storedColumns.get().countLevels(name) <= knownCount,
          "it has stored rows under levels of %s that the gateway's dictionary lacks",
          name);
    }
    return expression;
  }
}
