package org.ruvale.mpc.party;

import java.lang.foreign.MemorySegment;

/**
 * One party's confidential, ordered byte streams to and from its two peers. One thread uses a link
 * at a time. A timeout, an interrupt or a lost peer is an unchecked exception.
 */
public interface Link {
  /**
   * Appends bytes to the stream to {@code peer}; they may be buffered until {@link #flush}. It must
   * not wait for the peer to receive them, and must not keep {@code bytes} after it returns.
   */
  void send(Peer peer, MemorySegment bytes);

  /** Transmits the buffered bytes to both peers. */
  void flush();

  /**
   * Fills {@code bytes} from the stream from {@code peer}. The boundaries of the peer's sends have
   * no meaning.
   */
  void receive(Peer peer, MemorySegment bytes);
}
