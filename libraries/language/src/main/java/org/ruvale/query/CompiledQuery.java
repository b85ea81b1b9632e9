package org.ruvale.query;

import java.math.BigDecimal;
import java.util.List;
import java.util.OptionalLong;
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
 * @param epsilon with {@code delta}, what the query costs
 * @param capacityBudget the part of that cost that {@code mechanism} does not spend
 */
public record CompiledQuery(
    String canonicalText,
    OptionalLong epoch,
    BigDecimal epsilon,
    BigDecimal delta,
    CapacityBudget capacityBudget,
    Plan plan,
    long estimatedGatesPerRecord,
    List<Dimension> dimensions,
    Study study,
    Mechanism mechanism) {}
