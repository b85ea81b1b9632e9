package org.ruvale.mpc.party;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import java.lang.foreign.MemorySegment;
import java.util.Arrays;

/**
 * Tests whether a shared value is zero, without opening it.
 *
 * <p>A replicated value is zero if one party's two shares cancel the third share, which the next
 * party holds. These two send an HMAC of their side to the third party, under a fresh key that it
 * lacks, so it learns only whether the sides are equal. Each party has each of the three roles.
 */
final class ZeroTest {
  private ZeroTest() {}

  /** Returns whether the XOR of the three parties' {@code shares} is zero, in two rounds. */
  static boolean isXorZero(Party party, long[] shares) {
    SharedPlane plane = SharedPlane.allocate(shares.length);
    Peer target = party.getReshareTarget();
    party.sendRerandomized(shares, plane.getCommonShare(target), shares.length);
    party.flush();
    party.receiveRerandomized(plane.getCommonShare(target.getOpposite()), shares.length);

    Hasher twoShares = createHasher(party, Peer.NEXT);
    Hasher thirdShare = createHasher(party, Peer.PREVIOUS);
    for (int word = 0; word < shares.length; word++) {
      twoShares.putLong(plane.own()[word] ^ plane.previous()[word]);
      thirdShare.putLong(plane.own()[word]);
    }
    byte[] nextTag = twoShares.hash().asBytes();
    byte[] previousTag = thirdShare.hash().asBytes();
    party.send(Peer.PREVIOUS, MemorySegment.ofArray(nextTag));
    party.send(Peer.NEXT, MemorySegment.ofArray(previousTag));
    party.flush();
    party.receive(Peer.NEXT, MemorySegment.ofArray(nextTag));
    party.receive(Peer.PREVIOUS, MemorySegment.ofArray(previousTag));
    return Arrays.equals(nextTag, previousTag);
  }

  private static Hasher createHasher(Party party, Peer keyHolder) {
    byte[] key = new byte[PairKeys.KEY_BYTES];
    party.getPrg(keyHolder).fill(key, 0, key.length);
    return Hashing.hmacSha256(key).newHasher();
  }
}
