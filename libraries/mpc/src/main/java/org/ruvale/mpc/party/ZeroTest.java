package org.ruvale.mpc.party;

import com.google.common.hash.Hashing;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * Tests whether a shared value is zero, without opening it.
 *
 * <p>A replicated value is zero if one party's two shares cancel the third share, which the next
 * party holds. These two send an HMAC of their side to the third party, under a fresh key that it
 * lacks, so it learns only whether the sides are equal. Each party has each of the three roles.
 */
public final class ZeroTest {
  private static final int TAG_BYTES = 32;

  private ZeroTest() {}

  /** Returns whether the XOR of the three parties' {@code shares} is zero, in two rounds. */
  static boolean isXorZero(Party party, long[] shares, Runnable receiveEarlierMessages) {
    SharedPlane plane = SharedPlane.allocate(shares.length);
    Peer target = party.getReshareTarget();
    party.sendRerandomized(shares, plane.getCommonShare(target), shares.length);
    party.flush();
    receiveEarlierMessages.run();
    party.receiveRerandomized(plane.getCommonShare(target.getOpposite()), shares.length);

    sendTags(party, plane, shares.length);
    party.flush();
    return receiveResult(party);
  }

  /** Starts the test of the first {@code length} words of a replicated {@code plane}. */
  public static void sendTags(Party party, SharedPlane plane, int length) {
    ByteBuffer twoShares = ByteBuffer.allocate(length * Long.BYTES);
    ByteBuffer thirdShare = ByteBuffer.allocate(length * Long.BYTES);
    for (int word = 0; word < length; word++) {
      twoShares.putLong(plane.own()[word] ^ plane.previous()[word]);
      thirdShare.putLong(plane.own()[word]);
    }
    party.send(Peer.PREVIOUS, computeTag(party, Peer.NEXT, twoShares.array()));
    party.send(Peer.NEXT, computeTag(party, Peer.PREVIOUS, thirdShare.array()));
  }

  /** Returns whether the plane of the earliest unfinished {@link #sendTags} is zero. */
  public static boolean receiveResult(Party party) {
    byte[] nextTag = new byte[TAG_BYTES];
    byte[] previousTag = new byte[TAG_BYTES];
    party.receive(Peer.NEXT, MemorySegment.ofArray(nextTag));
    party.receive(Peer.PREVIOUS, MemorySegment.ofArray(previousTag));
    return Arrays.equals(nextTag, previousTag);
  }

  private static MemorySegment computeTag(Party party, Peer keyHolder, byte[] bytes) {
    byte[] key = new byte[PairKeys.KEY_BYTES];
    party.getPrg(keyHolder).fill(key, 0, key.length);
    return MemorySegment.ofArray(Hashing.hmacSha256(key).hashBytes(bytes).asBytes());
  }
}
