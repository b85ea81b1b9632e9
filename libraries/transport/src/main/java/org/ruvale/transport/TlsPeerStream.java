package org.ruvale.transport;

import static java.util.Objects.requireNonNull;

import com.google.common.util.concurrent.Uninterruptibles;
import io.micrometer.core.instrument.Counter;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.channels.ClosedChannelException;
import java.time.Duration;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * An ordered byte stream to and from one worker. Each direction has a connection of its own from
 * its first byte until {@link #finish}, and the calling thread itself encrypts, writes, reads and
 * decrypts. One thread uses it at a time.
 */
final class TlsPeerStream implements PeerStream {
  /** A peer that aborts a session also closes its connections, and its signal has the cause. */
  private static final Duration ABORT_SIGNAL_TIMEOUT = Duration.ofMillis(500);

  private final LaneHeader header;
  private final Mailbox mailbox;
  private final PeerLinks links;
  private final String peer;
  private final Counter sentBytesCounter;
  private final AtomicReference<@Nullable TlsChannel> output = new AtomicReference<>();
  private Mailbox.@Nullable IncomingLane input;
  private long sentBytes;
  private long flushedBytes;
  private long receivedBytes;

  TlsPeerStream(LaneHeader header, Mailbox mailbox, PeerLinks links, Counter sentBytesCounter) {
    this.header = header;
    this.mailbox = mailbox;
    this.links = links;
    this.sentBytesCounter = sentBytesCounter;
    peer = links.getPeer().name();
    var _ = mailbox.getFailure().thenRun(this::closeOutput);
  }

  @Override
  public void send(MemorySegment bytes) {
    if (bytes.byteSize() == 0) {
      return;
    }
    try {
      TlsChannel channel = output.get();
      (channel == null ? openOutput() : channel).write(bytes);
    } catch (IOException e) {
      throw describeFailure(e);
    }
    sentBytes += bytes.byteSize();
  }

  @Override
  public void flush() {
    if (flushedBytes == sentBytes) {
      return;
    }
    try {
      TlsChannel channel = output.get();
      if (channel == null) {
        throw new ClosedChannelException();
      }
      channel.flush();
    } catch (IOException e) {
      throw describeFailure(e);
    }
    sentBytesCounter.increment((double) (sentBytes - flushedBytes));
    flushedBytes = sentBytes;
  }

  @Override
  public void receive(MemorySegment bytes) {
    if (bytes.byteSize() == 0) {
      return;
    }
    if (input == null) {
      input = mailbox.awaitLane(peer, header.lane());
    }
    try {
      input.channel().read(bytes);
    } catch (IOException e) {
      throw describeFailure(e);
    }
    receivedBytes += bytes.byteSize();
    links.recordActivity();
  }

  @Override
  public void finish() {
    TlsChannel channel = output.getAndSet(null);
    if (channel != null) {
      links.getPool().addConnection(channel, sentBytes);
    }
    if (input != null) {
      input.readBytes().complete(receivedBytes);
    }
  }

  private TlsChannel openOutput() throws IOException {
    mailbox.checkOpen();
    TlsChannel channel = links.getPool().takeConnection().orElse(null);
    if (channel == null) {
      channel = links.dial(this::setOutput);
    } else {
      setOutput(channel);
    }
    header.write(channel);
    return channel;
  }

  private void setOutput(TlsChannel channel) {
    output.set(channel);
    if (mailbox.getFailure().isDone()) {
      closeOutput();
    }
  }

  private void closeOutput() {
    TlsChannel channel = output.getAndSet(null);
    if (channel != null) {
      channel.close();
    }
  }

  private SessionFailure describeFailure(IOException error) {
    try {
      return requireNonNull(
          Uninterruptibles.getUninterruptibly(mailbox.getFailure(), ABORT_SIGNAL_TIMEOUT));
    } catch (ExecutionException | TimeoutException e) {
      // After a power loss, the peer's other connections are dead too, and nothing has closed them.
      links.getPool().closeConnections();
      return SessionFailure.forWorker(peer, "the connection failed: " + error);
    }
  }
}
