package org.ruvale.transport;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.nio.channels.SocketChannel;
import java.util.ArrayDeque;
import java.util.Queue;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Writes to a non-blocking socket without waiting. What the kernel does not accept is written in
 * the background, so three parties that all write before they read cannot deadlock.
 */
final class SocketWriter implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(SocketWriter.class);

  private final SocketChannel socket;

  /** While it is not empty, the background thread owns the socket. */
  private final Queue<ByteBuffer> backlog = new ArrayDeque<>();

  SocketWriter(SocketChannel socket) {
    this.socket = socket;
  }

  /** Consumes {@code bytes}. */
  synchronized void write(ByteBuffer bytes) throws IOException {
    if (!socket.isOpen()) {
      throw new ClosedChannelException();
    }
    boolean flushed = backlog.isEmpty();
    if (flushed) {
      socket.write(bytes);
    }
    if (bytes.hasRemaining()) {
      backlog.add(ByteBuffer.allocate(bytes.remaining()).put(bytes).flip());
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
      for (ByteBuffer bytes = findUnwrittenBuffer(); bytes != null; bytes = findUnwrittenBuffer()) {
        socket.write(bytes);
      }
    } catch (IOException e) {
      LOGGER.debug("writing to a party link failed", e);
      close();
      synchronized (this) {
        backlog.clear();
      }
    }
  }

  /** Returns the next buffer, or else returns the socket to the writing thread. */
  private synchronized @Nullable ByteBuffer findUnwrittenBuffer() throws IOException {
    if (!backlog.element().hasRemaining()) {
      backlog.remove();
    }
    if (backlog.isEmpty()) {
      socket.configureBlocking(false);
    }
    return backlog.peek();
  }
}
