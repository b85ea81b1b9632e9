package org.ruvale.transport;

import com.google.common.primitives.Ints;
import java.lang.foreign.MemorySegment;
import org.ruvale.rpc.RpcChannels;
import org.ruvale.wire.AggregatorFailure.Kind;

/**
 * An ordered byte stream to and from one worker. One thread uses it at a time. Its methods throw
 * {@link SessionFailure} after its session has failed.
 */
public interface PeerStream {
  /** Buffers or transmits bytes, and does not wait for the peer to read them. */
  void send(MemorySegment bytes);

  /** Transmits the buffered bytes. */
  void flush();

  /** Fills {@code bytes}. */
  void receive(MemorySegment bytes);

  /** Frees the stream's resources after its last byte. A failed session frees them by itself. */
  void finish();

  /** Transmits {@code message} after its length. */
  default void sendMessage(byte[] message) {
    send(MemorySegment.ofArray(Ints.toByteArray(message.length)));
    send(MemorySegment.ofArray(message));
    flush();
  }

  default byte[] receiveMessage() {
    byte[] lengthBytes = new byte[Integer.BYTES];
    receive(MemorySegment.ofArray(lengthBytes));
    int length = Ints.fromByteArray(lengthBytes);
    if (length < 0 || length > RpcChannels.MAX_MESSAGE_BYTES) {
      throw new SessionFailure(Kind.TRANSIENT, "a peer sent the invalid message length " + length);
    }
    byte[] message = new byte[length];
    receive(MemorySegment.ofArray(message));
    return message;
  }
}
