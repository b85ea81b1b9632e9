package org.ruvale.aggregator.layout;

import java.util.List;

/** The planes of the rows from {@code blockIndex * ColumnSharing.CHUNK_ROWS} of one site. */
public record SourceBlock(int site, int blockIndex, List<PlaneView> planes) {}
