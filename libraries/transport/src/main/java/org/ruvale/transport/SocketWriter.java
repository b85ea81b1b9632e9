package org.ruvale.transport;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.nio.channels.SocketChannel;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Writes to a non-blocking socket without waiting. What the lane's {@link SendWindow} or the kernel
 * does not accept is written in the background, so three parties that all write before they read
 * cannot deadlock.
 */
final class SocketWriter implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(SocketWriter.class);

  /** The window that a lane's writes pass, and the start of their query. */
  record Route(SendWindow window, long startMillis) {}

  /** Bytes that may be written when {@code grant} completes. */
  private record PendingWrite(ByteBuffer bytes, CompletableFuture<Void> grant) {}

  private final SocketChannel socket;

  /** While it is not empty, the background thread owns the socket. */
  private final Queue<PendingWrite> backlog = new ArrayDeque<>();

  private @Nullable Route route;

  SocketWriter(SocketChannel socket) {
    this.socket = socket;
  }

  synchronized void setRoute(Route laneRoute) {
    route = laneRoute;
  }

  /** Consumes {@code bytes}. */
  synchronized void write(ByteBuffer bytes) throws IOException {
    if (!socket.isOpen()) {
      throw new ClosedChannelException();
    }
    boolean flushed = backlog.isEmpty();
    CompletableFuture<Void> grant =
        route == null
            ? CompletableFuture.completedFuture(null)
            : route.window().acquireBytes(bytes.remaining(), route.startMillis());
    if (flushed && grant.isDone()) {
      socket.write(bytes);
    }
    if (bytes.hasRemaining()) {
      backlog.add(
          new PendingWrite(ByteBuffer.allocate(bytes.remaining()).put(bytes).flip(), grant));
      if (flushed) {
        Thread.startVirtualThread(this::writeBacklog);
      }
    }
  }

  synchronized boolean isFlushed() {
    return backlog.isEmpty();
  }

  @Override
  public void close() {
    try {
      socket.close();
    } catch (IOException e) {
      LOGGER.debug("closing a party link failed", e);
    }
  }

  private void writeBacklog() {
    try {
      socket.configureBlocking(true);
      for (PendingWrite next = findPendingWrite(); next != null; next = findPendingWrite()) {
        next.grant().join();
        socket.write(next.bytes());
      }
    } catch (IOException e) {
      LOGGER.debug("writing to a party link failed", e);
      close();
      synchronized (this) {
        backlog.forEach(write -> write.grant().cancel(false));
        backlog.clear();
      }
    }
  }

  /** Returns the next write, or else returns the socket to the writing thread. */
  private synchronized @Nullable PendingWrite findPendingWrite() throws IOException {
    if (!backlog.element().bytes().hasRemaining()) {
      backlog.remove();
    }
    if (backlog.isEmpty()) {
      socket.configureBlocking(false);
    }
    return backlog.peek();
  }
}
