package org.ruvale.mpc.compact;

import org.ruvale.mpc.party.Party;
import org.ruvale.mpc.party.Peer;

/** A party's role in a {@link ShuffleCompaction}, in the order of the ring. */
enum ShuffleRole {
  MIDDLE,
  LAST,
  FIRST;

  static ShuffleRole findRole(int partyIndex, int middleParty) {
    return values()[Math.floorMod(partyIndex - middleParty, Party.COUNT)];
  }

  /** For the first party the last one, and vice versa. */
  Peer getOtherOpener() {
    return this == FIRST ? Peer.PREVIOUS : Peer.NEXT;
  }
}
