package org.ruvale.query.result;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

class ResultTableTest {
  @Test
  void keepsLabelsTextAndApartFromFields() throws Exception {
    String result =
        """
        {"cells": [{"group": {"count": "=1+1"}, "suppressed": false, "count": 12},
                   {"group": {"count": null}, "suppressed": true}]}
        """;

    assertThat(formatCsv(result, "{'type': 'count'}"))
        .containsExactly("group_count,suppressed,count,warning", "'=1+1,false,12,", ",true,,");
  }

  @Test
  void keepsItsColumnsWhenEveryCellIsSuppressed() throws Exception {
    String result =
        """
        {"cells": [{"group": {"rate": "x"}, "suppressed": true}]}
        """;

    assertThat(formatCsv(result, "{'type': 'rate'}"))
        .containsExactly(
            "group_rate,suppressed,count,events,rate,lower_95,upper_95,warning", "x,true,,,,,,");
  }

  @Test
  void repeatsTheResultsWarningsInTheAttritionTable() {
    String result =
        """
        {"cells": [{"group": {}, "suppressed": false, "count": 12}], "incomplete": {"warning": "i"},
         "attrition": [{"step": "a", "count": 12}, {"step": "b", "count": null, "warning": "w"}]}
        """;
    JsonMapper json = JsonMapper.shared();

    JsonNode document =
        json.valueToTree(
            ResultTable.appendRows(json.readTree(result).asObject(), json.createObjectNode()));

    assertThat(
            json.readTree(document.toString())
                .at("/attrition_table/rows")
                .findValuesAsString("warning"))
        .containsExactly("i", "w; i");
  }

  @Test
  void givesOneRowForEachQuantile() throws Exception {
    String result =
        """
        {"cells": [{"group": {}, "suppressed": false, "count": 99, "quantiles": [3, null],
                    "confidence_intervals": [[2, 4], [8, null]], "warning": "w"}]}
        """;

    assertThat(formatCsv(result, "{'type': 'quantiles', 'probabilities': [0.5, 0.99]}"))
        .containsExactly(
            "suppressed,count,probability,quantile,lower_95,upper_95,warning",
            "false,99,0.5,3,2,4,w",
            "false,99,0.99,,8,,w");
  }

  @Test
  void givesOneRowForEachTerm() throws Exception {
    String result =
        """
        {"terms": ["intercept", "x"],
         "cells": [{"group": {}, "suppressed": false, "xty": [1, 2], "coefficients": [3, 4],
                    "standard_errors": [5, 6], "confidence_intervals": [[1, 7], [2, 8]]}]}
        """;

    assertThat(formatCsv(result, "{'type': 'linear_regression'}"))
        .containsExactly(
            "suppressed,count,yty,term,coefficient,standard_error,lower_95,upper_95,note,warning",
            "false,,,intercept,3,5,1,7,,",
            "false,,,x,4,6,2,8,,");
  }

  @Test
  void givesAnOddsRatioItsOwnInterval() throws Exception {
    String result =
        """
        {"terms": ["x"],
         "cells": [{"group": {}, "warning": "w", "coefficients": [0], "odds_ratios": [1],
                    "confidence_intervals": [[0, 0]]}]}
        """;

    List<String> lines = formatCsv(result, "{'type': 'logistic_regression'}");

    assertThat(lines.get(0))
        .endsWith(",odds_ratio,odds_ratio_lower_95,odds_ratio_upper_95,note,warning");
    assertThat(lines.get(1)).endsWith(",1,1.0,1.0,,w");
  }

  @Test
  void givesEachMeasureItsColumnsAndCombinesThem() throws Exception {
    JsonNode result =
        JsonMapper.shared()
            .readTree(
                """
                {"truncated_share": 0.1, "linkage": {"warning": "links"}, "measures": {
                  "n": [{"group": {"measure": 1}, "suppressed": true}],
                  "fit": [{"group": {"measure": 1}, "suppressed": false, "terms": ["x"], "coefficients": [0],
                           "hazard_ratios": [1], "confidence_intervals": [[0, null]], "warning": "w"}]}}
                """);
    JsonNode query =
        JsonMapper.shared()
            .readTree(
                """
                {"measures": {"n": {"type": "count"}, "fit": {"type": "cox_regression"}}}
                """);

    assertThat(ResultTable.flattenResult(result, query).formatCsv().lines())
        .containsExactly(
            "measure,group_measure,suppressed,count,missing,truncated_share,term,coefficient,standard_error,"
                + "lower_95,upper_95,hazard_ratio,hazard_ratio_lower_95,hazard_ratio_upper_95,note,warning",
            "n,1,true,,,0.1,,,,,,,,,,links",
            "fit,1,false,,,0.1,x,0,,0,,1,1.0,,,w; links");
    assertThat(ResultTable.flattenEachMeasure(result, query).get("n").columns())
        .containsExactly(
            "measure", "suppressed", "count", "missing", "truncated_share", "note", "warning");
    assertThat(ResultWarnings.listWarnings(result))
        .containsExactly(
            "links",
            "n: every cell is suppressed; a dry run shows the counts that a cell needs",
            "fit: w (measure=1)");
  }

  @Test
  void listsEachWarningOnceWithItsGroups() {
    String result =
        """
        {"linkage": {"warning": "links"},
         "cells": [{"group": {"warning": "a"}, "warning": "w"}, {"group": {"warning": null}, "warning": "w"},
                   {"group": {"warning": "b"}, "intervals": [{"warning": "v"}, {"warning": "v"}]},
                   {"group": {"warning": "c"}, "warning": "w"}, {"group": {"warning": "d"}, "warning": "w"}]}
        """;

    assertThat(ResultWarnings.listWarnings(JsonMapper.shared().readTree(result)))
        .containsExactly(
            "links", "w (warning=a; warning=null; warning=c; 1 more)", "v (warning=b)");
  }

  private static List<String> formatCsv(String result, String measure) throws Exception {
    String query = "{'measure': %s}".formatted(measure).replace('\'', '"');
    return ResultTable.flattenResult(
            JsonMapper.shared().readTree(result), JsonMapper.shared().readTree(query))
        .formatCsv()
        .lines()
        .toList();
  }
}
