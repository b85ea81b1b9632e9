package org.ruvale.transport;

import java.lang.foreign.MemorySegment;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import org.ruvale.config.NodeDescriptor;

/**
 * Sends zeros from a worker to itself, so that the handshake, the cipher and the sockets are loaded
 * and compiled before the first query.
 */
public final class LinkWarmUp {
  private static final int LANE_COUNT = 24;

  /** In all lanes together, they exceed the 5,000 calls after which a method is optimized. */
  private static final int ROUND_COUNT = 300;

  private static final int MAX_MESSAGE_BYTES = 96 << 10;

  private LinkWarmUp() {}

  /** Returns the number of bytes that {@code self} has received. */
  public static long exchangeBytes(LinkNetwork network, NodeDescriptor self) {
    NodeDescriptor local = network.describeLocalEnd(self);
    MemorySegment output = MemorySegment.ofArray(new byte[MAX_MESSAGE_BYTES]);
    MemorySegment input = MemorySegment.ofArray(new long[MAX_MESSAGE_BYTES / Long.BYTES]);
    long byteCount = 0;
    try (SessionLinks links =
        network.openSession(ThreadLocalRandom.current().nextLong(), List.of(local))) {
      for (int lane = 0; lane < LANE_COUNT; lane++) {
        PeerStream stream = links.openStream(local, lane);
        for (int round = 0; round < ROUND_COUNT; round++) {
          int length = MAX_MESSAGE_BYTES >> (round % 12);
          stream.send(output.asSlice(0, length));
          stream.flush();
          stream.receive(input.asSlice(0, length));
          byteCount += length;
        }
        // A lane that keeps its connection makes the next one dial.
        if (lane % 2 == 0) {
          stream.finish();
        }
      }
    }
    return byteCount;
  }
}
