package org.ruvale.engine.layout;

import java.util.List;

/** The planes of the rows from {@code chunkIndex * ColumnSharing.CHUNK_ROWS} of one site. */
public record SourceChunk(int site, int chunkIndex, List<PlaneView> planes) {}
