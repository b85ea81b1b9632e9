package org.ruvale.circuit.tally;

import com.google.common.collect.Lists;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.ruvale.mpc.party.SharedPlane;

/** Shares of units that are kept for a model fit: each plane of {@link UnitFields}. */
public record UnitPlanes(List<SharedPlane> planes, int wordCount) {
  /** Copies {@code units}, which are the planes at {@code usedPlanes}; the others are zero. */
  static UnitPlanes copyPlanes(
      int planeCount, BitSet usedPlanes, List<SharedPlane> units, int wordCount) {
    UnitPlanes copy = allocatePlanes(planeCount, wordCount);
    int[] indexes = usedPlanes.stream().toArray();
    for (int rank = 0; rank < indexes.length; rank++) {
      units.get(rank).copyTo(0, copy.planes.get(indexes[rank]), 0, wordCount);
    }
    return copy;
  }

  /** Copies the words from {@code from} to {@code to} of the concatenation of {@code sources}. */
  public static UnitPlanes copyWords(List<UnitPlanes> sources, int from, int to) {
    UnitPlanes copy = allocatePlanes(sources.getFirst().planes.size(), to - from);
    int offset = 0;
    for (UnitPlanes source : sources) {
      int start = Math.max(from, offset);
      int length = Math.min(to, offset + source.wordCount) - start;
      for (int plane = 0; length > 0 && plane < copy.planes.size(); plane++) {
        source
            .planes
            .get(plane)
            .copyTo(start - offset, copy.planes.get(plane), start - from, length);
      }
      offset += source.wordCount;
    }
    return copy;
  }

  /** Returns parts of at most {@code maxWordCount} words. Each is copied when it is accessed. */
  public List<UnitPlanes> viewParts(int maxWordCount) {
    return Lists.transform(
        IntStream.range(0, Math.ceilDiv(wordCount, maxWordCount))
            .mapToObj(index -> index * maxWordCount)
            .toList(),
        from -> copyWords(List.of(this), from, from + Math.min(maxWordCount, wordCount - from)));
  }

  /** Returns the size of both shares of all planes. */
  public long countBytes() {
    return 2L * Long.BYTES * planes.size() * wordCount;
  }

  private static UnitPlanes allocatePlanes(int planeCount, int wordCount) {
    return new UnitPlanes(
        Stream.generate(() -> SharedPlane.allocate(wordCount)).limit(planeCount).toList(),
        wordCount);
  }
}
