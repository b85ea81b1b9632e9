package org.ruvale.site.segment;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.ruvale.query.schema.DataDictionary.Column;

/**
 * The last frame of a segment, stored as JSON.
 *
 * @param columnNames the columns of each row group, in order; any other column is null in every row
 * @param clinicalColumns the definitions under which the stored clinical values were encoded
 * @param changes null in version 1
 * @param sharedIdentities the ascending keys of the names and birth dates that the encoder does not
 *     get in this batch; absent if there are none
 * @param erasureCount the site's erasures before this batch, if any. Rows that are sent again after
 *     their erasure therefore get a segment of another name
 * @param erased present once the file has been rewritten with blank rows
 */
public record SegmentFooter(
    List<String> columnNames,
    List<Column> clinicalColumns,
    QualitySummary quality,
    @Nullable RowChanges changes,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) @Nullable List<Long> sharedIdentities,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Integer erasureCount,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Erased erased) {
  /** Identifies a rewritten file, whose digest is no longer that of its batch. */
  public record Erased(String segmentName, int rowCount) {}
}
