package org.ruvale.scheduling;

import java.util.List;

/**
 * Triples that divide a query among themselves. A triple that is down keeps its home tasks, so a
 * failure changes no other triple's caches.
 *
 * @param usableTriples those of the placement's triples that may get a lease now; not empty
 */
public record TripleGroup(TaskPlacement placement, List<String> usableTriples) {}
