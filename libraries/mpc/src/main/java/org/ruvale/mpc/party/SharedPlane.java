package org.ruvale.mpc.party;

import java.util.Arrays;

/**
 * One party's part of a 2-of-3 replicated bit plane {@code x0 ^ x1 ^ x2}. Party i holds share i
 * ({@code own}), which the next party holds too, and share i - 1 ({@code previous}).
 */
public record SharedPlane(long[] own, long[] previous) {
  /** Returns a sharing of zeros. */
  public static SharedPlane allocate(int length) {
    return new SharedPlane(new long[length], new long[length]);
  }

  /** Wraps a plane that all parties know. {@code x ^ x ^ x} is also a valid sharing of it. */
  public static SharedPlane wrapPublic(long[] plane) {
    return new SharedPlane(plane, plane);
  }

  /** Sets the words from {@code from} to {@code to} to a sharing of zero. */
  public void clear(int from, int to) {
    Arrays.fill(own, from, to, 0);
    Arrays.fill(previous, from, to, 0);
  }

  /** Copies {@code length} words from word {@code from} to word {@code to} of {@code target}. */
  public void copyTo(int from, SharedPlane target, int to, int length) {
    System.arraycopy(own, from, target.own, to, length);
    System.arraycopy(previous, from, target.previous, to, length);
  }

  /** Returns the share that this party has in common with {@code peer}. */
  public long[] getCommonShare(Peer peer) {
    return peer == Peer.NEXT ? own : previous;
  }
}
