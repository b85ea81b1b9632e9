package org.ruvale.mpc.party;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;

/**
 * Verifies that two sharings have the same secret, without opening their difference, which after a
 * fault would depend on the records.
 *
 * <p>A replicated difference is zero if one party's two shares cancel the third share, which the
 * next party holds. These two send an HMAC of their side to the third party, under a fresh key that
 * it lacks, so it learns only whether the sides are equal. Each party has each of the three roles.
 */
public final class ShareEquality {
  private static final int BUFFER_WORDS = 1024;

  private ShareEquality() {}

  /**
   * Compares replicated planes of equal lengths, in one round.
   *
   * @param valueName names the secrets in the error message
   * @throws CorruptShareException if the secrets differ
   */
  public static void verifyEqualPlanes(
      Party party, List<SharedPlane> first, List<SharedPlane> second, String valueName) {
    Hasher twoShares = createHasher(party, Peer.NEXT);
    Hasher thirdShare = createHasher(party, Peer.PREVIOUS);
    ByteBuffer buffer = ByteBuffer.allocate(BUFFER_WORDS * Long.BYTES);
    for (int index = 0; index < first.size(); index++) {
      SharedPlane left = first.get(index);
      SharedPlane right = second.get(index);
      for (int from = 0; from < left.own().length; from += BUFFER_WORDS) {
        int to = Math.min(from + BUFFER_WORDS, left.own().length);
        for (int word = from; word < to; word++) {
          buffer.putLong(left.own()[word] ^ right.own()[word]);
        }
        thirdShare.putBytes(buffer.flip());
        buffer.clear();
        for (int word = from; word < to; word++) {
          buffer.putLong(
              left.own()[word]
                  ^ right.own()[word]
                  ^ left.previous()[word]
                  ^ right.previous()[word]);
        }
        twoShares.putBytes(buffer.flip());
        buffer.clear();
      }
    }
    compareTags(party, twoShares, thirdShare, valueName);
  }

  /**
   * Compares additive shares modulo 2^64 of equal lengths, in two rounds.
   *
   * @param valueName names the secrets in the error message
   * @throws CorruptShareException if the secrets differ
   */
  public static void verifyEqualSums(Party party, long[] first, long[] second, String valueName) {
    long[] own = new long[first.length];
    long[] previous = new long[first.length];
    party.getPrg(Peer.NEXT).fill(own, 0, own.length);
    party.getPrg(Peer.PREVIOUS).fill(previous, 0, previous.length);
    Arrays.setAll(own, lane -> first[lane] - second[lane] + own[lane] - previous[lane]);
    party.send(Peer.NEXT, own, own.length);
    party.flush();
    party.receive(Peer.PREVIOUS, previous, previous.length);
    Hasher twoShares = createHasher(party, Peer.NEXT);
    Hasher thirdShare = createHasher(party, Peer.PREVIOUS);
    for (int lane = 0; lane < own.length; lane++) {
      twoShares.putLong(own[lane] + previous[lane]);
      thirdShare.putLong(-own[lane]);
    }
    compareTags(party, twoShares, thirdShare, valueName);
  }

  /**
   * Verifies that the XOR of the three parties' {@code shares} is zero, in two rounds.
   *
   * @throws CorruptShareException otherwise
   */
  static void verifyZeroXor(Party party, long[] shares, String valueName) {
    SharedPlane plane = SharedPlane.allocate(shares.length);
    party.sendRerandomized(shares, plane.getCommonShare(party.getReshareTarget()), shares.length);
    party.flush();
    party.receiveRerandomized(
        plane.getCommonShare(party.getReshareTarget().getOpposite()), shares.length);
    verifyEqualPlanes(
        party, List.of(plane), List.of(SharedPlane.allocate(shares.length)), valueName);
  }

  private static Hasher createHasher(Party party, Peer keyHolder) {
    byte[] key = new byte[PairKeys.KEY_BYTES];
    party.getPrg(keyHolder).fill(key, 0, key.length);
    return Hashing.hmacSha256(key).newHasher();
  }

  private static void compareTags(
      Party party, Hasher twoShares, Hasher thirdShare, String valueName) {
    byte[] nextTag = twoShares.hash().asBytes();
    byte[] previousTag = thirdShare.hash().asBytes();
    party.send(Peer.PREVIOUS, MemorySegment.ofArray(nextTag));
    party.send(Peer.NEXT, MemorySegment.ofArray(previousTag));
    party.flush();
    party.receive(Peer.NEXT, MemorySegment.ofArray(nextTag));
    party.receive(Peer.PREVIOUS, MemorySegment.ofArray(previousTag));
    if (!Arrays.equals(nextTag, previousTag)) {
      throw new CorruptShareException("two computations of %s differ".formatted(valueName));
    }
  }
}
