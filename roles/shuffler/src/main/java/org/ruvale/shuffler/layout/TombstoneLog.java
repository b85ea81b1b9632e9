package org.ruvale.shuffler.layout;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntConsumer;
import org.ruvale.layout.Layout;
import org.ruvale.shuffler.files.ShufflerFiles;
import org.ruvale.wire.LayoutTombstones;

/**
 * The tombstone files of a layout. A new file absorbs its predecessors while they are of a similar
 * size, so the list's length is logarithmic. Not thread-safe.
 */
final class TombstoneLog {
  private record TombstoneFile(ByteString digest, LayoutTombstones content) {}

  private final List<TombstoneFile> tombstoneFiles = new ArrayList<>();

  void addFile(ByteString digest, LayoutTombstones content) {
    tombstoneFiles.add(new TombstoneFile(digest, content));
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

  /**
   * Returns files that mask exactly the persons who are masked in {@code segments}. A later segment
   * can have the content, and thus the digest, of an earlier one, so a stored file stays only if
   * all of its tombstones still apply.
   */
  List<ByteString> writeTombstones(List<StoredSegment> segments, ShufflerFiles files)
      throws IOException, InterruptedException {
    Map<ByteString, BitSet> unstoredMasks = new LinkedHashMap<>();
    segments.forEach(
        segment -> unstoredMasks.put(segment.getDigest(), segment.copyMaskedPersons()));
    int validCount = 0;
    while (validCount < tombstoneFiles.size()
        && isContained(tombstoneFiles.get(validCount), unstoredMasks)) {
      setTombstones(tombstoneFiles.get(validCount++), unstoredMasks, false);
    }
    tombstoneFiles.subList(validCount, tombstoneFiles.size()).clear();
    while (!tombstoneFiles.isEmpty()
        && countTombstones(tombstoneFiles.getLast()) <= 2 * countPersons(unstoredMasks)) {
      setTombstones(tombstoneFiles.removeLast(), unstoredMasks, true);
    }
    unstoredMasks.values().removeIf(BitSet::isEmpty);
    if (!unstoredMasks.isEmpty()) {
      LayoutTombstones content = encodeTombstones(unstoredMasks);
      addFile(files.writeFile(content.toByteArray()), content);
    }
    return tombstoneFiles.stream().map(TombstoneFile::digest).toList();
  }

  private static boolean isContained(TombstoneFile file, Map<ByteString, BitSet> masks) {
    for (LayoutTombstones.Entry entry : file.content().getEntriesList()) {
      BitSet unmaskedPersons = new BitSet();
      decodeEntry(entry, unmaskedPersons::set);
      unmaskedPersons.andNot(masks.getOrDefault(entry.getSegmentDigest(), new BitSet()));
      if (!unmaskedPersons.isEmpty()) {
        return false;
      }
    }
    return true;
  }

  private static void setTombstones(
      TombstoneFile file, Map<ByteString, BitSet> masks, boolean value) {
    for (LayoutTombstones.Entry entry : file.content().getEntriesList()) {
      BitSet mask = requireNonNull(masks.get(entry.getSegmentDigest()));
      decodeEntry(entry, personIndex -> mask.set(personIndex, value));
    }
  }

  private static LayoutTombstones encodeTombstones(Map<ByteString, BitSet> masks) {
    var content = LayoutTombstones.newBuilder().setFormatVersion(Layout.FORMAT_VERSION);
    masks.forEach((segmentDigest, mask) -> {
      var entry = content.addEntriesBuilder().setSegmentDigest(segmentDigest);
      int previousIndex = 0;
      for (int personIndex : mask.stream().toArray()) {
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

  private static long countPersons(Map<ByteString, BitSet> masks) {
    return masks.values().stream().mapToLong(BitSet::cardinality).sum();
  }

  private static long countTombstones(TombstoneFile file) {
    return file.content().getEntriesList().stream()
        .mapToLong(LayoutTombstones.Entry::getPersonIndexDeltasCount)
        .sum();
  }
}
