package org.ruvale.transport;

import static java.util.Objects.requireNonNull;

import io.micrometer.core.instrument.Counter;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Consumer;
import org.ruvale.config.NodeDescriptor;
import org.ruvale.wire.AggregatorFailure;
import org.ruvale.wire.AggregatorSignal;

/** The streams of one session, over TLS connections. */
final class TlsSessionLinks implements SessionLinks {
  private final long sessionId;
  private final Mailbox mailbox;
  private final Map<NodeDescriptor, PeerLinks> linksByPeer;
  private final Counter sentBytes;
  private final Queue<PeerStream> streams = new ConcurrentLinkedQueue<>();

  TlsSessionLinks(
      long sessionId,
      Mailbox mailbox,
      Map<NodeDescriptor, PeerLinks> linksByPeer,
      Counter sentBytes) {
    this.sessionId = sessionId;
    this.mailbox = mailbox;
    this.linksByPeer = linksByPeer;
    this.sentBytes = sentBytes;
  }

  @Override
  public PeerStream openStream(NodeDescriptor peer, int lane) {
    var stream =
        new TlsPeerStream(
            new LaneHeader(sessionId, lane),
            mailbox,
            requireNonNull(linksByPeer.get(peer)),
            sentBytes);
    streams.add(stream);
    return stream;
  }

  @Override
  public void checkOpen() {
    mailbox.checkOpen();
  }

  @Override
  public void addEndListener(Consumer<SessionFailure> listener) {
    var _ = mailbox.getFailure().thenAccept(listener);
  }

  @Override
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

  @Override
  public void close() {
    if (!mailbox.getFailure().isDone()) {
      streams.forEach(PeerStream::finish);
    }
    mailbox.fail(new SessionFailure(AggregatorFailure.Kind.TRANSIENT, "the session has ended"));
  }
}
