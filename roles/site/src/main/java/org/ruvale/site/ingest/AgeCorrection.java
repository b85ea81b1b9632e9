package org.ruvale.site.ingest;

import java.time.LocalDate;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.ruvale.query.expression.ColumnEncoding;
import org.ruvale.site.ingest.RecordSchema.StoredColumn;
import org.ruvale.site.linkage.Identities;
import org.ruvale.site.log.BatchLog;
import org.ruvale.site.log.RecordIndex.IndexedRowGroup;
import org.ruvale.site.segment.CellBuffer;
import org.ruvale.site.segment.RowGroup;

/**
 * A copy of a live row which the site adds to a batch, to remove or restore its age, or after a
 * {@link SharedIdentityChange}.
 *
 * @param key the row's record key
 * @param sequence the batch that stores the original
 * @param changesAge false if the copy equals the original
 * @param identities those of the original's row group, in which it is {@code storedRow}
 */
record AgeCorrection(
    long key,
    long sequence,
    EncodedRow row,
    boolean changesAge,
    IdentityRows identities,
    int storedRow) {
  /** Copies {@code selectedRows}, and changes the ages of those in {@code outdatedRows}. */
  static List<AgeCorrection> createCorrections(
      BatchLog log,
      IndexedRowGroup group,
      IdentityRows identities,
      BitSet selectedRows,
      BitSet outdatedRows,
      RecordSchema schema) {
    RowGroup rowGroup = log.readRowGroup(group.reference());
    List<StoredColumn> columns = schema.listStoredColumns();
    List<byte[]> cells =
        columns.subList(0, columns.size() - 1).stream()
            .map(column -> rowGroup.readEncodedCells(column.name()))
            .toList();
    String[] birthDates =
        rowGroup.readTexts(RowGroup.getIdentifierColumn(Identities.BIRTH_DATE), selectedRows::get);
    long[] startDays = rowGroup.readValues(IdentityRows.START_DATE);
    long[] ages = rowGroup.readValues(ColumnEncoding.AGE.name());
    int[] offsets = new int[cells.size()];
    List<AgeCorrection> corrections = new ArrayList<>();
    for (int row = 0; row < selectedRows.length(); row++) {
      int[] starts = offsets.clone();
      for (int column = 0; column < offsets.length; column++) {
        offsets[column] =
            CellBuffer.skipCell(cells.get(column), starts[column], columns.get(column).isText());
      }
      if (selectedRows.get(row)) {
        var copy = new CellBuffer();
        // The row has no line in the file.
        copy.addValue(0);
        for (int column = 0; column < offsets.length; column++) {
          copy.addEncoded(cells.get(column), starts[column], offsets[column]);
        }
        copy.addValue(
            !outdatedRows.get(row)
                ? ages[row]
                : ages[row] == RowGroup.NULL
                    ? ColumnEncoding.computeAge(
                            LocalDate.parse(birthDates[row]), LocalDate.ofEpochDay(startDays[row]))
                        .orElseThrow()
                    : RowGroup.NULL);
        corrections.add(
            new AgeCorrection(
                group.keys()[row],
                group.reference().batch().entry().getSequence(),
                new EncodedRow(copy.toByteArray()),
                outdatedRows.get(row),
                identities,
                row));
      }
    }
    return corrections;
  }
}
