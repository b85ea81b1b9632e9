package org.ruvale.engine.layout;

import java.util.List;

/** The indexed part of a layout for which one triple is a home. */
public record ShardLayout(EpochLayout layout, List<Chunk> chunks) {}
