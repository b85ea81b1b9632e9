package org.ruvale.shuffler.layout;

import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;
import org.ruvale.protocol.layout.Bucket;
import org.ruvale.protocol.layout.RowIds;

/** The segments of a layout, and the live person of each row. Not thread-safe. */
final class PersonIndex {
  /** A person in a segment. */
  record Person(StoredSegment segment, int index) {}

  private final Int2ObjectMap<StoredSegment> segmentsByNumber = new Int2ObjectLinkedOpenHashMap<>();

  /** By site and row: the segment number in the high half, and the person index in the low half. */
  private final List<LongArrayList> locations = new ArrayList<>();

  private int nextSegmentNumber = 1;

  List<StoredSegment> listSegments() {
    return List.copyOf(segmentsByNumber.values());
  }

  @Nullable Person findLivePerson(long rowId) {
    int siteIndex = RowIds.getSiteIndex(rowId);
    int rowIndex = RowIds.getRowIndex(rowId);
    if (siteIndex >= locations.size() || rowIndex >= locations.get(siteIndex).size()) {
      return null;
    }
    long location = locations.get(siteIndex).getLong(rowIndex);
    StoredSegment segment = segmentsByNumber.get((int) (location >>> 32));
    return segment != null && segment.isLive((int) location)
        ? new Person(segment, (int) location)
        : null;
  }

  /** Adds a segment, whose live persons take over their rows. */
  void addSegment(StoredSegment segment) {
    int segmentNumber = nextSegmentNumber++;
    segmentsByNumber.put(segmentNumber, segment);
    for (Bucket bucket : segment.getSegment().buckets()) {
      for (int slot = 0; slot < bucket.slotCount(); slot++) {
        for (int person = 0; person < bucket.getPersonCount(); person++) {
          long rowId = bucket.getRowId(slot, person);
          int personIndex = bucket.firstPersonIndex() + person;
          if (rowId != RowIds.PADDING && segment.isLive(personIndex)) {
            setLocation(rowId, (long) segmentNumber << 32 | personIndex);
          }
        }
      }
    }
  }

  void removeSegments(List<StoredSegment> segments) {
    segmentsByNumber.values().removeAll(segments);
  }

  /** Returns an immutable, thread-safe test for the rows that belong to a live person now. */
  LongPredicate createLiveRowFilter() {
    List<BitSet> liveRows = new ArrayList<>();
    for (int siteIndex = 0; siteIndex < locations.size(); siteIndex++) {
      BitSet rows = new BitSet();
      for (int rowIndex = 0; rowIndex < locations.get(siteIndex).size(); rowIndex++) {
        rows.set(rowIndex, findLivePerson(RowIds.packRowId(siteIndex, rowIndex)) != null);
      }
      liveRows.add(rows);
    }
    return rowId ->
        RowIds.getSiteIndex(rowId) < liveRows.size()
            && liveRows.get(RowIds.getSiteIndex(rowId)).get(RowIds.getRowIndex(rowId));
  }

  private void setLocation(long rowId, long location) {
    while (locations.size() <= RowIds.getSiteIndex(rowId)) {
      locations.add(new LongArrayList());
    }
    LongArrayList siteLocations = locations.get(RowIds.getSiteIndex(rowId));
    while (siteLocations.size() <= RowIds.getRowIndex(rowId)) {
      siteLocations.add(0);
    }
    siteLocations.set(RowIds.getRowIndex(rowId), location);
  }
}
