package org.ruvale.mpc.sum;

import static org.ruvale.mpc.sum.Tile.STRIPE_COUNT;

import java.util.Arrays;
import java.util.List;
import org.ruvale.mpc.circuit.Bit;
import org.ruvale.mpc.circuit.Rows;
import org.ruvale.mpc.circuit.SharedCircuit;
import org.ruvale.mpc.party.Party;
import org.ruvale.mpc.party.Peer;
import org.ruvale.mpc.party.Replicator;
import org.ruvale.mpc.party.Replicator.PairShare;
import org.ruvale.mpc.party.SharedPlane;

/**
 * Adds stripe sums, whose doubles are shared in small rings, into totals that are shared modulo
 * 2^64.
 *
 * <p>The dealer splits its share between the two others. Their two shares have equal parity, so
 * they halve them locally, rounding in opposite directions. A stripe sum's top bit is zero, so the
 * halves overflow the ring exactly if either has its top bit set. Each adds its shares as integers,
 * and a Boolean circuit counts the overflows.
 */
final class StripeSumLifter {
  /** Converting a digit of this many counters to the ring costs 32 kB, and saves their rounds. */
  private static final int COUNTER_COUNT = 4_096;

  private final Party party;
  private final int dealer;
  private final int[] ringWidths;
  private final RingCodec codec;

  /** This and the next two have one element for each pair and stripe. */
  private final int[] dealerPart;

  private final int[] ringMasks;
  private final long[] shareSums;

  private final int stripesPerRow;
  private final int wordCount;

  /** Each row has one lane for each pair in each of its stripes. */
  private final long[] topBits;

  StripeSumLifter(Party party, int dealer, int[] ringWidths, int tileCount) {
    this.party = party;
    this.dealer = dealer;
    this.ringWidths = ringWidths;
    this.codec = new RingCodec(ringWidths);
    this.dealerPart = new int[ringWidths.length * STRIPE_COUNT];
    this.ringMasks = new int[dealerPart.length];
    this.shareSums = new long[dealerPart.length];
    int stripeCount = tileCount * STRIPE_COUNT;
    this.stripesPerRow = Math.clamp(COUNTER_COUNT / ringWidths.length, 1, stripeCount);
    this.wordCount = Math.ceilDiv(stripesPerRow * ringWidths.length, Long.SIZE);
    this.topBits = new long[Math.ceilDiv(stripeCount, stripesPerRow) * wordCount];
    Arrays.setAll(ringMasks, index -> (1 << (ringWidths[index / STRIPE_COUNT] - 1)) - 1);
  }

  /** Takes this party's additive shares of twice a tile's stripe sums, in (pair, stripe) order. */
  void addTile(int tile, int[] stripeSums) {
    if (party.getIndex() == dealer) {
      codec.fillRandom(party.getPrg(Peer.PREVIOUS), dealerPart);
      for (int index = 0; index < dealerPart.length; index++) {
        dealerPart[index] = stripeSums[index] - dealerPart[index];
      }
      codec.send(party, Peer.NEXT, dealerPart);
      return;
    }
    int rounding = party.getIndex() == Peer.NEXT.getIndex(dealer) ? 1 : 0;
    if (rounding == 1) {
      codec.receive(party, Peer.PREVIOUS, dealerPart);
    } else {
      codec.fillRandom(party.getPrg(Peer.NEXT), dealerPart);
    }
    for (int stripe = 0; stripe < STRIPE_COUNT; stripe++) {
      int stripeIndex = tile * STRIPE_COUNT + stripe;
      int firstWord = stripeIndex / stripesPerRow * wordCount;
      int lane = stripeIndex % stripesPerRow * ringWidths.length;
      for (int index = stripe; index < dealerPart.length; index += STRIPE_COUNT, lane++) {
        long share =
            (((long) stripeSums[index] + dealerPart[index] + rounding) >> 1) & ringMasks[index];
        shareSums[index] += share;
        topBits[firstWord + lane / Long.SIZE] |=
            (((ringMasks[index] >>> 1) - share) >>> 63) << lane;
      }
    }
  }

  /** Returns additive shares of each pair's total. */
  long[] finish() {
    long[] counts =
        RingConversion.convertToRing(
            party, dealer, countOverflows(), stripesPerRow * ringWidths.length);
    for (int lane = ringWidths.length; lane < counts.length; lane++) {
      counts[lane % ringWidths.length] += counts[lane];
    }
    long[] totals = new long[ringWidths.length];
    Arrays.setAll(
        totals,
        pair ->
            Arrays.stream(shareSums, pair * STRIPE_COUNT, (pair + 1) * STRIPE_COUNT).sum()
                - (counts[pair] << (ringWidths[pair] - 1)));
    return totals;
  }

  /** Returns the digits of each lane's number of rows in which a holder's top bit is set. */
  private List<SharedPlane> countOverflows() {
    long[] zeros = new long[topBits.length];
    boolean isFirstHolder = party.getIndex() == Peer.NEXT.getIndex(dealer);
    List<SharedPlane> sharedBits =
        Replicator.replicate(
            party,
            List.of(
                new PairShare(dealer, topBits.length, isFirstHolder ? topBits : zeros),
                new PairShare(dealer, topBits.length, isFirstHolder ? zeros : topBits)));
    int rowCount = topBits.length / wordCount;
    Bit first = Bit.input(rowCount);
    Bit second = Bit.input(rowCount);
    return new SharedCircuit(
            party.getIndex(),
            List.of(first, second),
            Rows.countRows(first.or(second), rowCount).bits())
        .evaluate(party, sharedBits, wordCount);
  }
}
