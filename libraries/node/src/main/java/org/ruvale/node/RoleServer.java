package org.ruvale.node;

import java.io.IOException;
import java.util.Map;

/** One role, running in a node process. */
public interface RoleServer extends AutoCloseable {
  /** Registers services and starts background work. It must not wait for other nodes. */
  void start() throws IOException;

  /** Returns whether the node has caught up and serves requests. It must not block. */
  boolean isReady();

  /** Returns JSON-serializable details for operators. They must hold no identifier or secret. */
  default Map<String, Object> getStatusDetails() {
    return Map.of();
  }

  @Override
  void close();
}
