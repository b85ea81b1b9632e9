package org.ruvale.engine;

import java.util.concurrent.CompletableFuture;
import org.ruvale.wire.AggregatorEvent;

/** A worker's end of a gateway's call, which lasts for one attempt. Thread-safe. */
public interface GatewayLink {
  /** Completes at the call's end, with whether the gateway has closed it normally. */
  CompletableFuture<Boolean> getEnd();

  /** Reports on the session with {@code id}. Drops the event if the call has ended. */
  void sendEvent(long id, AggregatorEvent.Builder event);
}
