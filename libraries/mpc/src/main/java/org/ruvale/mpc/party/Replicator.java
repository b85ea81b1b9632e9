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
   * @param share {@code length} words, which become a share of the result; ignored at the absent
   *     party
   */
  public record PairShare(int absentParty, int length, long @Nullable [] share) {}

  private Replicator() {}

  /** Returns the replicated planes. No two of {@code planes} may have the same array. */
  public static List<SharedPlane> replicate(Party party, List<PairShare> planes) {
    List<SharedPlane> results = new ArrayList<>();
    for (PairShare plane : planes) {
      if (party.getIndex() == plane.absentParty()) {
        results.add(
            new SharedPlane(
                drawMask(party, Peer.NEXT, plane), drawMask(party, Peer.PREVIOUS, plane)));
      } else {
        Peer holder = findOtherHolder(party, plane);
        long[] mask = drawMask(party, holder.getOpposite(), plane);
        long[] share = requireNonNull(plane.share(), "a holder's share is null");
        addInto(share, mask, plane.length());
        party.send(holder, share, plane.length());
        results.add(
            holder == Peer.NEXT ? new SharedPlane(share, mask) : new SharedPlane(mask, share));
      }
    }
    party.flush();
    for (int index = 0; index < planes.size(); index++) {
      PairShare plane = planes.get(index);
      if (party.getIndex() != plane.absentParty()) {
        Peer holder = findOtherHolder(party, plane);
        party.receiveAndAdd(holder, results.get(index).getCommonShare(holder), plane.length());
      }
    }
    return results;
  }

  private static long[] drawMask(Party party, Peer peer, PairShare plane) {
    long[] mask = new long[plane.length()];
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
