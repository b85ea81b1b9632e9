package org.ruvale.query;

import java.util.List;
import java.util.OptionalLong;
import org.ruvale.accounting.QueryCost;
import org.ruvale.query.disclosure.CapacityBudget;
import org.ruvale.query.disclosure.Mechanism;
import org.ruvale.query.measure.Dimension;
import org.ruvale.query.measure.Study;
import org.ruvale.query.plan.Plan;

/**
 * A valid query.
 *
 * @param canonicalText the query's identity: JSON without {@code epoch}, which compiles to the same
 *     plan
 * @param epoch the epoch that the document pins
 * @param capacityBudget the part of {@code cost} that {@code mechanism} does not spend
 */
public record CompiledQuery(
    String canonicalText,
    OptionalLong epoch,
    QueryCost cost,
    CapacityBudget capacityBudget,
    Plan plan,
    long estimatedGatesPerRecord,
    List<Dimension> dimensions,
    Study study,
    Mechanism mechanism) {}
