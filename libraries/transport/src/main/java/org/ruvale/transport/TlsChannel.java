package org.ruvale.transport;

import com.google.common.primitives.Longs;
import java.io.EOFException;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.net.InetSocketAddress;
import java.net.StandardSocketOptions;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.nio.channels.SocketChannel;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLEngineResult;
import javax.net.ssl.SSLEngineResult.HandshakeStatus;
import javax.net.ssl.SSLEngineResult.Status;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLPeerUnverifiedException;
import jdk.net.ExtendedSocketOptions;
import org.ruvale.config.NodeDescriptor;
import org.ruvale.config.Role;
import org.ruvale.security.Principal;
import org.ruvale.security.TlsIdentity;

/**
 * A mutual-TLS connection between two workers, which one thread uses at a time. Any thread may
 * close it. Unlike an {@code SSLSocket}, it can write without blocking, and it makes one system
 * call for several records.
 */
final class TlsChannel implements AutoCloseable {
  private static final int PROTOCOL_VERSION = 4;
  private static final long HANDSHAKE_TIMEOUT_SECONDS = 10;
  private static final int KEEPALIVE_SECONDS = 1;
  private static final int MAX_RECORD_BYTES = 17 * 1024;
  private static final int RECORDS_PER_SYSTEM_CALL = 4;

  /**
   * With its TLS overhead, a write fits one 64 KB TCP segment; see
   * journal/decisions/party-links.md.
   */
  private static final int RECORD_PLAINTEXT_BYTES = 63 * 1024 / RECORDS_PER_SYSTEM_CALL;

  private final SocketChannel socket;
  private final SocketWriter writer;
  private final TlsIdentity tls;
  private final SSLEngine engine;
  private final ByteBuffer outgoingPlaintext;
  private final ByteBuffer outgoingRecords;
  private final ByteBuffer incomingRecords;
  private final ByteBuffer incomingPlaintext = ByteBuffer.allocateDirect(MAX_RECORD_BYTES);
  private final MemorySegment incomingSegment = MemorySegment.ofBuffer(incomingPlaintext);
  private final MemorySegment outgoingSegment;
  private long writtenBytes;

  /** Shares flow from the side that dials, so each side has large buffers for one direction. */
  TlsChannel(SocketChannel socket, TlsIdentity tls, boolean dialing) {
    this.socket = socket;
    this.tls = tls;
    writer = new SocketWriter(socket);
    engine = tls.createEngine(dialing);
    int bulkBytes = RECORDS_PER_SYSTEM_CALL * MAX_RECORD_BYTES;
    outgoingPlaintext = ByteBuffer.allocateDirect(dialing ? RECORD_PLAINTEXT_BYTES : Long.BYTES);
    outgoingSegment = MemorySegment.ofBuffer(outgoingPlaintext);
    incomingPlaintext.flip();
    outgoingRecords = ByteBuffer.allocateDirect(dialing ? bulkBytes : MAX_RECORD_BYTES);
    incomingRecords = ByteBuffer.allocateDirect(dialing ? MAX_RECORD_BYTES : 2 * bulkBytes).flip();
  }

  /** Connects to {@code peer}. Afterwards neither reads nor writes block. */
  void dial(NodeDescriptor peer) throws IOException {
    socket
        .socket()
        .connect(
            new InetSocketAddress(peer.host(), peer.dataPort()),
            (int) TimeUnit.SECONDS.toMillis(HANDSHAKE_TIMEOUT_SECONDS));
    if (!authenticatePeer().equals(Principal.fromNode(peer))) {
      throw new SSLPeerUnverifiedException("the peer is not " + peer.name());
    }
    socket.configureBlocking(false);
  }

  /** Runs the handshake, and returns the peer if it is an aggregator of the network. */
  Principal authenticatePeer() throws IOException {
    CompletableFuture<Boolean> timedOut =
        new CompletableFuture<Boolean>()
            .completeOnTimeout(true, HANDSHAKE_TIMEOUT_SECONDS, TimeUnit.SECONDS);
    var _ =
        timedOut.thenAccept(expired -> {
          if (expired) {
            close();
          }
        });
    try {
      socket.setOption(StandardSocketOptions.TCP_NODELAY, true);
      enableKeepalive();
      runHandshake();
      Principal peer = tls.authenticatePeer(engine.getSession());
      if (peer.role() != Role.AGGREGATOR) {
        throw new SSLPeerUnverifiedException(peer.name() + " is not an aggregator");
      }
      writeLong(PROTOCOL_VERSION);
      long peerVersion = readLong();
      if (peerVersion != PROTOCOL_VERSION) {
        throw new IOException("link protocol " + peerVersion + ", expected " + PROTOCOL_VERSION);
      }
      return peer;
    } finally {
      timedOut.complete(false);
    }
  }

  /**
   * Throws if the peer's certificate has been revoked, or its node removed, since the handshake.
   */
  void checkMembership() throws SSLPeerUnverifiedException {
    tls.authenticatePeer(engine.getSession());
  }

