package org.ruvale.transport;

import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Iterator;
import java.util.Optional;
import org.slf4j.LoggerFactory;

/**
 * The outgoing connections to one worker that no lane writes to. When the receiver has finished a
 * lane, it acknowledges the number of bytes that it has read. A connection is reused only if that
 * number is right, so a lane never waits behind another one or sees its bytes.
 */
final class ConnectionPool {
  private static final int MAX_CONNECTION_COUNT = 128;

  /** Well below the 2^24.5 records that RFC 8446 allows for one AES-GCM key. */
  private static final long MAX_BYTES_PER_CONNECTION = 32L << 30;

  private record Entry(TlsChannel channel, long laneBytes) {}

  /** The most recently used first, whose congestion window is the largest. */
  private final Deque<Entry> entries = new ArrayDeque<>();

  /** Removes a connection that is ready for another lane, if there is one. */
  synchronized Optional<TlsChannel> takeConnection() {
    for (Iterator<Entry> iterator = entries.iterator(); iterator.hasNext(); ) {
      Entry entry = iterator.next();
      TlsChannel channel = entry.channel();
      try {
        if (!channel.isFlushed() || !channel.pollInput()) {
          continue;
        }
        // The second poll throws if the peer has restarted since its acknowledgement.
        if (channel.readLong() == entry.laneBytes()
            && !channel.pollInput()
            && channel.getWrittenBytes() < MAX_BYTES_PER_CONNECTION) {
          iterator.remove();
          return Optional.of(channel);
        }
      } catch (IOException e) {
        LoggerFactory.getLogger(ConnectionPool.class).debug("an idle party link has ended", e);
      }
      iterator.remove();
      channel.close();
    }
    return Optional.empty();
  }

  /** Takes back a connection whose lane has sent {@code laneBytes}. */
  synchronized void addConnection(TlsChannel channel, long laneBytes) {
    entries.addFirst(new Entry(channel, laneBytes));
    if (entries.size() > MAX_CONNECTION_COUNT && entries.getLast().channel().isFlushed()) {
      entries.removeLast().channel().close();
    }
  }

  synchronized void closeConnections() {
    entries.forEach(entry -> entry.channel().close());
    entries.clear();
  }
}
