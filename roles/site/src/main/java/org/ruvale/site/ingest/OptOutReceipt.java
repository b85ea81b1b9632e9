package org.ruvale.site.ingest;

import com.fasterxml.jackson.annotation.JsonUnwrapped;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The answer to a list of patients.
 *
 * @param batchId the last batch that withdraws one of their records, if any does
 * @param progress of that batch
 * @param patientCount the distinct ids of the list
 * @param changed those whose opt-out this request has started or ended
 * @param unknownPatients those without a stored row
 * @param withdrawn the records that were live
 * @param optedOutTotal the site's patients who have opted out, after the request
 */
public record OptOutReceipt(
    @Nullable String batchId,
    @JsonUnwrapped BatchProgress progress,
    long patientCount,
    long changed,
    long unknownPatients,
    long withdrawn,
    long optedOutTotal,
    List<String> notes,
    @Nullable String erasureId) {}
