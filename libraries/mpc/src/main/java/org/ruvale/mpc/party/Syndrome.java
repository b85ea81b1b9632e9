package org.ruvale.mpc.party;

/**
 * The fault checks that one party has accumulated since its last {@link Party#verify}. Without a
 * fault, the three parties' syndromes are XOR shares of zero. The three parties must make matching
 * calls in the same order.
 */
public final class Syndrome {
  private long localError;
  private long zeroShare;
  private long nextDigest;
  private long previousDigest;
  private boolean isPending;

  /** Adds the result of a local check, which is zero without a fault. */
  public void addLocalError(long error) {
    localError |= error;
    isPending = true;
  }

  /** Adds a word whose XOR over the three parties is zero without a fault. */
  public void addZeroShare(long share) {
    zeroShare = chainDigest(zeroShare, share);
    isPending = true;
  }

  /** Adds a word that {@code peer} computes too, such as the digest of their common share. */
  public void addCommonDigest(Peer peer, long digest) {
    if (peer == Peer.NEXT) {
      nextDigest = chainDigest(nextDigest, digest);
    } else {
      previousDigest = chainDigest(previousDigest, digest);
    }
    isPending = true;
  }

  /**
   * Compares {@code length} words of each share of {@code plane} with those of its other holder.
   */
  public void addPlane(SharedPlane plane, int from, int length) {
    for (Peer peer : Peer.values()) {
      addCommonDigest(peer, RowDigests.digestRow(plane.getCommonShare(peer), from, length));
    }
  }

  /** Compares each share of {@code plane} with that of its other holder. */
  public void addPlane(SharedPlane plane) {
    addPlane(plane, 0, plane.own().length);
  }

  /** Adds the checks of a nested protocol. */
  public void addSyndrome(Syndrome other) {
    addLocalError(other.localError);
    addZeroShare(other.zeroShare);
    addCommonDigest(Peer.NEXT, other.nextDigest);
    addCommonDigest(Peer.PREVIOUS, other.previousDigest);
  }

  /**
   * Appends {@code digest} to a sequence. The step is Marsaglia's xorshift, which is linear over
   * GF(2) and has period 2^64 - 1, so equal errors at two indexes do not cancel.
   */
  public static long chainDigest(long state, long digest) {
    long next = state ^ (state << 13);
    next ^= next >>> 7;
    return next ^ (next << 17) ^ digest;
  }

  boolean isPending() {
    return isPending;
  }

  /** Resets this syndrome. Each pair and each party has its own word, so no two errors cancel. */
  long[] takeShares(int partyIndex) {
    long[] shares = new long[2 * Party.COUNT + 1];
    shares[partyIndex] = nextDigest;
    shares[Peer.PREVIOUS.getIndex(partyIndex)] = previousDigest;
    shares[Party.COUNT + partyIndex] = localError;
    shares[2 * Party.COUNT] = zeroShare;
    localError = 0;
    zeroShare = 0;
    nextDigest = 0;
    previousDigest = 0;
    isPending = false;
    return shares;
  }
}
