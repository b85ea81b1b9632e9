package org.ruvale.error;

import io.javalin.http.Context;
import io.javalin.http.HttpResponseException;
import io.javalin.http.HttpStatus;
import org.ruvale.wire.ControlError;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/** An RFC 9457 problem document with a stable {@code code}. Immutable. */
public final class Problem {
  private final ObjectNode document;

  private Problem(ObjectNode document) {
    this.document = document;
  }

  public static Problem fromCode(ErrorCode code, String detail) {
    return fromError(code.createError(detail));
  }

  /** Describes a request that Javalin has refused, as for an unknown path or a large body. */
  public static Problem fromHttpException(HttpResponseException exception) {
    ErrorCode code =
        switch (exception.getStatus()) {
          case 401 -> ErrorCode.UNAUTHENTICATED;
          case 404 -> ErrorCode.NOT_FOUND;
          case 405 -> ErrorCode.METHOD_NOT_ALLOWED;
          case 413 -> ErrorCode.REQUEST_TOO_LARGE;
          case 415 -> ErrorCode.UNSUPPORTED_MEDIA_TYPE;
          default -> ErrorCode.INVALID_REQUEST;
        };
    return fromCode(code, String.valueOf(exception.getMessage()));
  }

  public static Problem fromError(ControlError error) {
    ErrorCode code = ErrorCode.fromError(error);
    if (code == ErrorCode.FORBIDDEN) {
      // Control refuses this node and not its client, which must fail over to another node.
      return fromCode(
          ErrorCode.UNAVAILABLE, "Control refuses this node's certificate: " + error.getMessage());
    }
    ObjectNode document =
        JsonMapper.shared()
            .createObjectNode()
            .put("type", "urn:ruvale:problem:" + error.getCode())
            .put("title", HttpStatus.forStatus(code.getHttpStatus()).getMessage())
            .put("status", code.getHttpStatus())
            .put("code", error.getCode())
            .put("retryable", code.isRetryable())
            .put("detail", error.getMessage());
    if (error.getSitesCount() > 0) {
      document.put("site", error.getSites(0)).putPOJO("sites", error.getSitesList());
    }
    return new Problem(document);
  }

  /** Returns a copy with the extension member {@code name}. */
  public Problem withField(String name, Object value) {
    return new Problem(document.deepCopy().set(name, JsonMapper.shared().valueToTree(value)));
  }

  public void sendResponse(Context http) {
    int status = document.required("status").asInt();
    if (status == HttpStatus.UNAUTHORIZED.getCode()) {
      http.header("WWW-Authenticate", "Bearer");
    }
    if (document.required("retryable").asBoolean()) {
      http.header("Retry-After", document.path("retry_after").asString("1"));
    }
    http.status(status)
        .contentType("application/problem+json")
        .result(JsonMapper.shared().writeValueAsBytes(document));
  }
}
