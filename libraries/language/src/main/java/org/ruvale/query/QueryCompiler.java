package org.ruvale.query;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.io.Resources;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.function.UnaryOperator;
import org.ruvale.query.compiler.QueryReader;
import org.ruvale.query.plan.QueryLimits;
import org.ruvale.query.schema.DataDictionary;
import org.ruvale.query.syntax.DocumentNode;
import org.ruvale.query.syntax.DocumentReader;
import org.ruvale.query.syntax.MeasureRepeats;

/** Compiles query documents for one network configuration. Deterministic and thread-safe. */
public final class QueryCompiler {
  private final QuerySettings settings;

  public QueryCompiler(QuerySettings settings) {
    this.settings = settings;
  }

  /** Compiles a query that has no project. */
  public CompiledQuery compile(String document) {
    return compile(document, Pricing.DEFAULT);
  }

  /**
   * Compiles a YAML or JSON query.
   *
   * @throws InvalidQueryException if the query is invalid or exceeds one of {@link QueryLimits}
   */
  public CompiledQuery compile(String document, Pricing pricing) {
    return compileDocument(document, pricing, UnaryOperator.identity());
  }

  /** Compiles a submitted query, whose predictions must be of {@code models}. */
  public CompiledQuery compile(String document, Pricing pricing, ReleasedModels.Source models) {
    return compileDocument(document, pricing, root -> ReleasedModels.insertModels(root, models));
  }

  private CompiledQuery compileDocument(
      String document, Pricing pricing, UnaryOperator<DocumentNode> rewrite) {
    try {
      return compileTree(rewrite.apply(DocumentReader.readDocument(document)), pricing, settings);
    } catch (InvalidQueryException e) {
      // A query may name an event type before any site has stored one.
      DataDictionary dictionary = settings.dictionary().withEventTypes();
      if (dictionary.equals(settings.dictionary())
          || DataDictionary.EVENT_TYPES.stream().noneMatch(type -> document.contains(type))) {
        throw e;
      }
      return compileTree(
          rewrite.apply(DocumentReader.readDocument(document)),
          pricing,
          settings.withDictionary(dictionary));
    }
  }

  private static CompiledQuery compileTree(
      DocumentNode root, Pricing pricing, QuerySettings settings) {
    CompiledQuery query =
        new QueryReader(settings, MeasureRepeats.expandDocument(root)).compileQuery(pricing);
    ResultSize.checkSize(query);
    return query;
  }

  /** Returns the JSON Schema of query documents, for editors and clients. */
  public static String getJsonSchema() {
    try {
      return Resources.toString(
          Resources.getResource(QueryCompiler.class, "query.schema.json"), UTF_8);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
