package org.ruvale.config;

import com.google.common.net.HostAndPort;
import java.net.URI;

/**
 * One node of the network. It owns {@link #PORT_COUNT} consecutive ports, starting at {@code port}.
 *
 * @param organization the operator of the node; for a site replica, the site's name
 */
public record NodeDescriptor(String name, Role role, String organization, String host, int port) {
  public static final int PORT_COUNT = 4;

  /** The gRPC port. */
  public int rpcPort() {
    return port;
  }

  /** The port of Ratis (control) or of bulk TLS links (aggregators). */
  public int dataPort() {
    return port + 1;
  }

  /** The port of the HTTPS API (sites and gateways). */
  public int httpsPort() {
    return port + 2;
  }

  /** The plain HTTP port of health checks and metrics. */
  public int monitoringPort() {
    return port + 3;
  }

  public URI getHttpsUri() {
    return URI.create("https://" + HostAndPort.fromParts(host, httpsPort()));
  }
}
