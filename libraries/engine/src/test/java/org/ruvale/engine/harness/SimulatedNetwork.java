package org.ruvale.engine.harness;

import com.google.common.util.concurrent.AtomicLongMap;
import com.google.common.util.concurrent.Uninterruptibles;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.ruvale.config.NodeDescriptor;
import org.ruvale.transport.PeerStream;
import org.ruvale.transport.SessionFailure;
import org.ruvale.transport.SessionLinks;
import org.ruvale.wire.AggregatorFailure.Kind;

/**
 * Party links in memory. A message between two operators queues on its sender's uplink, which all
 * workers of that operator share, and then takes the path's delay in real time.
 */
public final class SimulatedNetwork {
  /** The links between operators. */
  public record Path(Duration roundTrip, double bytesPerSecond) {
    public static final Path INSTANT = new Path(Duration.ZERO, Double.POSITIVE_INFINITY);
  }

  private record Message(byte[] bytes, long arrivalNanos) {}

  private record EndpointKey(long sessionId, String worker) {}

  private record LaneKey(String sender, int lane) {}

  private static final Message END = new Message(new byte[0], 0);

  private final Path path;
  private final Map<EndpointKey, Endpoint> endpoints = new ConcurrentHashMap<>();
  private final Map<String, Long> uplinkIdleNanos = new ConcurrentHashMap<>();
  private final AtomicLongMap<String> sentBytesByOperator = AtomicLongMap.create();
  private final Set<String> killedWorkers = ConcurrentHashMap.newKeySet();

  public SimulatedNetwork(Path path) {
    this.path = path;
  }

  /** Returns the most bytes that one operator has sent to the others. */
  public long countSentBytes() {
    return sentBytesByOperator.asMap().values().stream().reduce(0L, Math::max);
  }

  /** Fails the present and future sessions of {@code worker}, on all of their workers. */
  public void killWorker(NodeDescriptor worker) {
    killedWorkers.add(worker.name());
    endpoints.values().forEach(Endpoint::failIfKilled);
  }

  public SessionLinks openSession(NodeDescriptor self, long sessionId, List<NodeDescriptor> peers) {
    Endpoint endpoint = getEndpoint(sessionId, self);
    endpoint.peers = peers;
    endpoint.failIfKilled();
    return endpoint;
  }

  private Endpoint getEndpoint(long sessionId, NodeDescriptor worker) {
    return endpoints.computeIfAbsent(
        new EndpointKey(sessionId, worker.name()), _ -> new Endpoint(sessionId, worker));
  }

  /** Returns the arrival time of {@code byteCount} bytes. */
  private long transmitBytes(NodeDescriptor sender, NodeDescriptor receiver, int byteCount) {
    long nowNanos = System.nanoTime();
    if (sender.organization().equals(receiver.organization())) {
      return nowNanos;
    }
    sentBytesByOperator.addAndGet(sender.organization(), byteCount);
    long durationNanos = (long) (1e9 * byteCount / path.bytesPerSecond());
    return uplinkIdleNanos.merge(
            sender.organization(),
            nowNanos + durationNanos,
            (idleNanos, _) -> Math.max(idleNanos, nowNanos) + durationNanos)
        + path.roundTrip().toNanos() / 2;
  }

  /** One worker's end of a session. Messages can arrive before the worker opens it. */
  private final class Endpoint implements SessionLinks {
    private final long sessionId;
    private final NodeDescriptor self;
    private final CompletableFuture<SessionFailure> failure = new CompletableFuture<>();
    private final Map<LaneKey, BlockingQueue<Message>> inboxes = new ConcurrentHashMap<>();
    private volatile List<NodeDescriptor> peers = List.of();

    Endpoint(long sessionId, NodeDescriptor self) {
      this.sessionId = sessionId;
      this.self = self;
    }

    @Override
    public PeerStream openStream(NodeDescriptor peer, int lane) {
      BlockingQueue<Message> inbox = getInbox(peer, lane);
      addEndListener(_ -> inbox.add(END));
      return new LaneStream(this, peer, inbox, getEndpoint(sessionId, peer).getInbox(self, lane));
    }

    @Override
    public void checkOpen() {
      if (failure.isDone()) {
        throw failure.resultNow();
      }
    }

    @Override
    public void addEndListener(Consumer<SessionFailure> listener) {
      var _ = failure.thenAccept(listener);
    }

    @Override
    public SessionFailure abort(SessionFailure cause) {
      failure.complete(cause);
      peers.forEach(peer -> getEndpoint(sessionId, peer).failure.complete(failure.resultNow()));
      return failure.resultNow();
    }

    @Override
    public void close() {
      failure.complete(new SessionFailure(Kind.TRANSIENT, "the session has ended"));
    }

    private BlockingQueue<Message> getInbox(NodeDescriptor sender, int lane) {
      return inboxes.computeIfAbsent(
          new LaneKey(sender.name(), lane), _ -> new LinkedBlockingQueue<>());
    }

    private void failIfKilled() {
      Stream.concat(Stream.of(self), peers.stream())
          .map(NodeDescriptor::name)
          .filter(killedWorkers::contains)
          .forEach(name -> failure.complete(SessionFailure.forWorker(name, "was killed")));
    }
  }

  private final class LaneStream implements PeerStream {
    private final Endpoint endpoint;
    private final NodeDescriptor peer;
    private final BlockingQueue<Message> inbox;
    private final BlockingQueue<Message> outbox;
    private final List<byte[]> unflushed = new ArrayList<>();
    private MemorySegment unread = MemorySegment.NULL;

    LaneStream(
        Endpoint endpoint,
        NodeDescriptor peer,
        BlockingQueue<Message> inbox,
        BlockingQueue<Message> outbox) {
      this.endpoint = endpoint;
      this.peer = peer;
      this.inbox = inbox;
      this.outbox = outbox;
    }

    @Override
    public void send(MemorySegment bytes) {
      if (bytes.byteSize() > 0) {
        endpoint.checkOpen();
        unflushed.add(bytes.toArray(ValueLayout.JAVA_BYTE));
      }
    }

    @Override
    public void flush() {
      for (byte[] bytes : unflushed) {
        outbox.add(new Message(bytes, transmitBytes(endpoint.self, peer, bytes.length)));
      }
      unflushed.clear();
    }

    @Override
    public void receive(MemorySegment bytes) {
      for (long offset = 0; offset < bytes.byteSize(); ) {
        if (unread.byteSize() == 0) {
          endpoint.checkOpen();
          Message message = Uninterruptibles.takeUninterruptibly(inbox);
          endpoint.checkOpen();
          for (long nanos; (nanos = message.arrivalNanos() - System.nanoTime()) > 0; ) {
            LockSupport.parkNanos(nanos);
          }
          unread = MemorySegment.ofArray(message.bytes());
        }
        long length = Math.min(bytes.byteSize() - offset, unread.byteSize());
        MemorySegment.copy(unread, 0, bytes, offset, length);
        unread = unread.asSlice(length);
        offset += length;
      }
    }

    @Override
    public void finish() {}
  }
}
