package org.ruvale.shuffler.layout;

import java.util.List;
import java.util.concurrent.Future;
import org.ruvale.protocol.layout.MaskedSegment;
import org.ruvale.protocol.layout.Segment;
import org.ruvale.protocol.node.TaskGroup;
import org.ruvale.shuffler.files.ShufflerFiles;

/** A merge of a snapshot of segments, which runs beside epochs and is adopted by a later one. */
record BackgroundMerge(List<StoredSegment> sources, Future<List<Segment>> result) {
  static BackgroundMerge startMerge(
      List<StoredSegment> sources, MergePolicy policy, ShufflerFiles files, TaskGroup tasks) {
    List<MaskedSegment> snapshots = sources.stream().map(StoredSegment::createSnapshot).toList();
    long slotCount = sources.stream().mapToLong(StoredSegment::getLiveSlotCount).sum();
    return new BackgroundMerge(
        sources,
        tasks.startTask(() -> {
          SegmentWriter writer = new SegmentWriter(slotCount, policy);
          snapshots.forEach(snapshot -> snapshot.forEachPerson(writer));
          return writer.writeSegments(files);
        }));
  }
}
