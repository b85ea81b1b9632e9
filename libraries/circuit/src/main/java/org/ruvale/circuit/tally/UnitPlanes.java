package org.ruvale.circuit.tally;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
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

  /** Returns the same units in parts of {@code partWords} words, and a shorter last one. */
  public static List<UnitPlanes> repartitionUnits(List<UnitPlanes> sources, int partWords) {
    List<UnitPlanes> parts = new ArrayList<>();
    int remainingWords = sources.stream().mapToInt(UnitPlanes::wordCount).sum();
    int freeWords = 0;
    for (UnitPlanes source : sources) {
      for (int from = 0; from < source.wordCount; ) {
        if (freeWords == 0) {
          freeWords = Math.min(partWords, remainingWords);
          remainingWords -= freeWords;
          parts.add(allocatePlanes(source.planes.size(), freeWords));
        }
        UnitPlanes part = parts.getLast();
        int length = Math.min(freeWords, source.wordCount - from);
        for (int plane = 0; plane < part.planes.size(); plane++) {
          source
              .planes
              .get(plane)
              .copyTo(from, part.planes.get(plane), part.wordCount - freeWords, length);
        }
        from += length;
        freeWords -= length;
      }
    }
    return parts;
  }

  private static UnitPlanes allocatePlanes(int planeCount, int wordCount) {
    return new UnitPlanes(
        Stream.generate(() -> SharedPlane.allocate(wordCount)).limit(planeCount).toList(),
        wordCount);
  }
}
