package org.ruvale.scheduling;

import java.util.BitSet;
import java.util.List;

/**
 * One attempt of some tasks of a query. Its triple evaluates them in shared rounds, and has one
 * partial sum of all of them.
 *
 * @param index unique within the query
 * @param homeTasks the triple's home tasks, and {@code tasks}
 * @param rowOwners the triples whose workers fetch the sites' rows for it
 * @param cost in the prices of {@link TripleLoads}
 */
public record Lease(
    int index,
    String triple,
    BitSet tasks,
    BitSet homeTasks,
    List<String> rowOwners,
    double cost) {}
