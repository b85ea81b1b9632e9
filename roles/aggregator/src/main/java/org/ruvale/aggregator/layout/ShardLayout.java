package org.ruvale.aggregator.layout;

import java.util.List;

/**
 * The indexed part of a layout for which one triple is a home.
 *
 * @param rowSets each slice of {@code chunks} is in exactly one
 */
public record ShardLayout(EpochLayout layout, List<Chunk> chunks, List<RowSet> rowSets) {}
