package org.ruvale.shuffler.layout;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.ruvale.protocol.layout.Segment;
import org.ruvale.protocol.layout.SegmentBuilder;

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
    IntStream.range(0, 3900).forEach(full::maskPerson);
    assertThat(POLICY.selectMerge(List.of(full), 20_000)).isEmpty();

    IntStream.range(3900, 4100).forEach(full::maskPerson);
    assertThat(POLICY.selectMerge(List.of(full), 0)).containsExactly(full);
    assertThat(POLICY.selectInlineMerge(List.of(full), 10)).isEmpty();
  }

  private static StoredSegment createSegment(int personCount) {
    SegmentBuilder builder = new SegmentBuilder();
    for (int person = 0; person < personCount; person++) {
      builder.addPerson(person, new long[] {person});
    }
    return new StoredSegment(new Segment(ByteString.EMPTY, builder.buildBuckets()));
  }
}
