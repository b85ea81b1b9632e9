package org.ruvale.engine;

import java.util.List;
import org.ruvale.config.NodeDescriptor;
import org.ruvale.transport.SessionLinks;

/** A worker's end of the party links. */
@FunctionalInterface
public interface LinkSource {
  /** Opens the links of a session. Only {@code peers} can send to it or abort it. */
  SessionLinks openSession(long sessionId, List<NodeDescriptor> peers);
}
