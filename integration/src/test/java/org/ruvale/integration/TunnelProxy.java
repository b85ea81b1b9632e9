package org.ruvale.integration;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.util.Base64;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;

/** An HTTP proxy on loopback that requires a password, and tunnels to the given servers only. */
final class TunnelProxy implements AutoCloseable {
  private static final String CREDENTIALS =
      Base64.getEncoder().encodeToString("user:p@ss".getBytes(ISO_8859_1));

  final AtomicInteger tunnelCount = new AtomicInteger();
  private final ServerSocket listener = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
  private final List<URI> servers;

  TunnelProxy(List<URI> servers) throws IOException {
    this.servers = servers;
    startTask(() -> {
      while (!listener.isClosed()) {
        Socket client = listener.accept();
        startTask(() -> serveClient(client));
      }
    });
  }

  String getUrl() {
    return "http://user:p%40ss@127.0.0.1:" + listener.getLocalPort();
  }

  private void serveClient(Socket client) throws IOException {
    try (client) {
      String head = readRequestHead(client.getInputStream());
      if (!head.contains("Basic " + CREDENTIALS)) {
        sendResponseHead(
            client,
            "407 Unauthorized\r\nProxy-Authenticate: Basic realm=\"proxy\"\r\nContent-Length: 0\r\nConnection: close");
        return;
      }
      URI target =
          servers.stream()
              .filter(server -> head.startsWith("CONNECT " + server.getAuthority() + " "))
              .findFirst()
              .orElseThrow();
      try (Socket server = new Socket(InetAddress.getLoopbackAddress(), target.getPort())) {
        tunnelCount.incrementAndGet();
        sendResponseHead(client, "200 OK");
        startTask(() -> server.getInputStream().transferTo(client.getOutputStream()));
        client.getInputStream().transferTo(server.getOutputStream());
      }
    }
  }

  private static String readRequestHead(InputStream input) throws IOException {
    StringBuilder head = new StringBuilder();
    for (int octet; head.indexOf("\r\n\r\n") < 0 && (octet = input.read()) >= 0; ) {
      head.append((char) octet);
    }
    return head.toString();
  }

  private static void sendResponseHead(Socket client, String head) throws IOException {
    client.getOutputStream().write(("HTTP/1.1 " + head + "\r\n\r\n").getBytes(ISO_8859_1));
  }

  private interface SocketTask {
    void run() throws IOException;
  }

  private static void startTask(SocketTask task) {
    Thread.startVirtualThread(() -> {
      try {
        task.run();
      } catch (IOException e) {
        // A closed socket ends the task.
      }
    });
  }

  @Override
  public void close() throws IOException {
    listener.close();
  }
}
