package org.ruvale.mpc.compact;

import org.ruvale.mpc.party.Party;
import org.ruvale.mpc.party.Peer;

/**
 * A party's role in a {@link ShuffleCompaction}. Its rows go to {@link Party#getReshareTarget}, so
 * that a batch loads the links of one direction only, and others can take the opposite one.
 */
enum ShuffleRole {
  MIDDLE,
  FIRST,
  LAST;

  static ShuffleRole findRole(Party party, int middleParty) {
    int distance = party.getIndex() - middleParty;
    return values()[
        Math.floorMod(party.getReshareTarget() == Peer.NEXT ? distance : -distance, Party.COUNT)];
  }

  /** For the first party the last one, and vice versa. */
  Peer getOtherOpener(Party party) {
    return this == FIRST ? party.getReshareTarget() : party.getReshareSource();
  }
}
