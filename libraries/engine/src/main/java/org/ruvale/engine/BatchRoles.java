package org.ruvale.engine;

import org.ruvale.mpc.party.Party;
import org.ruvale.mpc.party.Peer;

/**
 * Spreads the bytes of concurrent batches over the six one-way links of a triple. A batch's index
 * modulo 2 selects the direction of its rounds, and modulo 3 its dealer.
 */
public final class BatchRoles {
  private final long[] bytesByDirection = new long[2];
  private int nextIndex;

  /** {@code seed} is equal on the three workers, and varies the roles of the first batch. */
  BatchRoles(long seed) {
    nextIndex = Math.floorMod(seed, 2 * Party.COUNT);
  }

  public static Peer getReshareTarget(int batchIndex) {
    return batchIndex % 2 == 0 ? Peer.NEXT : Peer.PREVIOUS;
  }

  /** Returns an index with the next dealer, and with the direction that has fewer bytes so far. */
  int assignIndex(long sentBytes) {
    int index = nextIndex++;
    if (bytesByDirection[index % 2] > bytesByDirection[(index + 1) % 2]) {
      index += Party.COUNT;
    }
    bytesByDirection[index % 2] += sentBytes;
    return index;
  }
}
