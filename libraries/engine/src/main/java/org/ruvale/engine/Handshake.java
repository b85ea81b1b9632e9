package org.ruvale.engine;

import static java.util.Objects.requireNonNullElseGet;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.ruvale.mpc.party.PairKeys;
import org.ruvale.mpc.party.Peer;
import org.ruvale.transport.SessionFailure;
import org.ruvale.transport.TripleLink;
import org.ruvale.wire.AggregatorFailure.Kind;
import org.ruvale.wire.AggregatorHello;

/**
 * The three workers check that they compute the same session, and find their common cached shares.
 */
record Handshake(ByteString digest, TripleChannel channel) {
  private static final int GENERATION_RANDOM_BITS = 21;
  private static final SecureRandom RANDOM = new SecureRandom();

  /** Returns a generation that is greater than those of this leader's earlier sessions. */
  static long createGeneration() {
    return System.currentTimeMillis() << GENERATION_RANDOM_BITS
        | RANDOM.nextInt(1 << GENERATION_RANDOM_BITS);
  }

  /**
   * Exchanges the hellos. Afterwards {@code inventory} has only the shares that all three hold. The
   * leader's hello also admits the lease.
   */
  void agreeOnShares(
      ShareInventory inventory, AggregatorHello offer, Map<Peer, AggregatorHello> receivedHellos) {
    AggregatorHello hello =
        offer.toBuilder().addAllCachedGenerations(inventory.listGenerations()).build();
    for (AggregatorHello peerHello : exchangeHellos(hello, receivedHellos)) {
      inventory.retainCommonEntries(peerHello.getCachedGenerationsList());
    }
  }

  /**
   * Sends this worker's hello, and returns the peers'. Afterwards the channel has fresh keys.
   *
   * @param receivedHellos the hellos that this worker has already read
   */
  List<AggregatorHello> exchangeHellos(
      AggregatorHello offer, Map<Peer, AggregatorHello> receivedHellos) {
    byte[] key = new byte[PairKeys.KEY_BYTES];
    RANDOM.nextBytes(key);
    var hello = offer.toBuilder().setTaskDigest(digest);
    TripleLink link = channel.getControlLink();
    link.previous().sendMessage(hello.build().toByteArray());
    link.next().sendMessage(hello.setPairKey(ByteString.copyFrom(key)).build().toByteArray());
    List<AggregatorHello> peerHellos = new ArrayList<>();
    for (Peer peer : Peer.values()) {
      AggregatorHello peerHello =
          requireNonNullElseGet(receivedHellos.get(peer), () -> receiveHello(peer));
      peerHellos.add(peerHello);
      if (peer == Peer.PREVIOUS) {
        channel.setKeys(new PairKeys(key, peerHello.getPairKey().toByteArray()));
      }
    }
    return peerHellos;
  }

  AggregatorHello receiveHello(Peer peer) {
    AggregatorHello hello;
    try {
      hello = AggregatorHello.parseFrom(channel.getControlLink().getStream(peer).receiveMessage());
    } catch (InvalidProtocolBufferException e) {
      throw new SessionFailure(Kind.TRANSIENT, "A worker sent a malformed hello");
    }
    if (!hello.getTaskDigest().equals(digest)) {
      throw new SessionFailure(
          Kind.TRANSIENT,
          "The workers derive different plans or layouts; compare their versions and network"
              + " descriptions");
    }
    return hello;
  }
}
