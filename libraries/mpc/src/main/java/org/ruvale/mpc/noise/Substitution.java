package org.ruvale.mpc.noise;

import java.util.List;
import java.util.OptionalInt;
import java.util.stream.IntStream;
import org.ruvale.mpc.party.Party;
import org.ruvale.mpc.party.Peer;
import org.ruvale.mpc.party.SharedPlane;

/**
 * Converts the shares of the noise's random bits for a committee with a <i>substitute</i>: a party
 * that holds the same two shares as one of its peers, its <i>twin</i>, and not those of its party
 * index. See docs/design/committees.md.
 *
 * @param substitute its party index
 * @param shareIndex that of the substitute's shares, and so the party index of the twin
 */
public record Substitution(int substitute, int shareIndex) {
  /** For a committee in which each party holds the shares of its own index. */
  public static final Substitution NONE = new Substitution(0, 0);

  /**
   * Creates the conversion for parties with these share indexes, of which at most two are equal.
   */
  public static Substitution create(List<Integer> shareIndexes) {
    OptionalInt substitute =
        IntStream.range(0, Party.COUNT).filter(x -> shareIndexes.get(x) != x).findFirst();
    return substitute.isEmpty()
        ? NONE
        : new Substitution(substitute.getAsInt(), shareIndexes.get(substitute.getAsInt()));
  }

  /**
   * Changes {@code planes} in place from the shares of each party's share index to those of its
   * party index. The third party alone has the share that the substitute lacks. It sends that under
   * a fresh mask, which it and the substitute's twin also add to their common share. That takes one
   * round, and one bit for each bit on one link.
   */
  void convertPlanes(Party party, List<SharedPlane> planes) {
    if (substitute == shareIndex) {
      return;
    }
    // In this direction, the ring leads from the substitute to the sender and then to the twin.
    Peer side = Peer.NEXT.getIndex(substitute) == shareIndex ? Peer.PREVIOUS : Peer.NEXT;
    for (SharedPlane plane : planes) {
      long[] forward = plane.getCommonShare(side);
      long[] backward = plane.getCommonShare(side.getOpposite());
      if (party.getIndex() == substitute) {
        // Both store their shares alike, so their common one is on the twin's side towards this
        // party.
        System.arraycopy(forward, 0, backward, 0, forward.length);
        party.receive(side, forward, forward.length);
      } else if (party.getIndex() == shareIndex) {
        party.getPrg(side.getOpposite()).maskWords(backward, backward.length);
      } else {
        long[] mask = new long[forward.length];
        party.getPrg(side).fill(mask, 0, mask.length);
        for (int word = 0; word < mask.length; word++) {
          forward[word] ^= mask[word];
          backward[word] ^= mask[word];
        }
        party.send(side.getOpposite(), backward, backward.length);
      }
    }
    party.flush();
  }
}
