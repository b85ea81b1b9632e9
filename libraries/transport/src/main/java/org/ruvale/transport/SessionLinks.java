package org.ruvale.transport;

import static java.util.Objects.requireNonNull;

import io.micrometer.core.instrument.Counter;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Consumer;
import org.ruvale.config.NodeDescriptor;
import org.ruvale.wire.AggregatorFailure;
import org.ruvale.wire.AggregatorSignal;

/** The streams of one session. The first failure on any of its workers fails all of them. */
public final class SessionLinks implements AutoCloseable {
  private final long sessionId;
  private final Mailbox mailbox;
  private final Map<NodeDescriptor, PeerLinks> linksByPeer;
  private final Counter sentBytes;
  private final Queue<PeerStream> streams = new ConcurrentLinkedQueue<>();

  SessionLinks(
      long sessionId,
      Mailbox mailbox,
      Map<NodeDescriptor, PeerLinks> linksByPeer,
      Counter sentBytes) {
    this.sessionId = sessionId;
    this.mailbox = mailbox;
    this.linksByPeer = linksByPeer;
    this.sentBytes = sentBytes;
  }

  /** Opens the stream to and from {@code peer} on a non-negative {@code lane}, once. */
  public PeerStream openStream(NodeDescriptor peer, int lane) {
    var stream =
        new PeerStream(
            new LaneHeader(sessionId, lane),
            mailbox,
            requireNonNull(linksByPeer.get(peer)),
            sentBytes);
    streams.add(stream);
    return stream;
  }

  /** Throws the session's failure, if it has one. */
  public void checkOpen() {
    mailbox.checkOpen();
  }

  /** Calls {@code listener}, which must not block, when the session fails or closes. */
  public void addEndListener(Consumer<SessionFailure> listener) {
    var _ = mailbox.getFailure().thenAccept(listener);
  }

  /** Waits for {@code future}, or until the session fails; throws either failure unwrapped. */
  public <T> T awaitResult(CompletableFuture<T> future) {
    CompletableFuture<T> result = future.copy();
    addEndListener(result::completeExceptionally);
    try {
      return result.join();
    } catch (CompletionException e) {
      throw e.getCause() instanceof RuntimeException cause ? cause : e;
    }
  }

  /** Fails the session here and on the peers, and returns its first failure. */
  public SessionFailure abort(SessionFailure cause) {
    mailbox.fail(cause);
    SessionFailure firstFailure = mailbox.getFailure().resultNow();
    var signal =
        AggregatorSignal.newBuilder()
            .setSessionId(sessionId)
            .setFailure(firstFailure.getFailure())
            .build();
    linksByPeer.values().forEach(links -> links.sendSignal(signal));
    return firstFailure;
  }

  /** Ends the session on this worker only; the peers can still read what it has sent. */
  @Override
  public void close() {
    if (!mailbox.getFailure().isDone()) {
      streams.forEach(PeerStream::finish);
    }
    mailbox.fail(new SessionFailure(AggregatorFailure.Kind.TRANSIENT, "the session has ended"));
  }
}
