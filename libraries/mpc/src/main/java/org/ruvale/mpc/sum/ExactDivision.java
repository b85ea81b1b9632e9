package org.ruvale.mpc.sum;

import java.util.Arrays;
import org.ruvale.mpc.party.Party;
import org.ruvale.mpc.party.Peer;

/**
 * Divides additively shared multiples of a power of two, in two rounds.
 *
 * <p>Party 2 splits its share between the others, whose shares a and b then divide locally,
 * rounding in opposite directions. A value is below 2^63, so a + b exceeds 2^64 exactly if either
 * has its top bit set. For those bits p and q, {@code pq = p(q + s) - (p + r)s + rs}, where party 2
 * has r in common with party 0, and s with party 1.
 */
public final class ExactDivision {
  private ExactDivision() {}

  /**
   * Returns additive shares of the values divided by 2^distance.
   *
   * @param shares of multiples of 2^distance from 0 to 2^63, exclusive
   * @param distance from 1 to 62
   */
  public static long[] shiftRight(Party party, long[] shares, int distance) {
    return party.getIndex() == 2
        ? dealShares(party, shares, distance)
        : divideShares(party, shares, distance);
  }

  private static long[] dealShares(Party party, long[] shares, int distance) {
    long[] masked = drawWords(party, Peer.NEXT, shares.length);
    Arrays.setAll(masked, lane -> shares[lane] - masked[lane]);
    party.send(Peer.PREVIOUS, masked, masked.length);
    party.flush();
    long[] firstMasks = drawWords(party, Peer.NEXT, shares.length);
    long[] secondMasks = drawWords(party, Peer.PREVIOUS, shares.length);
    long[] quotients = new long[shares.length];
    Arrays.setAll(
        quotients, lane -> (firstMasks[lane] * secondMasks[lane]) << (Long.SIZE - distance));
    return quotients;
  }

  private static long[] divideShares(Party party, long[] shares, int distance) {
    boolean isFirst = party.getIndex() == 0;
    Peer dealer = isFirst ? Peer.PREVIOUS : Peer.NEXT;
    int length = shares.length;
    long[] values =
        isFirst ? drawWords(party, dealer, length) : receiveWords(party, dealer, length);
    Arrays.setAll(values, lane -> values[lane] + shares[lane]);
    long[] masks = drawWords(party, dealer, length);
    long[] maskedBits = new long[length];
    Arrays.setAll(maskedBits, lane -> (values[lane] >>> 63) + masks[lane]);
    party.send(dealer.getOpposite(), maskedBits, length);
    party.flush();
    long[] otherBits = receiveWords(party, dealer.getOpposite(), length);
    long[] quotients = new long[length];
    for (int lane = 0; lane < length; lane++) {
      long topBit = values[lane] >>> 63;
      long product = otherBits[lane] * (isFirst ? topBit : -masks[lane]);
      long lowBits = values[lane] << (Long.SIZE - distance);
      long rounding = isFirst ? 0 : (lowBits | -lowBits) >>> 63;
      quotients[lane] =
          (values[lane] >>> distance) + rounding - ((topBit - product) << (Long.SIZE - distance));
    }
    return quotients;
  }

  private static long[] drawWords(Party party, Peer peer, int length) {
    long[] words = new long[length];
    party.getPrg(peer).fill(words, 0, length);
    return words;
  }

  private static long[] receiveWords(Party party, Peer peer, int length) {
    long[] words = new long[length];
    party.receive(peer, words, length);
    return words;
  }
}
