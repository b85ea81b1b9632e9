package org.ruvale.query.measure;

import java.util.List;
import org.ruvale.query.plan.Tabulation.Factor;
import tools.jackson.databind.JsonNode;

/** One entry of {@code group_by}, with the label of each level. */
public record Dimension(String name, Factor factor, List<JsonNode> labels) {}
