package org.ruvale.engine;

import static java.util.Objects.requireNonNull;

import com.google.common.primitives.Longs;
import java.util.BitSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.ruvale.mpc.party.Link;
import org.ruvale.mpc.party.PairKeys;
import org.ruvale.mpc.party.Party;
import org.ruvale.mpc.party.Peer;
import org.ruvale.transport.SessionLinks;
import org.ruvale.transport.TripleLink;

/**
 * A session's connection with the other two workers of its triple, under fresh pairwise keys. Only
 * the session's own thread calls it, so that all three workers open their lanes in the same order.
 */
public final class TripleChannel {
  private final Assignment assignment;
  private final SessionLinks links;
  private final TripleLink controlLink;
  private @Nullable PairKeys keys;
  private int laneCount;
  private int keyCount;
  private long minHeapBytes = Runtime.getRuntime().maxMemory();

  TripleChannel(Assignment assignment, SessionLinks links) {
    this.assignment = assignment;
    this.links = links;
    controlLink = openLane();
  }

  /** Sets the session's fresh keys, which the workers exchange in their hellos. */
  void setKeys(PairKeys sessionKeys) {
    keys = sessionKeys;
  }

  /** Sends a follower's heap size to the leader. It precedes the hellos. */
  void sendHeapSize() {
    if (!assignment.isLeader()) {
      controlLink
          .getStream(assignment.getLeaderPeer())
          .sendMessage(Longs.toByteArray(minHeapBytes));
    }
  }

  /** On the leader, receives both followers' heap sizes. */
  void receiveHeapSizes() {
    if (assignment.isLeader()) {
      for (Peer peer : Peer.values()) {
        long peerBytes = Longs.fromByteArray(controlLink.getStream(peer).receiveMessage());
        minHeapBytes = Math.min(minHeapBytes, peerBytes);
      }
    }
  }

  /** Returns the least heap of the three workers. Only for the leader. */
  long getMinHeapBytes() {
    return minHeapBytes;
  }

  /** Returns the leader's {@code choice} on all three workers. */
  BitSet shareLeaderChoice(Supplier<BitSet> choice) {
    if (!assignment.isLeader()) {
      return BitSet.valueOf(controlLink.getStream(assignment.getLeaderPeer()).receiveMessage());
    }
    BitSet bits = choice.get();
    controlLink.broadcastMessage(bits.toByteArray());
    return bits;
  }

  public int getPartyIndex() {
    return assignment.partyIndex();
  }

  /** Returns the lane on which the three workers coordinate. */
  public TripleLink getControlLink() {
    return controlLink;
  }

  /**
   * Returns a party on a new lane, with keys of its own. Any one thread may then use it. The lane
   * holds its connections until the session ends.
   */
  public Party openParty() {
    return createParty(openLane());
  }

  /**
   * Like {@link #openParty}, for one of many lanes: the caller flushes the party and finishes the
   * lane.
   */
  public Party createParty(Link lane) {
    return new Party(getPartyIndex(), lane, createKeys());
  }

  /** Returns pairwise keys that nothing else uses. */
  PairKeys createKeys() {
    return requireNonNull(keys).deriveKeys("keys " + keyCount++);
  }

  /** Throws the session's failure, if it has one. */
  public void checkOpen() {
    links.checkOpen();
  }

  /** Waits for {@code future}, or until the session fails. */
  public <T> T awaitResult(CompletableFuture<T> future) {
    return links.awaitResult(future);
  }

  public TripleLink openLane() {
    int lane = laneCount++;
    return new TripleLink(
        links.openStream(assignment.getPeer(Peer.NEXT), lane),
        links.openStream(assignment.getPeer(Peer.PREVIOUS), lane));
  }
}
