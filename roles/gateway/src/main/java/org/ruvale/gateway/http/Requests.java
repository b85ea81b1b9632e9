package org.ruvale.gateway.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Ascii;
import com.google.common.primitives.Longs;
import io.javalin.http.BadRequestResponse;
import io.javalin.http.Context;
import io.javalin.http.HttpResponseException;
import io.javalin.http.UnauthorizedResponse;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.ruvale.controlclient.Credentials;
import org.ruvale.node.QueryParameters;
import org.ruvale.wire.ControlCredential;

/** Reads and validates the parts of an HTTP request. */
final class Requests {
  private static final int MAX_QUERY_BYTES = 256 << 10;
  private static final long MAX_WAIT_SECONDS = 240;
  private static final Pattern BEARER = Pattern.compile("(?i)Bearer +(\\S+) *");
  private static final Pattern WAIT = Pattern.compile("(?i)(?:^|,)\\s*wait\\s*=\\s*\"?(\\d{1,18})");
  private static final Set<String> QUERY_MEDIA_TYPES =
      Set.of("application/json", "application/yaml", "application/x-yaml", "text/yaml");

  private Requests() {}

  /** Returns the bearer token's credential, for the project in the path if there is one. */
  static ControlCredential readCredential(Context http) {
    Matcher bearer = BEARER.matcher(Objects.toString(http.header("Authorization"), ""));
    if (!bearer.matches()) {
      throw new UnauthorizedResponse("Send a project's token as `Authorization: Bearer TOKEN`");
    }
    return Credentials.fromToken(http.pathParamMap().getOrDefault("project", ""), bearer.group(1));
  }

  static Duration readWait(Context http) {
    Matcher wait = WAIT.matcher(Objects.toString(http.header("Prefer"), ""));
    return Duration.ofSeconds(
        wait.find() ? Math.min(Long.parseLong(wait.group(1)), MAX_WAIT_SECONDS) : 0);
  }

  static String readIdempotencyKey(Context http) {
    return Objects.toString(http.header("Idempotency-Key"), "");
  }

  static String readQueryText(Context http) throws IOException {
    String mediaType = Objects.toString(http.contentType(), "").split(";", 2)[0].strip();
    if (!QUERY_MEDIA_TYPES.contains(Ascii.toLowerCase(mediaType))) {
      throw new HttpResponseException(
          415, "Content-Type is '" + mediaType + "'; send application/json or application/yaml");
    }
    byte[] body = http.bodyInputStream().readNBytes(MAX_QUERY_BYTES + 1);
    if (body.length > MAX_QUERY_BYTES) {
      throw new HttpResponseException(
          413, "A query may have at most " + MAX_QUERY_BYTES + " bytes");
    }
    try {
      return UTF_8.newDecoder().decode(ByteBuffer.wrap(body)).toString();
    } catch (CharacterCodingException e) {
      throw new BadRequestResponse("The query is not valid UTF-8");
    }
  }

  /** Refuses unknown parameters: a misspelled {@code dry_run} would spend budget. */
  static void checkParameters(Context http, List<String> names) {
    QueryParameters.parseRequest(http).checkNames(names);
  }

  /** Returns a parameter from 1 to {@code max}, or {@code defaultValue} if it is absent. */
  static long readNumber(Context http, String name, long defaultValue, long max) {
    String text = QueryParameters.parseRequest(http).getValue(name);
    if (text == null) {
      return defaultValue;
    }
    Long value = Longs.tryParse(text);
    if (value == null || value < 1 || value > max) {
      throw new BadRequestResponse(
          "Parameter %s is '%s'; expected an integer from 1 to %d".formatted(name, text, max));
    }
    return value;
  }

  static boolean readFlag(Context http, String name) {
    String text = Objects.toString(QueryParameters.parseRequest(http).getValue(name), "false");
    if (!text.equals("true") && !text.equals("false")) {
      throw new BadRequestResponse(
          "Parameter %s is '%s'; expected true or false".formatted(name, text));
    }
    return text.equals("true");
  }
}
