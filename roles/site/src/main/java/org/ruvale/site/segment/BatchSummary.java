package org.ruvale.site.segment;

import com.fasterxml.jackson.annotation.JsonUnwrapped;
import org.jspecify.annotations.Nullable;

/**
 * What a receipt says about the contents of a file.
 *
 * @param rowCount the rows of the file
 * @param changes null for a segment of version 1, which has every row of its file
 * @param quality null for an earlier upload that stored nothing
 */
public record BatchSummary(
    long rowCount, @JsonUnwrapped @Nullable RowChanges changes, @Nullable QualitySummary quality) {}
