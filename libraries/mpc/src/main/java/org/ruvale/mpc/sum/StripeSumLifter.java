package org.ruvale.mpc.sum;

import static org.ruvale.mpc.sum.Tile.STRIPE_COUNT;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.ruvale.mpc.circuit.Bit;
import org.ruvale.mpc.circuit.PlanePool;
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
  private final Party party;
  private final int dealer;
  private final int[] ringWidths;
  private final RingCodec codec;

  /** This and the next three have one element for each pair and stripe. */
  private final int[] dealerPart;

  private final int[] ringMasks;
  private final long[] shareSums;

  /** Element g has the top bits of the 64 tiles from tile {@code 64 * g} on. */
  private final long[][] topBits;

  StripeSumLifter(Party party, int dealer, int[] ringWidths, int tileCount) {
    this.party = party;
    this.dealer = dealer;
    this.ringWidths = ringWidths;
    this.codec = new RingCodec(ringWidths);
    this.dealerPart = new int[ringWidths.length * STRIPE_COUNT];
    this.ringMasks = new int[dealerPart.length];
    this.shareSums = new long[dealerPart.length];
    this.topBits = new long[Math.ceilDiv(tileCount, Long.SIZE)][dealerPart.length];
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
    long[] bits = topBits[tile / Long.SIZE];
    for (int index = 0; index < dealerPart.length; index++) {
      long share =
          (((long) stripeSums[index] + dealerPart[index] + rounding) >> 1) & ringMasks[index];
      shareSums[index] += share;
      bits[index] |= (((ringMasks[index] >>> 1) - share) >>> 63) << tile;
    }
  }

  /** Returns additive shares of each pair's total. */
  long[] finish(PlanePool pool) {
    int wordsPerPair = topBits.length * STRIPE_COUNT;
    SharedPlane overflows = computeOverflows(wordsPerPair);
    List<ParityCounter.Input> inputs = new ArrayList<>();
    for (int pair = 0; pair < ringWidths.length; pair++) {
      SharedPlane plane = SharedPlane.allocate(wordsPerPair);
      overflows.copyTo(pair * wordsPerPair, plane, 0, wordsPerPair);
      inputs.add(new ParityCounter.Input(ParitySet.SINGLE, List.of(plane), wordsPerPair));
    }
    long[][] counts = new ParityCounter(party, dealer, pool).countLanes(inputs);
    long[] totals = new long[ringWidths.length];
    Arrays.setAll(
        totals,
        pair ->
            Arrays.stream(shareSums, pair * STRIPE_COUNT, (pair + 1) * STRIPE_COUNT).sum()
                - (counts[pair][0] << (ringWidths[pair] - 1)));
    return totals;
  }

  /** Returns the OR of the two holders' top bits, with the words of each pair together. */
  private SharedPlane computeOverflows(int wordsPerPair) {
    long[] bits = new long[ringWidths.length * wordsPerPair];
    for (int pair = 0; pair < ringWidths.length; pair++) {
      for (int group = 0; group < topBits.length; group++) {
        int to = pair * wordsPerPair + group * STRIPE_COUNT;
        System.arraycopy(topBits[group], pair * STRIPE_COUNT, bits, to, STRIPE_COUNT);
      }
    }
    long[] zeros = new long[bits.length];
    boolean isFirstHolder = party.getIndex() == Peer.NEXT.getIndex(dealer);
    List<SharedPlane> sharedBits =
        Replicator.replicate(
            party,
            List.of(
                new PairShare(dealer, bits.length, isFirstHolder ? bits : zeros),
                new PairShare(dealer, bits.length, isFirstHolder ? zeros : bits)));
    Bit first = Bit.input();
    Bit second = Bit.input();
    return new SharedCircuit(party.getIndex(), List.of(first, second), List.of(first.or(second)))
        .evaluate(party, sharedBits, bits.length)
        .getFirst();
  }
}
