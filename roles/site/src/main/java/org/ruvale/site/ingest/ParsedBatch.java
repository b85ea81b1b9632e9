package org.ruvale.site.ingest;

import org.ruvale.query.schema.DataDictionary;
import org.ruvale.site.segment.QualitySummary;

/**
 * A valid file, before it is compared with the site's records.
 *
 * @param usedColumns the definitions that its segment declares
 * @param recordIdColumn the file's name for {@code record_id}
 * @param erasureCount see {@link org.ruvale.site.segment.SegmentFooter}
 */
record ParsedBatch(
    RecordSchema schema,
    DataDictionary usedColumns,
    String recordIdColumn,
    SortedRows rows,
    QualitySummary quality,
    int erasureCount) {
  ParsedBatch withRows(SortedRows newRows, int newErasureCount) {
    return new ParsedBatch(schema, usedColumns, recordIdColumn, newRows, quality, newErasureCount);
  }

  /** Returns whether it has a {@code record_type} that the network description does not list. */
  boolean usesEventTypes() {
    return !usedColumns
        .findColumn(DataDictionary.RECORD_TYPE)
        .equals(schema.dictionary().findColumn(DataDictionary.RECORD_TYPE));
  }
}
