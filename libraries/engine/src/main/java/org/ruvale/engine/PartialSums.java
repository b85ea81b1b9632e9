package org.ruvale.engine;

import com.google.protobuf.ByteString;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.ruvale.transport.PeerStream;
import org.ruvale.transport.SessionFailure;
import org.ruvale.wire.AggregatorFailure.Kind;

/** This operator's additive shares, modulo 2^64, of the sums over some persons. Thread-safe. */
final class PartialSums {
  private final long[] sums;

  PartialSums(int length) {
    sums = new long[length];
  }

  synchronized void addSums(long[] addends) {
    Arrays.setAll(sums, i -> sums[i] + addends[i]);
  }

  synchronized long[] getSums() {
    return sums.clone();
  }

  /** Sends the sums to another worker of the same operator. */
  void sendSums(PeerStream stream, ByteString digest) {
    ByteBuffer bytes = ByteBuffer.allocate(sums.length * Long.BYTES);
    bytes.asLongBuffer().put(getSums());
    stream.sendMessage(digest.toByteArray());
    stream.send(MemorySegment.ofArray(bytes.array()));
    stream.flush();
  }

  /** Adds the sums of another triple that has the same {@code digest}. */
  void receiveSums(PeerStream stream, ByteString digest) {
    if (!ByteString.copyFrom(stream.receiveMessage()).equals(digest)) {
      throw new SessionFailure(
          Kind.TRANSIENT, "Two triples derive different plans, layouts or winners");
    }
    ByteBuffer bytes = ByteBuffer.allocate(sums.length * Long.BYTES);
    stream.receive(MemorySegment.ofArray(bytes.array()));
    long[] addends = new long[sums.length];
    bytes.asLongBuffer().get(addends);
    addSums(addends);
  }
}
