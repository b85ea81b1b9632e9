package org.ruvale.aggregator.column;

import java.util.List;
import org.ruvale.engine.column.Column;
import org.ruvale.wire.AggregatorEvaluateRequest;
import org.ruvale.wire.ControlWatermark;

/**
 * The row-order shares that one worker needs.
 *
 * @param query names the project and the query, and has the admission ticket. Its attempt id
 *     selects the replica, so that one replica evaluates a column for both holders.
 * @param watermarks the epoch's watermark of each required site that has rows
 * @param columns columns of which this operator holds a share
 * @param checkActive throws once the shares are no longer needed
 */
public record ShareRequest(
    AggregatorEvaluateRequest query,
    List<ControlWatermark> watermarks,
    List<Column> columns,
    Runnable checkActive) {}
