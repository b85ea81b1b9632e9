package org.ruvale.site.columns;

import static java.util.Objects.requireNonNull;

import java.util.Map;
import org.ruvale.query.expression.ColumnEncoding;
import org.ruvale.query.expression.Input;
import org.ruvale.query.schema.DataDictionary;

/** The clinical and derived columns of up to {@code ColumnSharing.CHUNK_ROWS} consecutive rows. */
public final class ColumnChunk {
  private final Map<String, ValueColumn> valueColumns;
  private final Map<String, CodeColumn> codeColumns;

  /** Receives the code at index {@code slot} of a row's cell. */
  public interface CodeConsumer {
    void acceptCode(int row, int slot, String code);
  }

  ColumnChunk(Map<String, ValueColumn> valueColumns, Map<String, CodeColumn> codeColumns) {
    this.valueColumns = Map.copyOf(valueColumns);
    this.codeColumns = Map.copyOf(codeColumns);
  }

  /**
   * Returns the bit planes of a leaf of a record expression, least significant first. The caller
   * must not modify them, and must ignore the bits past its watermark. An optional column without a
   * value has no planes.
   */
  public long[][] readInput(Input input) {
    String name = ColumnEncoding.getStoredColumn(input);
    if (DataDictionary.isOptional(name)
        && !valueColumns.containsKey(name)
        && !codeColumns.containsKey(name)) {
      return new long[0][];
    }
    return switch (input) {
      case Input.ColumnValue(String column) -> getValues(column).getPlanes();
      case Input.ColumnPresent(String column) ->
          new long[][] {
            codeColumns.containsKey(column)
                ? getCodes(column).getPresence()
                : getValues(column).getPresence()
          };
      case Input.HasCode(String column, var patterns) ->
          new long[][] {getCodes(column).matchRows(patterns)};
      default -> throw new IllegalArgumentException("A site has no input " + input);
    };
  }

  /** Passes each code of the first {@code rowCount} rows of a codes column. */
  public void forEachCode(String column, int rowCount, CodeConsumer consumer) {
    getCodes(column).forEachCode(rowCount, consumer);
  }

  private ValueColumn getValues(String column) {
    return requireNonNull(valueColumns.get(column), column);
  }

  private CodeColumn getCodes(String column) {
    return requireNonNull(codeColumns.get(column), column);
  }
}
