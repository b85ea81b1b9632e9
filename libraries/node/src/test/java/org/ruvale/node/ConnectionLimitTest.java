package org.ruvale.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.javalin.Javalin;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.time.Duration;
import java.util.concurrent.CountDownLatch;
import org.eclipse.jetty.server.HttpConnectionFactory;
import org.eclipse.jetty.server.ServerConnector;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class ConnectionLimitTest {
  private static final Duration SHORT_IDLE_TIMEOUT = Duration.ofMillis(200);

  @Test
  @Timeout(120)
  void closesIdleConnectionsAtTheLimitButNotAPausedUpload() throws Exception {
    var uploadStarted = new CountDownLatch(1);
    Javalin server =
        Javalin.create(
                config -> {
                  config.jetty.addConnector((jetty, http) -> {
                    var connector =
                        new ServerConnector(jetty, 1, 1, new HttpConnectionFactory(http));
                    connector.setHost(InetAddress.getLoopbackAddress().getHostAddress());
                    connector.setIdleTimeout(Duration.ofMinutes(5).toMillis());
                    jetty.addBean(new ConnectionLimit(connector, 3, SHORT_IDLE_TIMEOUT));
                    return connector;
                  });
                  config.routes.get("/", request -> request.result("pong"));
                  config.routes.post(
                      "/",
                      request -> {
                        ConnectionLimit.exemptConnection(request);
                        uploadStarted.countDown();
                        request.result(request.body());
                      });
                })
            .start();
    try (Socket upload = openSocket(server);
        Socket idle = openSocket(server)) {
      sendText(upload, "POST / HTTP/1.1\r\nHost: a\r\nConnection: close\r\n");
      sendText(upload, "Content-Length: 12\r\n\r\nfirst ");
      uploadStarted.await();
      sendText(idle, "GET / HTTP/1.1\r\nHost: a\r\n\r\n");
      assertThat(idle.getInputStream().read()).isEqualTo('H');
      Thread.sleep(SHORT_IDLE_TIMEOUT.multipliedBy(2));

      try (Socket _ = openSocket(server)) {
        // This returns when the server closes the connection.
        assertThat(readResponse(idle)).endsWith("pong");
        Thread.sleep(SHORT_IDLE_TIMEOUT.multipliedBy(2));
        sendText(upload, "second");
        assertThat(readResponse(upload)).startsWith("HTTP/1.1 200").endsWith("first second");
      }
    } finally {
      server.stop();
    }
  }

  private static Socket openSocket(Javalin server) throws IOException {
    var socket = new Socket(InetAddress.getLoopbackAddress(), server.port());
    socket.setSoTimeout(60_000);
    return socket;
  }

  private static void sendText(Socket socket, String text) throws IOException {
    socket.getOutputStream().write(text.getBytes(UTF_8));
  }

  private static String readResponse(Socket socket) throws IOException {
    return new String(socket.getInputStream().readAllBytes(), UTF_8);
  }
}
