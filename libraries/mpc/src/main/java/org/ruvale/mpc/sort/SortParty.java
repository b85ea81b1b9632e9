package org.ruvale.mpc.sort;

import org.ruvale.mpc.party.Party;
import org.ruvale.mpc.party.Peer;
import org.ruvale.mpc.party.Prg;

/** A party that addresses its peers by their roles in a {@link BlockShuffle}. */
record SortParty(Party party, int firstParty) {
  enum Role {
    FIRST(0),
    MIDDLE(1),
    LAST(2);

    private final int offset;

    Role(int offset) {
      this.offset = offset;
    }
  }

  boolean hasRole(Role role) {
    return party.getIndex() == getIndex(role);
  }

  Prg getPrg(Role peer) {
    return party.getPrg(findPeer(peer));
  }

  /** Returns elements that {@code peer} draws too, as many as {@code template} has. */
  <T> T drawElements(Role peer, Ring<T> ring, T template) {
    T elements = ring.createZeros(template);
    getPrg(peer).fill(ring.viewBytes(elements));
    return elements;
  }

  <T> void sendElements(Role peer, Ring<T> ring, T elements) {
    party.send(findPeer(peer), ring.viewBytes(elements));
    party.flush();
  }

  /** Receives as many elements as {@code template} has. */
  <T> T receiveElements(Role peer, Ring<T> ring, T template) {
    T elements = ring.createZeros(template);
    party.receive(findPeer(peer), ring.viewBytes(elements));
    return elements;
  }

  /** For the first and the last party, returns the other one of them. */
  Role getOtherOpener() {
    return hasRole(Role.FIRST) ? Role.LAST : Role.FIRST;
  }

  private Peer findPeer(Role role) {
    return Peer.NEXT.getIndex(party.getIndex()) == getIndex(role) ? Peer.NEXT : Peer.PREVIOUS;
  }

  private int getIndex(Role role) {
    return (firstParty + role.offset) % Party.COUNT;
  }
}
