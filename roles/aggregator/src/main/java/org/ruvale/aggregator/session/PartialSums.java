package org.ruvale.aggregator.session;

import com.google.protobuf.ByteString;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import org.ruvale.aggregator.link.PeerStream;
import org.ruvale.aggregator.link.SessionFailure;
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

  /** Adds all shards' sums to those of shard 0. */
  void collectAtFirstShard(boolean isFirstShard, List<PeerStream> shardStreams, Task task) {
    for (PeerStream stream : shardStreams) {
      if (isFirstShard) {
        receiveSums(stream, task);
      } else {
        sendSums(stream, task);
      }
    }
  }

  /** Sends the sums to another worker of the same operator. */
  void sendSums(PeerStream stream, Task task) {
    ByteBuffer bytes = ByteBuffer.allocate(sums.length * Long.BYTES);
    bytes.asLongBuffer().put(getSums());
    stream.sendMessage(task.digest().toByteArray());
    stream.send(MemorySegment.ofArray(bytes.array()));
    stream.flush();
  }

  /** Adds the sums of another shard of the same task. */
  void receiveSums(PeerStream stream, Task task) {
    if (!ByteString.copyFrom(stream.receiveMessage()).equals(task.digest())) {
      throw new SessionFailure(Kind.TRANSIENT, "Two shards derive different plans or layouts");
    }
    ByteBuffer bytes = ByteBuffer.allocate(sums.length * Long.BYTES);
    stream.receive(MemorySegment.ofArray(bytes.array()));
    long[] addends = new long[sums.length];
    bytes.asLongBuffer().get(addends);
    addSums(addends);
  }
}
