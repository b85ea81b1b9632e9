package org.ruvale.mpc.sum;

import static com.google.common.base.Preconditions.checkArgument;
import static org.ruvale.mpc.sort.KeySums.POSITION_MODULUS;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.ruvale.mpc.circuit.Bit;
import org.ruvale.mpc.circuit.BitVector;
import org.ruvale.mpc.circuit.PlanePool;
import org.ruvale.mpc.circuit.SharedCircuit;
import org.ruvale.mpc.party.BitMatrix;
import org.ruvale.mpc.party.Party;
import org.ruvale.mpc.party.Peer;
import org.ruvale.mpc.party.Replicator;
import org.ruvale.mpc.party.Replicator.PairShare;
import org.ruvale.mpc.party.SharedPlane;
import org.ruvale.mpc.sort.KeySums;

/**
 * Counts the lanes of each key, as the distance between two sentinels of a {@link KeySums} sort.
 * Its traffic grows with the logarithm of the number of keys, where that of {@link ParityCounter}
 * grows linearly. The sentinels' positions stay secret.
 *
 * @param keyWidth the number of planes; lanes with a key from {@code keyCount} on are ignored
 */
public record SortedCounts(int keyWidth, int keyCount) implements LaneSums {
  private static final int POSITION_WIDTH = Integer.numberOfTrailingZeros(POSITION_MODULUS);

  /** For the three parties: replicating two shares, their carry, and its conversion. */
  private static final int BITS_PER_SENTINEL = (4 + Party.COUNT) * POSITION_WIDTH + Long.SIZE;

  private static final List<SharedCircuit> CARRY_CIRCUITS =
      IntStream.range(0, Party.COUNT).mapToObj(SortedCounts::compileCarry).toList();

  public SortedCounts {
    checkArgument(
        keyCount <= 1L << keyWidth, "keyCount %s needs more than keyWidth %s", keyCount, keyWidth);
  }

  @Override
  public long estimateSentBitsPerLane() {
    return KeySums.estimateSentBits(keyWidth, keyCount, 0)
        + (long) BITS_PER_SENTINEL * keyCount / (POSITION_MODULUS - keyCount) / Party.COUNT;
  }

  @Override
  public long estimateMemoryBitsPerLane() {
    return SortedSums.SORT_MEMORY_BITS;
  }

  @Override
  public int computeParameterHash() {
    return Objects.hash(keyWidth, keyCount);
  }

  @Override
  public long[] evaluate(
      Party party, int dealer, List<SharedPlane> planes, int wordCount, PlanePool pool) {
    long[] counts = new long[keyCount];
    if (wordCount == 0) {
      return counts;
    }
    var sort = new KeySums(party, Peer.NEXT.getIndex(dealer), wordCount * Long.SIZE, keyCount);
    long[] positions = sort.locateSentinels(planes);
    long[] carries = computeCarries(party, dealer, positions);
    long shareOfOne = party.getIndex() == dealer ? 1 : 0;
    for (int start = 0; start < positions.length; start += keyCount) {
      long firstPosition = 0;
      for (int key = 0; key < keyCount; key++) {
        long position = positions[start + key] - POSITION_MODULUS * carries[start + key];
        counts[key] += position - firstPosition;
        firstPosition = position + shareOfOne;
      }
    }
    counts[0] -= shareOfOne * sort.countFillingLanes();
    return counts;
  }

  /** Returns additive shares of whether the sum of the two holders' shares reaches the modulus. */
  private static long[] computeCarries(Party party, int dealer, long[] positions) {
    int wordCount = Math.ceilDiv(positions.length, Long.SIZE);
    long[][] planes = BitMatrix.convertToPlanes(positions);
    List<PairShare> addends = new ArrayList<>();
    for (Peer holder : Peer.values()) {
      boolean isHolder = party.getIndex() == holder.getIndex(dealer);
      for (int bit = 0; bit < POSITION_WIDTH; bit++) {
        addends.add(new PairShare(dealer, wordCount, isHolder ? planes[bit] : new long[wordCount]));
      }
    }
    List<SharedPlane> carries =
        CARRY_CIRCUITS
            .get(party.getIndex())
            .evaluate(party, Replicator.replicate(party, addends), wordCount);
    return RingConversion.convertToRing(party, dealer, carries, positions.length);
  }

  private static SharedCircuit compileCarry(int partyIndex) {
    BitVector inputs = BitVector.input(2 * POSITION_WIDTH);
    Bit carry =
        inputs.resize(POSITION_WIDTH).map(Bit::not).lessThan(inputs.shiftRight(POSITION_WIDTH));
    return new SharedCircuit(partyIndex, inputs.bits(), List.of(carry));
  }
}
