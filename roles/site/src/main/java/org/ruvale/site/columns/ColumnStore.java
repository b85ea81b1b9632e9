package org.ruvale.site.columns;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;
import static org.ruvale.sharing.ColumnSharing.CHUNK_ROWS;

import com.google.common.collect.Maps;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.ruvale.query.expression.ColumnEncoding;
import org.ruvale.query.schema.DataDictionary;
import org.ruvale.query.schema.DataDictionary.Column;
import org.ruvale.query.schema.DataDictionary.Kind;
import org.ruvale.site.segment.RowGroup;

/**
 * Builds chunks on the site's row index, whatever the sizes of its batches. One thread appends;
 * others read {@link Snapshot snapshots}.
 */
public final class ColumnStore {
  private final DataDictionary dictionary;
  private final ValueColumn siteColumn = createValueColumn(ColumnEncoding.SITE);
  private final List<ColumnChunk> fullChunks = new ArrayList<>();
  private final Map<String, ValueColumn> valueColumns = new HashMap<>();
  private final Map<String, CodeColumnBuilder> codeColumns = new HashMap<>();
  private final long discardedRowCount;
  private final long erasedRowCount;
  private long rowCount;

  /** The first {@code rowCount} rows of the site, encoded under {@code dictionary}. */
  public record Snapshot(
      DataDictionary dictionary,
      List<ColumnChunk> chunks,
      long rowCount,
      long discardedRowCount,
      long erasedRowCount) {}

  public ColumnStore(
      DataDictionary dictionary, int sitePosition, long discardedRowCount, long erasedRowCount) {
    this.erasedRowCount = erasedRowCount;
    this.discardedRowCount = discardedRowCount;
    this.dictionary = dictionary;
    long[] positions = new long[CHUNK_ROWS];
    Arrays.fill(positions, sitePosition);
    siteColumn.appendValues(0, positions, positions, 0, CHUNK_ROWS);
    startChunk();
  }

  public DataDictionary getDictionary() {
    return dictionary;
  }

  /** Returns the number of first rows that are empty, because the site has discarded them. */
  public long getDiscardedRowCount() {
    return discardedRowCount;
  }

  public long getErasedRowCount() {
    return erasedRowCount;
  }

  public long getRowCount() {
    return rowCount;
  }

  /**
   * Checks that values stored under {@code storedColumns} mean the same under the dictionary. A
   * network may add columns, append levels and widen ranges.
   */
  public void checkCompatible(List<Column> storedColumns) {
    for (Column stored : storedColumns) {
      ColumnEncoding.findColumn(dictionary, stored.name())
          .ifPresent(current ->
              checkState(
                  isExtension(stored, current),
                  "The dictionary defines %s, but a batch was stored as %s",
                  current,
                  stored));
    }
  }

  private static boolean isExtension(Column stored, Column current) {
    if (stored.kind() != current.kind() || stored.kind() == Kind.CODES) {
      return stored.kind() == current.kind();
    }
    return ColumnEncoding.getRange(current).contains(ColumnEncoding.getRange(stored))
        && switch (stored.kind()) {
          case NUMBER -> ColumnEncoding.getScale(stored) == ColumnEncoding.getScale(current);
          case CATEGORY -> {
            List<String> levels = requireNonNull(stored.levels());
            yield requireNonNull(current.levels()).subList(0, levels.size()).equals(levels);
          }
          default -> true;
        };
  }

  public void appendRowGroup(RowGroup rowGroup) {
    for (int start = 0; start < rowGroup.getRowCount(); ) {
      int chunkRow = (int) (rowCount % CHUNK_ROWS);
      int count = Math.min(rowGroup.getRowCount() - start, CHUNK_ROWS - chunkRow);
      appendRows(rowGroup, start, count, chunkRow);
      start += count;
      rowCount += count;
      if (rowCount % CHUNK_ROWS == 0) {
        fullChunks.add(buildChunk());
        startChunk();
      }
    }
  }

  public Snapshot createSnapshot() {
    List<ColumnChunk> chunks = new ArrayList<>(fullChunks);
    chunks.add(buildChunk());
    return new Snapshot(dictionary, chunks, rowCount, discardedRowCount, erasedRowCount);
  }

  private void appendRows(RowGroup rowGroup, int start, int count, int chunkRow) {
    valueColumns.forEach((name, column) -> {
      long[] values =
          name.equals(ColumnEncoding.BIRTH_MONTH.name())
              ? BirthMonths.readBirthMonths(rowGroup)
              : rowGroup.readValues(name);
      long[] defaultValues = name.equals("end_date") ? rowGroup.readValues("start_date") : values;
      column.appendValues(chunkRow, values, defaultValues, start, count);
    });
    codeColumns.forEach((name, column) -> {
      boolean isPrincipal = name.equals(ColumnEncoding.PRINCIPAL_DIAGNOSIS.name());
      String[] cells = rowGroup.readTexts(isPrincipal ? "diagnoses" : name);
      for (int row = start; row < start + count; row++) {
        column.appendCell(cells[row], isPrincipal ? 1 : Integer.MAX_VALUE);
      }
    });
  }

  private void startChunk() {
    valueColumns.put(
        ColumnEncoding.BIRTH_MONTH.name(), createValueColumn(ColumnEncoding.BIRTH_MONTH));
    for (Column column : ColumnEncoding.listColumns(dictionary)) {
      if (column.kind() == Kind.CODES) {
        codeColumns.put(
            column.name(), new CodeColumnBuilder(dictionary.getCodeSystem(column.name())));
      } else if (!column.equals(ColumnEncoding.SITE)) {
        valueColumns.put(column.name(), createValueColumn(column));
      }
    }
  }

  private ColumnChunk buildChunk() {
    Map<String, ValueColumn> values = new HashMap<>(valueColumns);
    values.put(ColumnEncoding.SITE.name(), siteColumn);
    return new ColumnChunk(values, Maps.transformValues(codeColumns, CodeColumnBuilder::build));
  }

  private static ValueColumn createValueColumn(Column column) {
    return new ValueColumn(ColumnEncoding.getRange(column));
  }
}
