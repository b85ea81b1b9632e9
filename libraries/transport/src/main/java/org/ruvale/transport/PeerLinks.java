package org.ruvale.transport;

import com.google.common.base.Ticker;
import com.google.common.primitives.Bytes;
import com.google.common.primitives.Longs;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.channels.SocketChannel;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.ruvale.config.NodeDescriptor;
import org.ruvale.node.FailureDetector;
import org.ruvale.security.TlsIdentity;
import org.ruvale.wire.AggregatorSignal;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The outgoing connections to one worker: one for each running lane, and one for signals. */
final class PeerLinks {
  private static final Logger LOGGER = LoggerFactory.getLogger(PeerLinks.class);

  private final NodeDescriptor peer;
  private final TlsIdentity tls;
  private final ConnectionPool pool = new ConnectionPool();
  private final ReentrantLock signalLock = new ReentrantLock();
  private volatile @Nullable TlsChannel signalChannel;
  private final FailureDetector detector;
  private final RoundTripMeter roundTrips;
  private volatile boolean hasActivity;

  PeerLinks(NodeDescriptor peer, TlsIdentity tls, Ticker ticker, FailureDetector detector) {
    roundTrips = new RoundTripMeter(ticker);
    this.detector = detector;
    this.peer = peer;
    this.tls = tls;
  }

  NodeDescriptor getPeer() {
    return peer;
  }

  RoundTripMeter getRoundTrips() {
    return roundTrips;
  }

  ConnectionPool getPool() {
    return pool;
  }

  /**
   * Any bytes from the peer count as a heartbeat, because pings queue behind data on a full link.
   */
  void recordActivity() {
    if (!hasActivity) {
      hasActivity = true;
    }
  }

  /** Returns the peer's detector, with the activity since the last call. */
  FailureDetector updateDetector() {
    if (hasActivity) {
      hasActivity = false;
      detector.recordHeartbeat();
    }
    return detector;
  }

  /** Restarts the timeout when pings begin. */
  void restartDetector() {
    hasActivity = false;
    detector.restartTimeout();
  }

  /** Dials the peer. {@code onCreated} gets the channel first, so that it can abort the dial. */
  TlsChannel dial(Consumer<TlsChannel> onCreated) throws IOException {
    TlsChannel channel = new TlsChannel(SocketChannel.open(), tls, true);
    try {
      onCreated.accept(channel);
      channel.dial(peer);
      return channel;
    } catch (IOException | RuntimeException e) {
      channel.close();
      throw e;
    }
  }

  /** Sends a signal in the background. The receiver's timeout covers a loss. */
  void sendSignal(AggregatorSignal signal) {
    if (signal.hasFailure() || !signalLock.isLocked()) {
      Thread.startVirtualThread(() -> writeSignal(signal.toByteArray()));
    }
  }

  /** Closes the connections that no lane uses. */
  void disconnect() {
    pool.closeConnections();
    closeSignalChannel();
  }

  private void writeSignal(byte[] signal) {
    signalLock.lock();
    try {
      TlsChannel channel = signalChannel;
      if (channel == null || !isConnected(channel)) {
        closeSignalChannel();
        channel = dial(created -> signalChannel = created);
        LaneHeader.SIGNALS.write(channel);
      }
      byte[] framed = Bytes.concat(Longs.toByteArray(signal.length), signal);
      channel.write(MemorySegment.ofArray(framed));
      channel.flush();
    } catch (IOException e) {
      LOGGER.debug("no signal reached {}", peer.name(), e);
      closeSignalChannel();
    } finally {
      signalLock.unlock();
    }
  }

  /** Without this check, the first signal after the peer's restart would be lost. */
  private static boolean isConnected(TlsChannel channel) {
    try {
      return channel.isFlushed() && !channel.pollInput();
    } catch (IOException e) {
      return false;
    }
  }

  private void closeSignalChannel() {
    TlsChannel channel = signalChannel;
    if (channel != null) {
      channel.close();
    }
  }
}
