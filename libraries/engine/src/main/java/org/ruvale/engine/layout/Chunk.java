package org.ruvale.engine.layout;

import java.util.BitSet;
import java.util.List;

/**
 * Persons of equal slot count whom the circuit evaluates as one vector: one large slice, or the
 * small slices of several segments.
 *
 * @param index the position in its layout
 * @param liveWords one bit for each lane of the slices in turn, in the chunk's epoch
 */
public record Chunk(int index, List<Slice> slices, long[] liveWords) {
  public int getSlotCount() {
    return slices.getFirst().getSlotCount();
  }

  /** Returns the number of bits in one plane. */
  public long getPlaneBitCount() {
    return (long) getSlotCount() * liveWords.length * Long.SIZE;
  }

  /** Returns whether a person has a slot that is not in {@link #getOccupiedSlots}. */
  public boolean hasEmptySlots(BitSet excludedSites) {
    return !excludedSites.isEmpty() || slices.stream().anyMatch(Slice::hasPadding);
  }

  /** Returns the plane of slots that hold a row of a site that is not in {@code excludedSites}. */
  public long[] getOccupiedSlots(BitSet excludedSites) {
    return joinPlanes(slices.stream().map(slice -> slice.getOccupiedSlots(excludedSites)).toList());
  }

  /** Joins one plane for each slice into a slot-major plane; a single plane is not copied. */
  public long[] joinPlanes(List<long[]> slicePlanes) {
    if (slices.size() == 1) {
      return slicePlanes.getFirst();
    }
    long[] plane = new long[getSlotCount() * liveWords.length];
    int firstWord = 0;
    for (int i = 0; i < slices.size(); i++) {
      int wordCount = slices.get(i).getWordCount();
      for (int slot = 0; slot < getSlotCount(); slot++) {
        int target = slot * liveWords.length + firstWord;
        System.arraycopy(slicePlanes.get(i), slot * wordCount, plane, target, wordCount);
      }
      firstWord += wordCount;
    }
    return plane;
  }
}
