package org.ruvale.mpc.party;

/** One of the two other parties in the ring 0, 1, 2. */
public enum Peer {
  NEXT,
  PREVIOUS;

  /** Returns the index of this peer of the party {@code partyIndex}. */
  public int getIndex(int partyIndex) {
    return (partyIndex + (this == NEXT ? 1 : 2)) % Party.COUNT;
  }

  public Peer getOpposite() {
    return this == NEXT ? PREVIOUS : NEXT;
  }
}
