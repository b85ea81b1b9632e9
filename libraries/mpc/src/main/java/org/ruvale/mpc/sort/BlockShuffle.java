package org.ruvale.mpc.sort;

import static org.ruvale.mpc.sort.SortParty.Role.FIRST;
import static org.ruvale.mpc.sort.SortParty.Role.LAST;
import static org.ruvale.mpc.sort.SortParty.Role.MIDDLE;

import org.ruvale.mpc.sort.SortParty.Role;

/**
 * A reversible random permutation of additive shares, inside each block. The first and the middle
 * party know its first factor, and the middle and the last party its second one. Each direction
 * takes one round, and consumes its argument.
 */
final class BlockShuffle {
  private static final int[] UNKNOWN_ORDER = {};

  private final SortParty party;
  private final int[] firstOrder;
  private final int[] secondOrder;

  BlockShuffle(SortParty party, int length, int blockSize) {
    this.party = party;
    firstOrder = drawOrder(party, FIRST, length, blockSize);
    secondOrder = drawOrder(party, LAST, length, blockSize);
  }

  /** Takes shares that are zeros at the last party. The result's are zeros at the middle party. */
  <T> T shuffleShares(Ring<T> ring, T shares) {
    T moved = moveShare(ring, permuteShare(ring, shares, firstOrder), FIRST, LAST, MIDDLE);
    return moveShare(ring, permuteShare(ring, moved, secondOrder), MIDDLE, FIRST, LAST);
  }

  /** Takes any additive shares. The result's are zeros at the last party. */
  <T> T unshuffleShares(Ring<T> ring, T shares) {
    T moved = moveShare(ring, shares, FIRST, MIDDLE, LAST);
    moved = moveShare(ring, unpermuteShare(ring, moved, secondOrder), LAST, FIRST, MIDDLE);
    return unpermuteShare(ring, moved, firstOrder);
  }

  /** Adds the sender's share to the receiver's, under a mask that the third party subtracts. */
  private <T> T moveShare(Ring<T> ring, T share, Role sender, Role receiver, Role third) {
    if (party.hasRole(sender)) {
      ring.addInto(share, party.drawElements(third, ring, share), 1);
      party.sendElements(receiver, ring, share);
      ring.viewBytes(share).fill((byte) 0);
    } else if (party.hasRole(receiver)) {
      ring.addInto(share, party.receiveElements(sender, ring, share), 1);
    } else {
      ring.addInto(share, party.drawElements(sender, ring, share), -1);
    }
    return share;
  }

  /** The share of a party that does not know {@code order} is zeros. */
  private static <T> T permuteShare(Ring<T> ring, T share, int[] order) {
    return order.length == 0 ? share : ring.gatherElements(share, order);
  }

  private static <T> T unpermuteShare(Ring<T> ring, T share, int[] order) {
    return order.length == 0 ? share : ring.scatterElements(share, order);
  }

  private static int[] drawOrder(SortParty party, Role opener, int length, int blockSize) {
    if (!party.hasRole(opener) && !party.hasRole(MIDDLE)) {
      return UNKNOWN_ORDER;
    }
    int[] order = new int[length];
    for (int start = 0; start < length; start += blockSize) {
      int[] block =
          party.getPrg(party.hasRole(MIDDLE) ? opener : MIDDLE).drawPermutation(blockSize);
      for (int index = 0; index < blockSize; index++) {
        order[start + index] = start + block[index];
      }
    }
    return order;
  }
}
