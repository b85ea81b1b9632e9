package org.ruvale.shuffler.layout;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.ruvale.wire.ShufflerSegmentSummary;

class MergePolicyTest {
  private static final MergePolicy POLICY = new MergePolicy(30_000, 100);

  @Test
  void keepsTheSegmentCountAndTheRewritesLogarithmic() {
    List<StoredSegment> segments = new ArrayList<>();
    long writtenSlotCount = 0;
    for (int epoch = 0; epoch < 1000; epoch++) {
      List<StoredSegment> merged = POLICY.selectMerge(segments, 10);
      long slotCount = 10 + merged.stream().mapToLong(StoredSegment::getLiveSlotCount).sum();
      segments.removeAll(merged);
      segments.add(createSegment((int) slotCount));
      writtenSlotCount += slotCount;
      assertThat(segments).hasSizeLessThan(9);
    }
    assertThat(writtenSlotCount).isLessThan(10 * 10_000);
  }

  @Test
  void rewritesAFullSegmentOnlyInTheBackgroundAndOnceAFifthIsMasked() {
    StoredSegment full = createSegment(20_000);
    IntStream.range(0, 3900).forEach(person -> full.maskPerson(person, 1));
    assertThat(POLICY.selectMerge(List.of(full), 20_000)).isEmpty();

    IntStream.range(3900, 4100).forEach(person -> full.maskPerson(person, 1));
    assertThat(POLICY.selectMerge(List.of(full), 0)).containsExactly(full);
    assertThat(POLICY.selectInlineMerge(List.of(full), 10)).isEmpty();
  }

  private static StoredSegment createSegment(int personCount) {
    var summary = ShufflerSegmentSummary.newBuilder().addSlotCounts(1).addPersonCounts(personCount);
    return new StoredSegment(summary.setLiveRowCount(personCount).build(), new BitSet());
  }
}
