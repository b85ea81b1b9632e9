package org.ruvale.node;

import java.nio.file.Path;

/** Gives a test the identity of a node, without its ports and its lock. */
public final class TestNodeContexts {
  private TestNodeContexts() {}

  public static NodeContext readContext(Path configFile) {
    return new NodeContext(configFile);
  }
}
