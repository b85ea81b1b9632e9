package org.ruvale.shuffler.layout;

import com.google.protobuf.ByteString;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.io.IOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntConsumer;
import org.ruvale.protocol.layout.Layout;
import org.ruvale.protocol.wire.LayoutTombstones;
import org.ruvale.shuffler.files.ShufflerFiles;

/**
 * The tombstone files of a layout. A new file absorbs its predecessors while they are of a similar
 * size, so the list's length is logarithmic. Not thread-safe.
 */
final class TombstoneLog {
  private record TombstoneFile(ByteString digest, LayoutTombstones content) {}

  private final List<TombstoneFile> tombstoneFiles = new ArrayList<>();
  private final Map<ByteString, IntArrayList> pendingIndexes = new LinkedHashMap<>();

  void addFile(ByteString digest, LayoutTombstones content) {
    tombstoneFiles.add(new TombstoneFile(digest, content));
  }

  void addTombstone(ByteString segmentDigest, int personIndex) {
    pendingIndexes.computeIfAbsent(segmentDigest, _ -> new IntArrayList()).add(personIndex);
  }

  /** Returns the persons that the stored tombstones mask out of a segment. */
  BitSet listMaskedPersons(ByteString segmentDigest) {
    BitSet maskedPersons = new BitSet();
    tombstoneFiles.stream()
        .flatMap(file -> file.content().getEntriesList().stream())
        .filter(entry -> entry.getSegmentDigest().equals(segmentDigest))
        .forEach(entry -> decodeEntry(entry, maskedPersons::set));
    return maskedPersons;
  }

  /** Stores the new tombstones, and returns the files for a layout of {@code segmentDigests}. */
  List<ByteString> writeTombstones(List<ByteString> segmentDigests, ShufflerFiles files)
      throws IOException, InterruptedException {
    // A later segment can have the content, and thus the digest, of one that left the layout. So
    // the tombstones of a segment must leave with it.
    int firstStaleIndex = 0;
    while (firstStaleIndex < tombstoneFiles.size()
        && tombstoneFiles.get(firstStaleIndex).content().getEntriesList().stream()
            .allMatch(entry -> segmentDigests.contains(entry.getSegmentDigest()))) {
      firstStaleIndex++;
    }
    pendingIndexes.keySet().retainAll(segmentDigests);
    while (!tombstoneFiles.isEmpty()
        && (tombstoneFiles.size() > firstStaleIndex
            || countTombstones(tombstoneFiles.getLast()) <= 2 * countPendingTombstones())) {
      for (LayoutTombstones.Entry entry : tombstoneFiles.removeLast().content().getEntriesList()) {
        if (segmentDigests.contains(entry.getSegmentDigest())) {
          decodeEntry(entry, personIndex -> addTombstone(entry.getSegmentDigest(), personIndex));
        }
      }
    }
    if (!pendingIndexes.isEmpty()) {
      LayoutTombstones content = encodePendingTombstones();
      addFile(files.writeFile(content.toByteArray()), content);
      pendingIndexes.clear();
    }
    return tombstoneFiles.stream().map(TombstoneFile::digest).toList();
  }

  private LayoutTombstones encodePendingTombstones() {
    var content = LayoutTombstones.newBuilder().setFormatVersion(Layout.FORMAT_VERSION);
    pendingIndexes.forEach((segmentDigest, personIndexes) -> {
      var entry = content.addEntriesBuilder().setSegmentDigest(segmentDigest);
      personIndexes.unstableSort(null);
      int previousIndex = 0;
      for (int personIndex : personIndexes.toIntArray()) {
        entry.addPersonIndexDeltas(personIndex - previousIndex);
        previousIndex = personIndex;
      }
    });
    return content.build();
  }

  private static void decodeEntry(LayoutTombstones.Entry entry, IntConsumer personIndexes) {
    int personIndex = 0;
    for (int index = 0; index < entry.getPersonIndexDeltasCount(); index++) {
      personIndex += entry.getPersonIndexDeltas(index);
      personIndexes.accept(personIndex);
    }
  }

  private long countPendingTombstones() {
    return pendingIndexes.values().stream().mapToLong(IntArrayList::size).sum();
  }

  private static long countTombstones(TombstoneFile file) {
    return file.content().getEntriesList().stream()
        .mapToLong(LayoutTombstones.Entry::getPersonIndexDeltasCount)
        .sum();
  }
}
