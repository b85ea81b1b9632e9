package org.ruvale.control;

import java.time.InstantSource;
import org.ruvale.node.NodeContext;

/** Creates control members whose system clock a test sets. */
public final class TestControlNodes {
  private TestControlNodes() {}

  public static ControlNode createMember(NodeContext context, InstantSource systemClock) {
    return new ControlNode(context, systemClock);
  }
}
