package org.ruvale.error;

import static org.assertj.core.api.Assertions.assertThat;

import io.javalin.Javalin;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import org.junit.jupiter.api.Test;

class ProblemTest {
  @Test
  void nodeThatControlRefusesIsUnavailableToClients() throws Exception {
    Problem problem = Problem.fromCode(ErrorCode.FORBIDDEN, "gateway-1 is no member");
    Javalin server =
        Javalin.create(config -> config.routes.get("/", problem::sendResponse))
            .start("127.0.0.1", 0);
    try (HttpClient client = HttpClient.newHttpClient()) {
      HttpResponse<String> response =
          client.send(
              HttpRequest.newBuilder(URI.create("http://127.0.0.1:" + server.port())).build(),
              HttpResponse.BodyHandlers.ofString());

      assertThat(response.statusCode()).isEqualTo(503);
      assertThat(response.body()).contains("\"code\":\"unavailable\"", "gateway-1 is no member");
    } finally {
      server.stop();
    }
  }
}
