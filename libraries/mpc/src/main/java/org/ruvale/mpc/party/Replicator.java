package org.ruvale.mpc.party;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Turns 2-of-2 XOR shares into replicated ones, in one round. Each holder sends one masked copy: of
 * every second plane to the other holder, and of the rest to the third party. Otherwise the link
 * between the holders of most columns would limit a triple.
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
    long[] scratch = new long[planes.stream().mapToInt(PairShare::length).max().orElse(0)];
    for (PairShare plane : planes) {
      results.add(
          isExchanged(results.size())
              ? sendToHolder(party, plane)
              : sendToAbsentParty(party, plane, scratch));
    }
    party.flush();
    for (int index = 0; index < planes.size(); index++) {
      PairShare plane = planes.get(index);
      for (Peer peer : Peer.values()) {
        boolean isAbsent = party.getIndex() == plane.absentParty();
        if (isExchanged(index) ? !isAbsent && peer == findOtherHolder(party, plane) : isAbsent) {
          party.receiveAndAdd(peer, results.get(index).getCommonShare(peer), plane.length());
        }
      }
    }
    return results;
  }

  /**
   * Like {@link #replicate}, and checks in the party's {@link Syndrome} that each plane keeps its
   * digest. A fault in a holder's masking gives both copies of a share the same wrong value.
   */
  public static List<SharedPlane> replicateAndCheck(Party party, List<PairShare> planes) {
    long[] digests = new long[planes.size()];
    for (int index = 0; index < digests.length; index++) {
      PairShare plane = planes.get(index);
      if (party.getIndex() != plane.absentParty()) {
        digests[index] = RowDigests.digestRow(requireNonNull(plane.share()), 0, plane.length());
      }
    }
    List<SharedPlane> results = replicate(party, planes);
    for (int index = 0; index < digests.length; index++) {
      long digest = RowDigests.digestRow(results.get(index).own(), 0, planes.get(index).length());
      party.getSyndrome().addZeroShare(digests[index] ^ digest);
    }
    return results;
  }

  private static boolean isExchanged(int planeIndex) {
    return planeIndex % 2 == 0;
  }

  /** The masks are the absent party's two shares. */
  private static SharedPlane sendToHolder(Party party, PairShare plane) {
    if (party.getIndex() == plane.absentParty()) {
      return new SharedPlane(
          drawMask(party, Peer.NEXT, plane), drawMask(party, Peer.PREVIOUS, plane));
    }
    Peer holder = findOtherHolder(party, plane);
    long[] mask = drawMask(party, holder.getOpposite(), plane);
    return sendMasked(party, holder, plane, mask, mask);
  }

  /** The holders draw two independent masks, whose XOR is their common share. */
  private static SharedPlane sendToAbsentParty(Party party, PairShare plane, long[] scratch) {
    if (party.getIndex() == plane.absentParty()) {
      return SharedPlane.allocate(plane.length());
    }
    Peer holder = findOtherHolder(party, plane);
    long[] commonShare = drawMask(party, holder, plane);
    party.getPrg(holder).fill(scratch, 0, plane.length());
    if (holder == Peer.NEXT) {
      addInto(scratch, commonShare, plane.length());
    }
    return sendMasked(party, holder.getOpposite(), plane, scratch, commonShare);
  }

  private static SharedPlane sendMasked(
      Party party, Peer target, PairShare plane, long[] mask, long[] otherShare) {
    long[] share = requireNonNull(plane.share(), "a holder's share is null");
    addInto(share, mask, plane.length());
    party.send(target, share, plane.length());
    return target == Peer.NEXT
        ? new SharedPlane(share, otherShare)
        : new SharedPlane(otherShare, share);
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
