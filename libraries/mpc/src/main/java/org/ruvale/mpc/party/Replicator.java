package org.ruvale.mpc.party;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Turns 2-of-2 XOR shares into replicated ones, in one round. The two holders exchange one masked
 * copy each; the third party sends and receives nothing, and both its shares are pseudorandom.
 */
public final class Replicator {
  /**
   * One party's part of a 2-of-2 shared plane.
   *
   * @param absentParty the index of the party that holds no share
   * @param share at least {@code length} words, which are not changed; null at the absent party
   */
  public record PairShare(int absentParty, int length, long @Nullable [] share) {}

  private Replicator() {}

  /** Returns new arrays of exactly each plane's length. */
  public static List<SharedPlane> replicate(Party party, List<PairShare> planes) {
    List<SharedPlane> results = new ArrayList<>();
    int maxLength = 0;
    for (PairShare plane : planes) {
      SharedPlane result = SharedPlane.allocate(plane.length());
      if (party.getIndex() == plane.absentParty()) {
        fillMask(party, Peer.NEXT, result);
        fillMask(party, Peer.PREVIOUS, result);
      } else {
        Peer holder = findOtherHolder(party, plane);
        long[] mask = fillMask(party, holder.getOpposite(), result);
        long[] masked = result.getCommonShare(holder);
        long[] share = requireNonNull(plane.share(), "a holder's share is null");
        for (int index = 0; index < masked.length; index++) {
          masked[index] = share[index] ^ mask[index];
        }
        party.send(holder, masked, masked.length);
        maxLength = Math.max(maxLength, masked.length);
      }
      results.add(result);
    }
    party.flush();
    long[] received = new long[maxLength];
    for (int index = 0; index < planes.size(); index++) {
      PairShare plane = planes.get(index);
      if (party.getIndex() != plane.absentParty()) {
        Peer holder = findOtherHolder(party, plane);
        party.receive(holder, received, plane.length());
        addInto(results.get(index).getCommonShare(holder), received, plane.length());
      }
    }
    return results;
  }

  private static long[] fillMask(Party party, Peer peer, SharedPlane result) {
    long[] mask = result.getCommonShare(peer);
    party.getPrg(peer).fill(mask, 0, mask.length);
    return mask;
  }

  private static Peer findOtherHolder(Party party, PairShare plane) {
    return Peer.NEXT.getIndex(party.getIndex()) == plane.absentParty() ? Peer.PREVIOUS : Peer.NEXT;
  }

  private static void addInto(long[] target, long[] source, int length) {
    for (int index = 0; index < length; index++) {
      target[index] ^= source[index];
    }
  }
}