  /** Appends {@code bytes}; the last of them are transmitted by {@link #flush}. */
  void write(MemorySegment bytes) throws IOException {
    for (long done = 0; done < bytes.byteSize(); ) {
      int position = outgoingPlaintext.position();
      int count = (int) Math.min(bytes.byteSize() - done, outgoingPlaintext.remaining());
      MemorySegment.copy(bytes, done, outgoingSegment, position, count);
      done += count;
      if (!outgoingPlaintext.position(position + count).hasRemaining()) {
        encryptRecord();
        if (outgoingRecords.remaining() < MAX_RECORD_BYTES) {
          flushRecords();
        }
      }
    }
    writtenBytes += bytes.byteSize();
  }

  void flush() throws IOException {
    encryptRecord();
    flushRecords();
  }

  /** Transmits {@code value} at once. */
  void writeLong(long value) throws IOException {
    write(MemorySegment.ofArray(Longs.toByteArray(value)));
    flush();
  }

  /** Fills {@code bytes}. A dialed channel needs {@link #pollInput} first. */
  void read(MemorySegment bytes) throws IOException {
    for (long done = 0; done < bytes.byteSize(); ) {
      if (!pollInput()) {
        throw new EOFException("the peer sent " + done + " of " + bytes.byteSize() + " bytes");
      }
      int position = incomingPlaintext.position();
      int count = (int) Math.min(bytes.byteSize() - done, incomingPlaintext.remaining());
      MemorySegment.copy(incomingSegment, position, bytes, done, count);
      incomingPlaintext.position(position + count);
      done += count;
    }
  }

  long readLong() throws IOException {
    byte[] bytes = new byte[Long.BYTES];
    read(MemorySegment.ofArray(bytes));
    return Longs.fromByteArray(bytes);
  }

  /** Returns whether a byte can be read. It throws if the peer has closed the connection. */
  boolean pollInput() throws IOException {
    while (!incomingPlaintext.hasRemaining()) {
      if (!decryptRecord()) {
        return false;
      }
      if (engine.getHandshakeStatus() != HandshakeStatus.NOT_HANDSHAKING) {
        throw new SSLException("the peer started another handshake");
      }
    }
    return true;
  }

  /**
   * Returns whether the kernel has accepted all written bytes. Only then may the channel be read.
   */
  boolean isFlushed() {
    return writer.isFlushed();
  }

  long getWrittenBytes() {
    return writtenBytes;
  }

  /** Closes the socket, without a TLS alert that a paused peer could block. */
  @Override
  public void close() {
    writer.close();
  }

  /**
   * A peer that loses power closes no connection, and a lane that reused one would lose its first
   * bytes and wait until the query's deadline. A probe finds that out before the peer has
   * restarted.
   */
  private void enableKeepalive() throws IOException {
    socket
        .setOption(StandardSocketOptions.SO_KEEPALIVE, true)
        .setOption(ExtendedSocketOptions.TCP_KEEPIDLE, KEEPALIVE_SECONDS)
        .setOption(ExtendedSocketOptions.TCP_KEEPINTERVAL, KEEPALIVE_SECONDS);
  }

  /**
   * Wraps in every step: after a task, BoringSSL reports NEED_UNWRAP although it must send first.
   */
  private void runHandshake() throws IOException {
    engine.beginHandshake();
    while (true) {
      SSLEngineResult result = checkOpen(engine.wrap(ByteBuffer.allocate(0), outgoingRecords));
      flushRecords();
      switch (result.getHandshakeStatus()) {
        case NEED_WRAP -> {}
        case NEED_UNWRAP, NEED_UNWRAP_AGAIN -> decryptRecord();
        case NEED_TASK -> Optional.ofNullable(engine.getDelegatedTask()).ifPresent(Runnable::run);
        case FINISHED, NOT_HANDSHAKING -> {
          return;
        }
      }
    }
  }

  private void encryptRecord() throws IOException {
    outgoingPlaintext.flip();
    while (outgoingPlaintext.hasRemaining()) {
      SSLEngineResult result = checkOpen(engine.wrap(outgoingPlaintext, outgoingRecords));
      if (result.getStatus() == Status.BUFFER_OVERFLOW) {
        flushRecords();
      }
    }
    outgoingPlaintext.clear();
  }

  private void flushRecords() throws IOException {
    writer.write(outgoingRecords.flip());
    outgoingRecords.clear();
  }

  /** Decrypts a record or reads more of it; returns false if a non-blocking socket has no data. */
  private boolean decryptRecord() throws IOException {
    if (!socket.isOpen()) {
      throw new ClosedChannelException();
    }
    if (incomingRecords.hasRemaining()) {
      SSLEngineResult result = engine.unwrap(incomingRecords, incomingPlaintext.compact());
      incomingPlaintext.flip();
      if (checkOpen(result).getStatus() != Status.BUFFER_UNDERFLOW) {
        return true;
      }
    }
    int count = socket.read(incomingRecords.compact());
    incomingRecords.flip();
    if (count < 0) {
      throw new EOFException("the peer closed the connection");
    }
    return count > 0;
  }

  private static SSLEngineResult checkOpen(SSLEngineResult result) throws EOFException {
    if (result.getStatus() == Status.CLOSED) {
      throw new EOFException("the TLS session is closed");
    }
    return result;
  }
}
