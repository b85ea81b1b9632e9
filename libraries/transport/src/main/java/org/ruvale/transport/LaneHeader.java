package org.ruvale.transport;

import com.google.common.primitives.Bytes;
import com.google.common.primitives.Longs;
import java.io.IOException;
import java.lang.foreign.MemorySegment;

/**
 * Starts a lane on a connection. The lane's bytes follow without framing. Neither end starts one
 * with a peer that is no longer a member.
 */
record LaneHeader(long sessionId, long lane) {
  /** The rest of the connection carries pings, pongs and aborts. */
  static final LaneHeader SIGNALS = new LaneHeader(0, -1);

  static LaneHeader read(TlsChannel channel) throws IOException {
    LaneHeader header = new LaneHeader(channel.readLong(), channel.readLong());
    channel.checkMembership();
    return header;
  }

  void write(TlsChannel channel) throws IOException {
    channel.checkMembership();
    byte[] bytes = Bytes.concat(Longs.toByteArray(sessionId), Longs.toByteArray(lane));
    channel.write(MemorySegment.ofArray(bytes));
  }
}
