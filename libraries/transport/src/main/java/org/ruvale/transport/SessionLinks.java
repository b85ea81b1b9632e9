package org.ruvale.transport;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Consumer;
import org.ruvale.config.NodeDescriptor;

/** The streams of one session. The first failure on any of its workers fails all of them. */
public interface SessionLinks extends AutoCloseable {
  /** Opens the stream to and from {@code peer} on a non-negative {@code lane}, once. */
  PeerStream openStream(NodeDescriptor peer, int lane);

  /** Throws the session's failure, if it has one. */
  void checkOpen();

  /** Calls {@code listener}, which must not block, when the session fails or closes. */
  void addEndListener(Consumer<SessionFailure> listener);

  /** Fails the session here and on the peers, and returns its first failure. */
  SessionFailure abort(SessionFailure cause);

  /** Ends the session on this worker only; the peers can still read what it has sent. */
  @Override
  void close();

  /** Waits for {@code future}, or until the session fails; throws either failure unwrapped. */
  default <T> T awaitResult(CompletableFuture<T> future) {
    CompletableFuture<T> result = future.copy();
    addEndListener(result::completeExceptionally);
    try {
      return result.join();
    } catch (CompletionException e) {
      throw e.getCause() instanceof RuntimeException cause ? cause : e;
    }
  }
}
