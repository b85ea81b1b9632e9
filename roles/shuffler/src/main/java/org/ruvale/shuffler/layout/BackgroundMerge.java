package org.ruvale.shuffler.layout;

import com.google.common.collect.Streams;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.Future;
import org.ruvale.node.TaskGroup;
import org.ruvale.shuffler.files.ShufflerFiles;
import org.ruvale.wire.ShufflerMaskedSegment;

/**
 * A merge of segments, which runs beside epochs and is adopted by a later one.
 *
 * @param snapshots each of {@code sources} with its mask at the start of the merge
 * @param rowCount the live rows of {@code sources} at that time
 */
record BackgroundMerge(
    List<StoredSegment> sources,
    List<ShufflerMaskedSegment> snapshots,
    long rowCount,
    Future<List<StoredSegment>> result) {
  static BackgroundMerge startMerge(
      List<StoredSegment> sources, MergePolicy policy, ShufflerFiles files, TaskGroup tasks) {
    List<ShufflerMaskedSegment> snapshots =
        sources.stream().map(StoredSegment::createSnapshot).toList();
    long[] slotCounts = sources.stream().mapToLong(StoredSegment::getLiveSlotCount).toArray();
    return new BackgroundMerge(
        sources,
        snapshots,
        countLiveRows(sources),
        tasks.startTask(() -> {
          try (SegmentWriter writer = new SegmentWriter(files, policy, List.of())) {
            for (int index = 0; index < slotCounts.length; index++) {
              writer.addSegment(snapshots.get(index), slotCounts[index]);
            }
            return writer.finishSegments();
          }
        }));
  }

  /** Returns the rows of the persons who were masked since the start. */
  long countOutdatedRows() {
    return rowCount - countLiveRows(sources);
  }

  private static long countLiveRows(List<StoredSegment> segments) {
    return segments.stream().mapToLong(StoredSegment::getLiveRowCount).sum();
  }

  /** Returns the sources in which exactly the persons are live who were masked since the start. */
  List<ShufflerMaskedSegment> selectOutdatedPersons() {
    return Streams.zip(
            sources.stream(),
            snapshots.stream(),
            (source, snapshot) -> {
              BitSet otherPersons = source.copyMaskedPersons();
              otherPersons.andNot(
                  BitSet.valueOf(snapshot.getMaskedPersons().asReadOnlyByteBuffer()));
              otherPersons.flip(0, source.getPersonCount());
              return StoredSegment.describeSegment(source.getDigest(), otherPersons);
            })
        .toList();
  }
}
