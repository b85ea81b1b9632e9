package org.ruvale.shuffler.layout;

import com.google.common.collect.ImmutableList;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Future;
import java.util.stream.Stream;
import org.ruvale.protocol.layout.Bucket;
import org.ruvale.protocol.layout.PersonVisitor;
import org.ruvale.protocol.layout.RowIds;
import org.ruvale.protocol.layout.Segment;
import org.ruvale.protocol.layout.SegmentBuilder;
import org.ruvale.protocol.node.TaskGroup;
import org.ruvale.shuffler.files.ShufflerFiles;

/** Collects persons and stores them as segments of a bounded size. */
final class SegmentWriter implements PersonVisitor {
  /** Persons whose first rows are this close share a segment, which keeps gathers sequential. */
  private static final int ROW_RUN_BITS = 16;

  private final List<SegmentBuilder> builders;

  SegmentWriter(long expectedSlotCount, MergePolicy policy) {
    long segmentCount = Math.max(1, Math.ceilDiv(expectedSlotCount, policy.maxSegmentSlotCount()));
    builders = Stream.generate(SegmentBuilder::new).limit(segmentCount).toList();
  }

  @Override
  public void visitPerson(long personId, long[] rowIds) {
    int run = RowIds.getSiteIndex(rowIds[0]) + (RowIds.getRowIndex(rowIds[0]) >>> ROW_RUN_BITS);
    builders.get(run % builders.size()).addPerson(personId, rowIds);
  }

  List<Segment> writeSegments(ShufflerFiles files) throws IOException, InterruptedException {
    try (TaskGroup tasks = new TaskGroup()) {
      List<Future<Segment>> writes = new ArrayList<>();
      for (SegmentBuilder builder : builders) {
        if (builder.getTotalSlotCount() > 0) {
          writes.add(tasks.startTask(() -> writeSegment(builder.buildBuckets(), files)));
        }
      }
      return TaskGroup.awaitResults(writes);
    }
  }

  private static Segment writeSegment(ImmutableList<Bucket> buckets, ShufflerFiles files)
      throws IOException {
    return new Segment(files.writeFile(Segment.encodeBuckets(buckets)), buckets);
  }
}
