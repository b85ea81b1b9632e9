package org.ruvale.rpc;

import static java.util.Objects.requireNonNull;

import io.grpc.Context;
import org.ruvale.security.Principal;

/** Access to the authenticated caller of the current RPC. */
public final class Caller {
  static final Context.Key<Principal> KEY = Context.key("caller");

  private Caller() {}

  /** Returns the caller; valid only on the thread that runs the RPC handler. */
  public static Principal get() {
    return requireNonNull(KEY.get(), "no RPC is running on this thread");
  }
}
