package org.ruvale.query;

import static org.ruvale.query.plan.QueryLimits.MAX_RESULT_BYTES;

import org.ruvale.query.measure.Dimension;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Bounds a result before its debit, as a table in which each row repeats its group's labels. */
final class ResultSize {
  /** The numbers that one output value adds to a row, with their field names. */
  private static final long VALUE_BYTES = 128;

  private ResultSize() {}

  static void checkSize(CompiledQuery query) {
    JsonNode document = JsonMapper.shared().readTree(query.canonicalText());
    long probabilityCount =
        document.findValues("probabilities").stream().mapToInt(JsonNode::size).sum();
    long rowCount =
        query.plan().getOutputLength()
            + query.plan().tabulation().getGroupCount() * probabilityCount;
    long rowBytes = VALUE_BYTES + countLongestNameBytes(document);
    for (Dimension dimension : query.dimensions()) {
      rowBytes +=
          countBytes(dimension.name())
              + dimension.labels().stream().mapToInt(ResultSize::countBytes).max().orElse(0);
    }
    if (rowCount * rowBytes > MAX_RESULT_BYTES) {
      throw new InvalidQueryException(
          "query",
          ("the result can have %d values of %d bytes with their labels, and the limit is %d bytes;"
                  + " use fewer groups, bins or probabilities, or shorter names and labels")
              .formatted(rowCount, rowBytes, MAX_RESULT_BYTES));
    }
  }

  /** A row can name a term or a measure. */
  private static int countLongestNameBytes(JsonNode node) {
    return Math.max(
        node.propertyNames().stream().mapToInt(ResultSize::countBytes).max().orElse(0),
        node.valueStream().mapToInt(ResultSize::countLongestNameBytes).max().orElse(0));
  }

  private static int countBytes(Object value) {
    return JsonMapper.shared().writeValueAsBytes(value).length;
  }
}
