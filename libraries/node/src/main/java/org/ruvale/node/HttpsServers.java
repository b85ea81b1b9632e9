package org.ruvale.node;

import io.javalin.Javalin;
import io.javalin.config.JavalinConfig;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.function.Consumer;
import org.eclipse.jetty.server.HttpConnectionFactory;
import org.eclipse.jetty.server.SecureRequestCustomizer;
import org.eclipse.jetty.server.ServerConnector;
import org.eclipse.jetty.server.SslConnectionFactory;
import org.eclipse.jetty.util.ssl.SslContextFactory;
import org.ruvale.security.TlsIdentity;

/** Builds the HTTPS servers of sites and gateways. Their users authenticate with bearer tokens. */
final class HttpsServers {
  private static final Duration IDLE_TIMEOUT = Duration.ofMinutes(5);

  /** Bounds the memory of stalled connections. At this count, idle ones get the short timeout. */
  private static final int MAX_CONNECTION_COUNT = 4096;

  private static final Duration SHORT_IDLE_TIMEOUT = Duration.ofSeconds(5);

  private HttpsServers() {}

  static Javalin create(
      InetSocketAddress address, TlsIdentity identity, Consumer<JavalinConfig> configureRoutes) {
    return Javalin.create(config -> {
      config.startup.showJavalinBanner = false;
      config.startup.showOldJavalinVersionWarning = false;
      config.jetty.addConnector((server, http) -> {
        SslContextFactory.Server tls = new SslContextFactory.Server();
        tls.setSslContext(identity.getSslContext());
        http.addCustomizer(new SecureRequestCustomizer(false));
        ServerConnector connector =
            new ServerConnector(
                server,
                1,
                1,
                new SslConnectionFactory(tls, "HTTP/1.1"),
                new HttpConnectionFactory(http));
        connector.setHost(address.getHostString());
        connector.setPort(address.getPort());
        connector.setAcceptQueueSize(1024);
        connector.setIdleTimeout(IDLE_TIMEOUT.toMillis());
        server.addBean(new ConnectionLimit(connector, MAX_CONNECTION_COUNT, SHORT_IDLE_TIMEOUT));
        return connector;
      });
      configureRoutes.accept(config);
    });
  }
}
