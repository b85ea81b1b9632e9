package org.ruvale.verification.oracle;

import static java.util.stream.Collectors.joining;

import java.sql.Array;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import tools.jackson.databind.JsonNode;

/** Translates a query document to one SQL statement whose rows are {@link Stratum}s. */
final class QueryTranslator {

  private final JsonNode query;
  private final ExpressionTranslator expressions;
  private final Measure measure;
  private final boolean severalUnitsPerPerson;

  QueryTranslator(JsonNode query, ExpressionTranslator expressions) {
    this(query, expressions, Measure.createMeasure(query.path("measure"), expressions));
  }

  private QueryTranslator(JsonNode query, ExpressionTranslator expressions, Measure measure) {
    this.query = query;
    this.expressions = expressions;
    this.measure = measure;
    severalUnitsPerPerson = query.path("index").path("limit").asInt(1) > 1;
  }

  QueryTranslator withMeasure(Measure newMeasure) {
    return new QueryTranslator(query, expressions, newMeasure);
  }

  ExpressionTranslator getExpressions() {
    return expressions;
  }

  Measure getMeasure() {
    return measure;
  }

  /** Returns the statement; {@code records} selects the epoch's records with their person. */
  String translateQuery(String records) {
    String siteFilter =
        query.has("sites")
            ? query
                .path("sites")
                .valueStream()
                .map(site -> Database.quoteText(site.asString()))
                .collect(joining(", ", "c_site IN (", ")"))
            : "true";
    List<String> outputs = new ArrayList<>();
    if (query.has("periods")) {
      outputs.add("period_label");
    }
    query.path("group_by").forEach(factor -> outputs.add(expressions.translateFactor(factor)));
    outputs.addAll(measure.listKeys());
    outputs.add("count(*)");
    measure.listAggregates().forEach(aggregate -> outputs.add(aggregate + "::DOUBLE"));
    if (severalUnitsPerPerson) {
      outputs.add("list(DISTINCT person)");
    }
    List<String> filters =
        new ArrayList<>(List.of(expressions.translatePersonExpression(query.path("cohort"))));
    measure.listRequiredValues().forEach(value -> filters.add("(" + value + ") IS NOT NULL"));
    return """
    WITH r AS NOT MATERIALIZED (FROM (%s) WHERE %s),
    %s
    SELECT %s FROM unit_values WHERE %s GROUP BY ALL
    """
        .formatted(
            records,
            siteFilter,
            new UnitTranslator(query, expressions).translateTables(),
            String.join(", ", outputs),
            String.join(" AND ", filters));
  }

  Stratum readStratum(ResultSet row) throws SQLException {
    int groupSize = Documents.listGroupNames(query).size();
    int labelCount = groupSize + measure.listKeys().size();
    List<String> labels = new ArrayList<>();
    for (int column = 1; column <= labelCount; column++) {
      labels.add(Documents.normalizeLabel(row.getString(column)));
    }
    double[] sums = new double[measure.listAggregates().size()];
    for (int index = 0; index < sums.length; index++) {
      sums[index] = row.getDouble(labelCount + 2 + index);
    }
    Array persons = severalUnitsPerPerson ? row.getArray(labelCount + 2 + sums.length) : null;
    return new Stratum(
        labels.subList(0, groupSize),
        labels.subList(groupSize, labelCount),
        row.getLong(labelCount + 1),
        sums,
        persons == null ? Set.of() : Set.copyOf(Arrays.asList((Object[]) persons.getArray())));
  }
}
