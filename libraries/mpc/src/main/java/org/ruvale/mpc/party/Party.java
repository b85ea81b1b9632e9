package org.ruvale.mpc.party;

import static com.google.common.base.Preconditions.checkElementIndex;

import java.lang.foreign.MemorySegment;
import java.util.Arrays;
import java.util.function.LongConsumer;

/**
 * One thread's end of a three-party computation: a link, and the two random streams that it has in
 * common with its peers. The three parties must make matching calls in the same order.
 *
 * <p>Sends are buffered: call {@link #flush} before waiting for a message that depends on them.
 *
 * <p>The protocols add their fault checks to the party's {@link Syndrome}. Call {@link #verify}
 * before a result is opened, cached, or passed to another party object.
 */
public final class Party {
  public static final int COUNT = 3;

  /** Both buffers fit the first-level cache. */
  private static final int BUFFER_WORDS = 1024;

  private final int index;
  private final Link link;
  private final LongConsumer openingCheck;
  private final Prg nextPrg;
  private final Prg previousPrg;
  private final byte[] buffer = new byte[BUFFER_WORDS * Long.BYTES];

  /** Shares of zero. They are drawn in blocks, since most reshared planes are short. */
  private final byte[] zeroShares = new byte[BUFFER_WORDS * Long.BYTES];

  private int usedZeroWordCount = BUFFER_WORDS;
  private final Syndrome syndrome = new Syndrome();
  private Peer reshareTarget = Peer.NEXT;

  /**
   * Creates party {@code index} (0, 1 or 2).
   *
   * @param keys keys that no other {@code Party} has used; see {@link PairKeys#deriveKeys}
   */
  public Party(int index, Link link, PairKeys keys) {
    this(index, link, keys, _ -> {});
  }

  /** Creates a party whose {@link #verifyOpening} calls {@code openingCheck}. */
  public Party(int index, Link link, PairKeys keys, LongConsumer openingCheck) {
    this.openingCheck = openingCheck;
    this.index = checkElementIndex(index, COUNT);
    this.link = link;
    this.nextPrg = keys.createPrg(Peer.NEXT);
    this.previousPrg = keys.createPrg(Peer.PREVIOUS);
  }

  public int getIndex() {
    return index;
  }

  /** Returns the stream in common with {@code peer}. Both must consume it in the same order. */
  public Prg getPrg(Peer peer) {
    return peer == Peer.NEXT ? nextPrg : previousPrg;
  }

  public Syndrome getSyndrome() {
    return syndrome;
  }

  /**
   * Verifies all checks since the last call, in two rounds if there are any. The parties learn only
   * whether one failed, because after a fault the syndrome can depend on the records.
   *
   * @throws CorruptShareException on all three parties, if a check failed on any
   */
  public void verify() {
    verifyWhile(() -> {});
  }

  /**
   * Like {@link #verify}, but its first round is that of the preceding sends.
   *
   * @param receiveMessages receives those. Its checks belong to the next verification
   */
  public void verifyWhile(Runnable receiveMessages) {
    flush();
    if (!syndrome.isPending()) {
      receiveMessages.run();
    } else if (!ZeroTest.isXorZero(this, syndrome.takeShares(index), receiveMessages)) {
      throw new CorruptShareException("the syndrome of the fault checks is not zero");
    }
  }

  /**
   * In a protocol that is checked by a replay, verifies the run so far before it opens a value. All
   * three parties call it, when each has received all that the others have sent.
   *
   * @param shareDigest of this party's share of that value
   */
  public void verifyOpening(long shareDigest) {
    openingCheck.accept(shareDigest);
  }

  /** Runs {@link PairKeys#exchange} on this party's link. */
  public PairKeys exchangeKeys(byte[] ownKey) {
    flush();
    return PairKeys.exchange(link, ownKey);
  }

  /** Returns the peer that receives what {@link #sendRerandomized} sends. */
  public Peer getReshareTarget() {
    return reshareTarget;
  }

  /** Returns the peer whose reshare target this party is. */
  public Peer getReshareSource() {
    return reshareTarget.getOpposite();
  }

  /**
   * Chooses the direction of resharing, between two protocols and equally on the three parties. A
   * direction uses three of the six one-way links, so concurrent batches should use both.
   */
  public void setReshareTarget(Peer peer) {
    reshareTarget = peer;
  }

  /** Receives the share that this party has in common with the peer that is not its target. */
  public void receiveRerandomized(long[] share, int length) {
    receive(getReshareSource(), share, length);
  }

  /**
   * Adds a fresh sharing of zero to an additive XOR share, stores the result in {@code share} and
   * sends it to the reshare target, with which it is then the common share. The two arrays may be
   * the same.
   */
  public void sendRerandomized(long[] additive, long[] share, int length) {
    for (int done = 0; done < length; ) {
      if (usedZeroWordCount == BUFFER_WORDS) {
        nextPrg.fill(buffer, 0, buffer.length);
        previousPrg.mask(buffer, 0, zeroShares, 0, buffer.length);
        usedZeroWordCount = 0;
      }
      int count = Math.min(length - done, BUFFER_WORDS - usedZeroWordCount);
      Words.addBytes(zeroShares, usedZeroWordCount, additive, share, done, count);
      usedZeroWordCount += count;
      done += count;
    }
    send(reshareTarget, share, length);
  }

  /**
   * Reveals additively shared values modulo 2^64 to all parties, one round after {@link #verify}.
   */
  public long[] openSums(long[] shares) {
    verify();
    long[] sums = new long[shares.length];
    long[] addends = new long[shares.length];
    nextPrg.fill(sums, 0, sums.length);
    previousPrg.fill(addends, 0, addends.length);
    Arrays.setAll(sums, lane -> shares[lane] + sums[lane] - addends[lane]);
    send(Peer.NEXT, sums, sums.length);
    send(Peer.PREVIOUS, sums, sums.length);
    flush();
    for (Peer peer : Peer.values()) {
      receive(peer, addends, addends.length);
      Arrays.setAll(sums, lane -> sums[lane] + addends[lane]);
    }
    return sums;
  }

  /** Sends the first {@code length} words. The caller is responsible for masking them. */
  public void send(Peer peer, long[] words, int length) {
    send(peer, MemorySegment.ofArray(words).asSlice(0, 8L * length));
  }

  /** Sends {@code bytes}. The caller is responsible for masking them. */
  public void send(Peer peer, MemorySegment bytes) {
    link.send(peer, bytes);
  }

  public void receive(Peer peer, long[] words, int length) {
    receive(peer, MemorySegment.ofArray(words).asSlice(0, 8L * length));
  }

  public void receive(Peer peer, MemorySegment bytes) {
    link.receive(peer, bytes);
  }

  /** Receives {@code length} words, and XORs them into {@code words}. */
  public void receiveAndAdd(Peer peer, long[] words, int length) {
    for (int done = 0; done < length; done += BUFFER_WORDS) {
      int count = Math.min(length - done, BUFFER_WORDS);
      receive(peer, MemorySegment.ofArray(buffer).asSlice(0, 8L * count));
      Words.addBytes(buffer, 0, words, words, done, count);
    }
  }

  public void flush() {
    link.flush();
  }
}
