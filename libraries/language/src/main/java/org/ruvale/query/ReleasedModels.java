package org.ruvale.query;

import com.google.common.collect.Lists;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.ruvale.query.measure.Measure;
import org.ruvale.query.measure.RegressionTerm;
import org.ruvale.query.measure.Study;
import org.ruvale.query.plan.QueryLimits;
import org.ruvale.query.syntax.DocumentNode;
import org.ruvale.query.syntax.DocumentReader;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;

/**
 * Copies the coefficients of a project's released models into the variables that predict from them.
 */
public final class ReleasedModels {
  /** The released queries of one project. */
  @FunctionalInterface
  public interface Source {
    Optional<ReleasedQuery> findQuery(String queryId);
  }

  /** A query, and its result as JSON. */
  public record ReleasedQuery(CompiledQuery query, JsonNode result) {}

  private ReleasedModels() {}

  /** Replaces the {@code model} of each variable with {@code predict}, whatever the user gave. */
  static DocumentNode insertModels(DocumentNode root, Source source) {
    Optional<DocumentNode> definitions = root.findField("variables");
    if (definitions.isEmpty()) {
      return root;
    }
    var variables = new LinkedHashMap<>(definitions.get().readDefinitions());
    List<String> names =
        variables.entrySet().stream()
            .filter(x -> x.getValue().isMapping() && x.getValue().findField("predict").isPresent())
            .map(Map.Entry::getKey)
            .toList();
    if (names.size() > QueryLimits.MAX_PREDICTIONS) {
      throw definitions
          .get()
          .createError("at most " + QueryLimits.MAX_PREDICTIONS + " variables can have predict");
    }
    for (String name : names) {
      variables.computeIfPresent(
          name,
          (_, node) ->
              node.withField(
                  "model", DocumentReader.readDocument(describeModel(node, source).toString())));
    }
    return names.isEmpty()
        ? root
        : root.withField("variables", definitions.get().withFields(variables));
  }

  private static ObjectNode describeModel(DocumentNode variable, Source source) {
    DocumentNode id = variable.getField("predict");
    ReleasedQuery released =
        source
            .findQuery(id.readString())
            .orElseThrow(() ->
                id.createError(
                    "this project has no released query with this id; copy the query_id of a model's result"));
    Study study = released.query.study();
    Optional<String> name = variable.findField("measure").map(DocumentNode::readString);
    List<Study.Entry> models =
        study.entries().stream().filter(x -> !listCovariates(x.measure()).isEmpty()).toList();
    List<Study.Entry> matches =
        models.stream().filter(x -> name.stream().allMatch(x.name()::equals)).toList();
    if (matches.size() != 1) {
      throw id.createError(
          models.isEmpty()
              ? "the query has no regression"
              : "add measure with one of the query's models: "
                  + Lists.transform(models, Study.Entry::name));
    }
    if (!released.query.dimensions().isEmpty()) {
      throw id.createError(
          "the query has a model for each group; fit one model, with the groups as covariates");
    }
    Study.Entry entry = matches.getFirst();
    JsonNode query = JsonMapper.shared().readTree(released.query.canonicalText());
    JsonNode cells =
        study.usesNames()
            ? released.result.path("measures").path(entry.name())
            : released.result.path("cells");
    JsonNode coefficients = cells.path(0).path("coefficients");
    if (coefficients.isEmpty() || !coefficients.valueStream().allMatch(JsonNode::isNumber)) {
      throw id.createError(
          "the model has a null coefficient; fit it again without that term, or with merged levels");
    }
    JsonNode definition =
        study.usesNames() ? query.path("measures").path(entry.name()) : query.path("measure");
    return formatModel(entry.measure(), definition, coefficients.iterator());
  }

  private static ObjectNode formatModel(
      Measure measure, JsonNode definition, Iterator<JsonNode> values) {
    Measure.Model type =
        measure instanceof Measure.EventRegression regression ? regression.model() : null;
    ObjectNode model = JsonNodeFactory.instance.objectNode();
    model.put("link", type == null ? "identity" : type == Measure.Model.LOGISTIC ? "logit" : "log");
    double intercept = type == Measure.Model.COX ? 0 : values.next().asDouble();
    model.set("covariates", definition.get("covariates"));
    ObjectNode coefficients = model.putObject("coefficients");
    for (RegressionTerm term : listCovariates(measure)) {
      JsonNode bounds = definition.path("covariates").path(term.name());
      if (bounds.has("min")) {
        JsonNode coefficient = values.next();
        coefficients.set(term.name(), coefficient);
        if (type == Measure.Model.COX) {
          // Relative to a number of 0, the hazard of a calendar year would overflow or round to 0.
          double slope = coefficient.asDouble();
          intercept -= slope * bounds.get(slope < 0 ? "max" : "min").asDouble();
        }
        continue;
      }
      List<String> levels = term.levels().isEmpty() ? List.of("false", "true") : term.levels();
      ObjectNode byLevel = coefficients.putObject(term.name()).put(levels.getFirst(), 0);
      levels.stream().skip(1).forEach(level -> byLevel.set(level, values.next()));
    }
    return model.put("intercept", intercept);
  }

  private static List<RegressionTerm> listCovariates(Measure measure) {
    return switch (measure) {
      case Measure.LinearRegression regression -> regression.covariates();
      case Measure.EventRegression regression -> regression.covariates();
      default -> List.of();
    };
  }
}
