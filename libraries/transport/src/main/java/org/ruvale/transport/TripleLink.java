package org.ruvale.transport;

import java.lang.foreign.MemorySegment;
import java.util.List;
import org.ruvale.mpc.party.Link;
import org.ruvale.mpc.party.Peer;

/** One lane's streams to the other two workers of a triple. */
public record TripleLink(PeerStream next, PeerStream previous) implements Link {
  public PeerStream getStream(Peer peer) {
    return peer == Peer.NEXT ? next : previous;
  }

  @Override
  public void send(Peer peer, MemorySegment bytes) {
    getStream(peer).send(bytes);
  }

  @Override
  public void flush() {
    next.flush();
    previous.flush();
  }

  @Override
  public void receive(Peer peer, MemorySegment bytes) {
    getStream(peer).receive(bytes);
  }

  /** Frees the lane's connections for other lanes, before the session ends. */
  public void finish() {
    next.finish();
    previous.finish();
  }

  public void broadcastMessage(byte[] message) {
    next.sendMessage(message);
    previous.sendMessage(message);
  }

  /** Sends {@code message} to both peers, and returns the next and the previous peer's. */
  public List<byte[]> exchangeMessages(byte[] message) {
    broadcastMessage(message);
    return List.of(next.receiveMessage(), previous.receiveMessage());
  }
}
