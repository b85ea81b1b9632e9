package org.ruvale.site.ingest;

import org.ruvale.site.segment.QualitySummary;

/**
 * A valid file, before it is compared with the site's records.
 *
 * @param recordIdColumn the file's name for {@code record_id}
 */
record ParsedBatch(
    RecordSchema schema, String recordIdColumn, SortedRows rows, QualitySummary quality) {}
