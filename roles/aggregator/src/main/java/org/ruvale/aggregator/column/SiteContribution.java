package org.ruvale.aggregator.column;

import java.util.List;

/**
 * One site's shares, in row order, of every row below its watermark.
 *
 * @param chunksByColumn for each requested column, all of its chunks
 */
public record SiteContribution(int sitePosition, List<List<ChunkShare>> chunksByColumn) {}
