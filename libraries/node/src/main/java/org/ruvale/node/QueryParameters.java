package org.ruvale.node;

import static org.ruvale.error.ErrorCode.INVALID_REQUEST;

import com.google.common.collect.ImmutableListMultimap;
import io.javalin.http.Context;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import org.eclipse.jetty.util.UrlEncoded;
import org.jspecify.annotations.Nullable;
import org.ruvale.error.RefusedException;

/**
 * The strictly decoded query string of a request. Javalin omits a parameter that it cannot decode,
 * and a request that loses its {@code dry_run} takes effect.
 */
public record QueryParameters(ImmutableListMultimap<String, String> values) {
  /** Decodes the query string as UTF-8, or refuses the request. */
  public static QueryParameters parseRequest(Context request) {
    String query = Objects.toString(request.queryString(), "");
    var values = ImmutableListMultimap.<String, String>builder();
    try {
      UrlEncoded.decodeUtf8To(query, 0, query.length(), values::put, false, false, false);
    } catch (IllegalArgumentException e) {
      throw new RefusedException(
          INVALID_REQUEST, "The query string is not valid percent-encoded UTF-8");
    }
    return new QueryParameters(values.build());
  }

  /** Refuses the request if it has a parameter that is not in {@code names}. */
  public void checkNames(Collection<String> names) {
    for (String name : values.keySet()) {
      if (!names.contains(name)) {
        throw new RefusedException(
            INVALID_REQUEST, "Unknown parameter '" + name + "'; expected one of " + names);
      }
    }
  }

  /** Returns null if the parameter is absent, and refuses the request if it has several values. */
  public @Nullable String getValue(String name) {
    List<String> distinctValues = values.get(name).stream().distinct().toList();
    if (distinctValues.size() > 1) {
      throw new RefusedException(
          INVALID_REQUEST, "Parameter " + name + " has several values; expected one");
    }
    return distinctValues.isEmpty() ? null : distinctValues.getFirst();
  }
}
