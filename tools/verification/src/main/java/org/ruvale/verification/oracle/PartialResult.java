package org.ruvale.verification.oracle;

import java.util.List;

/**
 * A query's strata in one partition of the persons.
 *
 * @param sites those that have a record in the partition
 * @param strataByStatement the rows of each of the query's SQL statements, in order
 */
public record PartialResult(List<String> sites, List<List<Stratum>> strataByStatement) {}
