package org.ruvale.version;

/** The versions of this release and of its protocols. */
public final class Versions {
  public static final String RELEASE = "0.3.0";

  /**
   * Nodes refuse calls of another protocol version. Raise it when two releases cannot interoperate.
   */
  public static final String PROTOCOL = "4";

  private Versions() {}
}
