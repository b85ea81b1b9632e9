package org.ruvale.mpc.sum;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.ruvale.mpc.circuit.Bit;
import org.ruvale.mpc.circuit.BitVector;
import org.ruvale.mpc.circuit.SharedCircuit;
import org.ruvale.mpc.party.BitMatrix;
import org.ruvale.mpc.party.Party;
import org.ruvale.mpc.party.Peer;
import org.ruvale.mpc.party.Replicator;
import org.ruvale.mpc.party.Replicator.PairShare;
import org.ruvale.mpc.party.SharedPlane;

/** Conversions between bit planes and additive shares modulo 2^64, for small numbers of lanes. */
public final class RingConversion {
  private static final List<SharedCircuit> ADDERS =
      IntStream.range(0, Party.COUNT).mapToObj(RingConversion::compileAdder).toList();

  private static final int LANES_PER_STEP = 2_048;

  private RingConversion() {}

  /**
   * Returns an additive share of each lane's number, in one round. A bit is {@code a XOR c = c + (1
   * - 2c) a}, where the dealer knows a and the others know c. The dealer shares a between them.
   *
   * @param digits the number's planes, least significant first
   */
  public static long[] convertToRing(
      Party party, int dealer, List<SharedPlane> digits, int laneCount) {
    long[] numbers = new long[laneCount];
    long[] dealt = new long[Math.min(laneCount, LANES_PER_STEP)];
    for (int digit = 0; digit < digits.size(); digit++) {
      for (int from = 0; from < laneCount; from += dealt.length) {
        int length = Math.min(dealt.length, laneCount - from);
        if (party.getIndex() == dealer) {
          dealBits(party, digits.get(digit), from, length, dealt);
        } else {
          takeBits(party, dealer, digits.get(digit), from, length, dealt);
          for (int lane = 0; lane < length; lane++) {
            numbers[from + lane] += dealt[lane] << digit;
          }
        }
      }
    }
    party.flush();
    return numbers;
  }

  private static void dealBits(Party party, SharedPlane plane, int from, int length, long[] dealt) {
    party.getPrg(Peer.PREVIOUS).fill(dealt, 0, length);
    for (int lane = 0; lane < length; lane++) {
      long bit = getBit(plane.own(), from + lane) ^ getBit(plane.previous(), from + lane);
      dealt[lane] = bit - dealt[lane];
    }
    party.send(Peer.NEXT, dealt, length);
  }

  private static void takeBits(
      Party party, int dealer, SharedPlane plane, int from, int length, long[] shares) {
    boolean isNext = party.getIndex() == Peer.NEXT.getIndex(dealer);
    if (isNext) {
      party.receive(Peer.PREVIOUS, shares, length);
    } else {
      party.getPrg(Peer.NEXT).fill(shares, 0, length);
    }
    long[] commonBits = isNext ? plane.own() : plane.previous();
    long increment = isNext ? 2 : 1;
    for (int lane = 0; lane < length; lane++) {
      long mask = -getBit(commonBits, from + lane);
      shares[lane] = (shares[lane] ^ mask) + (mask & increment);
    }
  }

  /** Returns the 64 bit planes of additively shared values, one lane for each value. */
  public static List<SharedPlane> convertToPlanes(Party party, long[] shares) {
    int wordCount = Math.ceilDiv(shares.length, Long.SIZE);
    List<PairShare> addends = new ArrayList<>();
    for (int owner = 0; owner < Party.COUNT; owner++) {
      int absentParty = Peer.PREVIOUS.getIndex(owner);
      long[][] planes = owner == party.getIndex() ? BitMatrix.convertToPlanes(shares) : null;
      for (int bit = 0; bit < Long.SIZE; bit++) {
        addends.add(
            new PairShare(
                absentParty, wordCount, planes == null ? new long[wordCount] : planes[bit]));
      }
    }
    return ADDERS
        .get(party.getIndex())
        .evaluate(party, Replicator.replicate(party, addends), wordCount);
  }

  /** Returns lane {@code lane} of a plane, as 0 or 1. */
  public static long getBit(long[] plane, int lane) {
    return (plane[lane >>> 6] >>> lane) & 1;
  }

  private static SharedCircuit compileAdder(int partyIndex) {
    BitVector first = BitVector.input(Long.SIZE);
    BitVector second = BitVector.input(Long.SIZE);
    BitVector third = BitVector.input(Long.SIZE);
    BitVector carries =
        BitVector.generate(
            Long.SIZE,
            bit -> Bit.majority(first.getBit(bit), second.getBit(bit), third.getBit(bit)));
    BitVector sum = first.xor(second).xor(third).addInFewRounds(carries.shiftLeft(1), Long.SIZE);
    List<Bit> inputs = new ArrayList<>(first.bits());
    inputs.addAll(second.bits());
    inputs.addAll(third.bits());
    return new SharedCircuit(partyIndex, inputs, sum.bits());
  }
}
