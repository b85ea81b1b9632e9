package org.ruvale.node;

import io.javalin.http.Context;
import java.time.Duration;
import java.util.Collections;
import java.util.Set;
import java.util.WeakHashMap;
import org.eclipse.jetty.ee10.servlet.ServletContextRequest;
import org.eclipse.jetty.io.EndPoint;
import org.eclipse.jetty.server.ConnectionMetaData;
import org.eclipse.jetty.server.NetworkConnectionLimit;
import org.eclipse.jetty.server.ServerConnector;

/**
 * Stops accepting connections at a maximum count, and then gives the idle ones a short timeout.
 * Jetty's own short timeout has no exemptions, and would end an authenticated upload that pauses.
 */
public final class ConnectionLimit extends NetworkConnectionLimit {
  private final ServerConnector connector;
  private final Duration shortIdleTimeout;

  /** Guarded by itself. The keys are weak, so that a closed connection needs no removal. */
  private final Set<EndPoint> exemptEndPoints = Collections.newSetFromMap(new WeakHashMap<>());

  ConnectionLimit(ServerConnector connector, int maxConnectionCount, Duration shortIdleTimeout) {
    super(maxConnectionCount, connector);
    this.connector = connector;
    this.shortIdleTimeout = shortIdleTimeout;
  }

  /** Lets the connection of the authenticated {@code request} keep the usual idle timeout. */
  public static void exemptConnection(Context request) {
    ConnectionMetaData connection =
        ServletContextRequest.getServletContextRequest(request.req()).getConnectionMetaData();
    EndPoint endPoint = connection.getConnection().getEndPoint();
    // The connector lists the endpoints of sockets, which those of TLS wrap.
    while (endPoint instanceof EndPoint.Wrapper wrapper) {
      endPoint = wrapper.unwrap();
    }
    ConnectionLimit limit = connection.getConnector().getServer().getBean(ConnectionLimit.class);
    synchronized (limit.exemptEndPoints) {
      limit.exemptEndPoints.add(endPoint);
      endPoint.setIdleTimeout(limit.connector.getIdleTimeout());
    }
  }

  @Override
  protected void limit() {
    super.limit();
    setIdleTimeouts(shortIdleTimeout.toMillis());
  }

  @Override
  protected void unlimit() {
    super.unlimit();
    setIdleTimeouts(connector.getIdleTimeout());
  }

  private void setIdleTimeouts(long timeoutMillis) {
    synchronized (exemptEndPoints) {
      for (EndPoint endPoint : connector.getConnectedEndPoints()) {
        if (!exemptEndPoints.contains(endPoint)) {
          endPoint.setIdleTimeout(timeoutMillis);
        }
      }
    }
  }
}
