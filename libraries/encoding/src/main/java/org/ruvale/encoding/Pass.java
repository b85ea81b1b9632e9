package org.ruvale.encoding;

import static it.unimi.dsi.fastutil.HashCommon.murmurHash3;

import com.google.common.base.Splitter;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A conjunction of {@link Part}s: records that agree on all of them share a block. Immutable.
 *
 * <p>The value of one further part may divide each block into buckets. A record without that value
 * joins every bucket, so it meets all that it would meet in the whole block, while two complete
 * records of different persons meet less often.
 */
final class Pass {
  private final Part[] parts;
  private final int partMask;
  private final @Nullable Part bucketPart;
  private final int bucketCount;
  private final double maxCollisions;

  private Pass(Part[] parts, @Nullable Part bucketPart, int bucketCount, double maxCollisions) {
    this.parts = parts;
    this.partMask = Arrays.stream(parts).mapToInt(Part::getMask).reduce(0, (a, b) -> a | b);
    this.bucketPart = bucketPart;
    this.bucketCount = bucketCount;
    this.maxCollisions = maxCollisions;
  }

  /** Parses the words of a line of {@code general-passes.txt}. */
  static Pass parse(List<String> words) {
    Part[] parts =
        Splitter.on('+').splitToStream(words.getFirst()).map(Part::valueOf).toArray(Part[]::new);
    double maxCollisions = Double.parseDouble(words.get(1));
    return words.size() == 2
        ? new Pass(parts, null, 1, maxCollisions)
        : new Pass(
            parts, Part.valueOf(words.get(2)), Integer.parseInt(words.get(3)), maxCollisions);
  }

  /** Returns whether two records that share a block of {@code other} also share one of this. */
  boolean contains(Pass other) {
    int impliedMask =
        Arrays.stream(other.parts).mapToInt(Part::getImpliedMask).reduce(0, (a, b) -> a | b);
    return (partMask & ~impliedMask) == 0
        && (bucketPart == null
            || (bucketPart.getMask() & impliedMask) != 0
            || (bucketPart == other.bucketPart && bucketCount == other.bucketCount));
  }

  /** Returns 0 if a part is missing, and the number of buckets if only the bucket's part is. */
  int countBlocks(PartValues values) {
    if ((partMask & values.getMissingMask()) != 0) {
      return 0;
    }
    return bucketPart != null && values.getValue(bucketPart) == Fingerprints.MISSING
        ? bucketCount
        : 1;
  }

  boolean isSelective(PartValues values, long expectedPeople) {
    if (Double.isInfinite(maxCollisions)) {
      return true;
    }
    double nonMatches = (double) expectedPeople / bucketCount;
    for (Part part : parts) {
      nonMatches *= values.getFrequency(part);
    }
    return nonMatches < maxCollisions;
  }

  /**
   * Returns the fingerprint of a block. It is a sum, so that swapped names have the same one.
   *
   * @param blockIndex less than {@link #countBlocks}
   */
  long hashBlock(PartValues values, int blockIndex) {
    long block = 0;
    for (Part part : parts) {
      block += murmurHash3(part.getFeature().toKey(values.getValue(part)));
    }
    if (bucketPart != null) {
      int bucket = Math.floorMod(values.getValue(bucketPart) + blockIndex, bucketCount);
      block += murmurHash3(bucketPart.getFeature().toKey(-1L - bucket));
    }
    return block | 1;
  }
}
