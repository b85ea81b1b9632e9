package org.ruvale.mpc.sum;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import com.google.common.collect.Lists;
import com.google.common.primitives.Ints;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;

/**
 * Parities of some planes. A parity is the XOR of the planes in a non-empty subset, given as a bit
 * mask. The set contains every non-empty subset of its members, so a polynomial of degree t in the
 * mask's bits is determined by its values at the members of at most t planes. It is thread-safe.
 */
public final class ParitySet {
  /** The one parity of one plane, which is that plane. */
  public static final ParitySet SINGLE = new ParitySet(1);

  /** The vectors of 2^6 members fit the first-level cache. */
  private static final int PLANES_PER_STAGE = 6;

  /** Beyond this fraction of the members, sending the rest costs less than computing it. */
  private static final double MAX_FRACTION_TO_EXTEND = 0.9;

  /** The result of {@link #getExtension}, and its hash at its creation. */
  private record Extension(int[] pairs, int hash) {}

  /** Ordered by their number of planes, and then by value. */
  private final int[] masks;

  private final int[] memberCountsByDegree = new int[Integer.SIZE + 1];
  private final Map<Integer, Integer> indexByMask = new HashMap<>();
  private final Map<List<Integer>, Extension> extensions = new ConcurrentHashMap<>();

  /** Creates the set of the distinct non-zero {@code masks}. */
  public ParitySet(int... masks) {
    this.masks =
        Arrays.stream(masks)
            .filter(mask -> mask != 0)
            .distinct()
            .boxed()
            .sorted(Comparator.comparingInt(Integer::bitCount).thenComparing(mask -> mask))
            .mapToInt(Integer::intValue)
            .toArray();
    for (int mask : this.masks) {
      for (int rest = mask; rest != 0; rest &= rest - 1) {
        int subset = mask ^ Integer.lowestOneBit(rest);
        checkArgument(
            subset == 0 || indexByMask.containsKey(subset), "masks lacks a subset of %s", mask);
      }
      indexByMask.put(mask, indexByMask.size());
      memberCountsByDegree[Integer.bitCount(mask)]++;
    }
    for (int degree = 1; degree <= Integer.SIZE; degree++) {
      int count = memberCountsByDegree[degree - 1] + memberCountsByDegree[degree];
      boolean takesAll = degree > 1 && count >= MAX_FRACTION_TO_EXTEND * this.masks.length;
      memberCountsByDegree[degree] = takesAll ? this.masks.length : count;
    }
  }

  public int getSize() {
    return masks.length;
  }

  /** Returns the position of a member's count in the result of {@link ParityCounter}. */
  public int getIndex(int mask) {
    return requireNonNull(indexByMask.get(mask), "mask is not a member");
  }

  /**
   * Returns a hash that is equal on the three parties, unless one's copy of this set is corrupt.
   */
  public int computeHash() {
    int hash = 31 * Arrays.hashCode(masks) + Arrays.hashCode(memberCountsByDegree);
    for (Extension extension : extensions.values()) {
      hash += Arrays.hashCode(extension.pairs()) - extension.hash();
    }
    return hash;
  }

  /** Returns the length of a prefix that has all members of at most {@code degree} planes. */
  int countMembers(int degree) {
    return memberCountsByDegree[degree];
  }

  /**
   * Returns (target, source) pairs of member indices. Given the values of a polynomial of {@code
   * degree} at the members of at most that many planes, adding each source to its target gives its
   * values at the members of at most {@code newDegree} planes. A target's first pair has the
   * complement of its source, and overwrites the target.
   */
  int[] getExtension(int degree, int newDegree) {
    return extensions
        .computeIfAbsent(
            List.of(countMembers(degree), countMembers(newDegree)),
            counts -> {
              IntStream.Builder pairs = IntStream.builder();
              if (counts.getFirst() < counts.getLast()) {
                appendTransform(pairs, counts.getFirst(), counts.getFirst());
                appendTransform(pairs, counts.getFirst(), counts.getLast());
              }
              int[] array = pairs.build().toArray();
              return new Extension(array, Arrays.hashCode(array));
            })
        .pairs();
  }

  /**
   * The Moebius transform turns values into coefficients, and coefficients into values. It takes a
   * few planes at a time, and finishes the members that differ only in those before the next ones.
   */
  private void appendTransform(IntStream.Builder pairs, int nonzeroCount, int memberCount) {
    BitSet isNonzero = new BitSet();
    isNonzero.set(0, nonzeroCount);
    int planeCount = countMembers(1);
    for (List<Integer> planes :
        Lists.partition(Ints.asList(masks).subList(0, planeCount), PLANES_PER_STAGE)) {
      int otherPlanes = ~planes.stream().mapToInt(Integer::intValue).sum();
      Map<Integer, List<Integer>> groups =
          IntStream.range(planeCount, memberCount)
              .boxed()
              .collect(groupingBy(target -> masks[target] & otherPlanes, TreeMap::new, toList()));
      for (List<Integer> targets : groups.values()) {
        planes.forEach(plane -> appendPlane(pairs, plane, targets, isNonzero));
      }
    }
  }

  private void appendPlane(
      IntStream.Builder pairs, int plane, List<Integer> targets, BitSet isNonzero) {
    for (int target : targets) {
      if ((masks[target] & plane) != 0) {
        int source = getIndex(masks[target] ^ plane);
        if (isNonzero.get(source)) {
          pairs.add(target).add(isNonzero.get(target) ? source : ~source);
          isNonzero.set(target);
        }
      }
    }
  }
}
