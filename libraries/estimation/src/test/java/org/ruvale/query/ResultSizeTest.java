package org.ruvale.query;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.ruvale.query.TestQueries.COMPILER;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.ruvale.query.plan.QueryLimits;

class ResultSizeTest {
  private static final String COUNT = "{type: count}";

  @Test
  void refusesEveryWayToRepeatLongTextInManyGroups() {
    String probabilities =
        IntStream.range(0, 100).mapToObj("0.%02d"::formatted).collect(joining(","));
    for (String query :
        List.of(
            createQuery("label", "x".repeat(200_000), COUNT),
            createQuery("label", "x".repeat(40_000), COUNT),
            createQuery("x".repeat(1000), "\u20ac".repeat(256), COUNT),
            createQuery(
                "label",
                "x",
                "{type: quantiles, value: n, bins: [0, 9], probabilities: ["
                    + probabilities
                    + "]}"))) {
      assertThatThrownBy(() -> COMPILER.compile(query))
          .isInstanceOf(InvalidQueryException.class)
          .hasMessageContaining("label");
    }
  }

  @Test
  void acceptsTheLargestTableWithOrdinaryLabels() {
    for (String measure : List.of(COUNT, "{type: mean, value: n, min: 0, max: 50}")) {
      CompiledQuery query =
          COMPILER.compile(createQuery("diagnosis_group", "x".repeat(80), measure));

      assertThat(query.plan().tabulation().getGroupCount()).isEqualTo(QueryLimits.MAX_GROUPS);
    }
  }

  private static String createQuery(String name, String label, String measure) {
    return """
    variables: {n: {aggregate: count}}
    group_by:
      n: {value: n, bins: [%s]}
      %s: CASE WHEN n > 1 THEN '%s' ELSE 'other' END
    measure: %s
    epsilon: 1
    """
        .formatted(
            IntStream.range(0, 2048).mapToObj(Integer::toString).collect(joining(",")),
            name,
            label,
            measure);
  }
}
