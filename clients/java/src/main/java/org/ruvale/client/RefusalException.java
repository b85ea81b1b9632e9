package org.ruvale.client;

import java.io.IOException;
import java.net.http.HttpResponse;
import java.time.Duration;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** An RFC 9457 problem document from a gateway or a site. */
public final class RefusalException extends IOException {
  static final String UNKNOWN_OUTCOME_SUFFIX =
      ". The query may be debited; if so, repeating it is free";

  private final int httpStatus;
  private final Duration retryDelay;
  private final transient JsonNode problem;

  private RefusalException(int httpStatus, Duration retryDelay, JsonNode problem) {
    super(problem.path("code").asString("error") + ": " + problem.path("detail").asString(""));
    this.httpStatus = httpStatus;
    this.retryDelay = retryDelay;
    this.problem = problem;
  }

  /** Returns the refusal in {@code response}, or a plain error when its body is not JSON. */
  static IOException fromResponse(HttpResponse<byte[]> response) {
    String retrySeconds =
        response
            .headers()
            .firstValue("Retry-After")
            .filter(value -> value.matches("\\d{1,9}"))
            .orElse("0");
    try {
      return new RefusalException(
          response.statusCode(),
          Duration.ofSeconds(Long.parseLong(retrySeconds)),
          JsonMapper.shared().readTree(response.body()));
    } catch (JacksonException e) {
      return new IOException(
          response.uri() + " answered with HTTP status " + response.statusCode(), e);
    }
  }

  boolean isOverloaded() {
    return getCode().equals("overloaded");
  }

  boolean isOutcomeUnknown() {
    return problem.path("outcome_unknown").asBoolean(false);
  }

  /**
   * Returns this refusal with the fields that a gateway sends if it cannot reach the ledger, unless
   * it reports a debit already.
   */
  RefusalException markOutcomeUnknown() {
    if (problem.path("debited").asBoolean(false)) {
      return this;
    }
    return new RefusalException(
        httpStatus,
        retryDelay,
        problem
            .deepCopy()
            .asObject()
            .put("debited", true)
            .put("outcome_unknown", true)
            .put("detail", problem.path("detail").asString("") + UNKNOWN_OUTCOME_SUFFIX));
  }

  /** Returns this refusal with another problem document. */
  public RefusalException withProblem(JsonNode newProblem) {
    return new RefusalException(httpStatus, retryDelay, newProblem);
  }

  public int getHttpStatus() {
    return httpStatus;
  }

  /** Returns the stable code, such as {@code budget_exceeded}. */
  public String getCode() {
    return problem.path("code").asString("");
  }

  public boolean isRetryable() {
    return problem.path("retryable").asBoolean(false);
  }

  /** Returns the header {@code Retry-After}, or zero without it. */
  public Duration getRetryDelay() {
    return retryDelay;
  }

  public JsonNode getProblem() {
    return problem;
  }
}
