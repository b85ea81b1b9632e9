package org.ruvale.shuffler.layout;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * Selects the segments to merge. Sizes grow geometrically, so the list stays short and a person is
 * rewritten a logarithmic number of times. A full segment, whose shares aggregators cache, is
 * rewritten only once its masked persons cost queries a fifth of their gates.
 *
 * @param maxSegmentSlotCount the size at which the output is divided into several segments
 * @param minInlineSlotCount the size of a merge that any epoch does itself, not in the background
 */
public record MergePolicy(long maxSegmentSlotCount, long minInlineSlotCount) {
  public static final MergePolicy DEFAULT = new MergePolicy(64 << 20, 1 << 18);

  private static final int GROWTH_FACTOR = 2;
  private static final double MAX_MASKED_FRACTION = 0.2;
  private static final int INLINE_SLOTS_PER_NEW_SLOT = 8;

  /** Returns the segments to rewrite within the epoch, at a cost in proportion to its change. */
  List<StoredSegment> selectInlineMerge(List<StoredSegment> segments, long newSlotCount) {
    long remainingSlotCount =
        Math.max(minInlineSlotCount, INLINE_SLOTS_PER_NEW_SLOT * newSlotCount);
    List<StoredSegment> selected = new ArrayList<>();
    for (StoredSegment segment : selectMerge(segments, newSlotCount)) {
      remainingSlotCount -= segment.getLiveSlotCount();
      if (remainingSlotCount >= 0) {
        selected.add(segment);
      }
    }
    return selected;
  }

  /** Returns the segments to rewrite together with {@code newSlotCount} slots, smallest first. */
  List<StoredSegment> selectMerge(List<StoredSegment> segments, long newSlotCount) {
    List<StoredSegment> sorted =
        segments.stream()
            .sorted(Comparator.comparingLong(StoredSegment::getLiveSlotCount))
            .toList();
    int prefixLength = 0;
    long smallerSlotCount = newSlotCount;
    for (int index = 0; index < sorted.size(); index++) {
      long slotCount = sorted.get(index).getLiveSlotCount();
      if (slotCount < maxSegmentSlotCount / 3 && slotCount <= GROWTH_FACTOR * smallerSlotCount) {
        prefixLength = index + 1;
      }
      smallerSlotCount += slotCount;
    }
    List<StoredSegment> selected = new ArrayList<>(sorted.subList(0, prefixLength));
    sorted.stream().skip(prefixLength).filter(MergePolicy::isSparse).forEach(selected::add);
    return selected;
  }

  private static boolean isSparse(StoredSegment segment) {
    return segment.getLiveSlotCount() < (1 - MAX_MASKED_FRACTION) * segment.getTotalSlotCount();
  }
}
