package org.ruvale.shuffler.layout;

import com.google.protobuf.ByteString;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.function.LongPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.ruvale.protocol.layout.Bucket;
import org.ruvale.protocol.layout.Layout;
import org.ruvale.protocol.layout.LayoutReader;
import org.ruvale.protocol.layout.MaskedSegment;
import org.ruvale.protocol.layout.Segment;
import org.ruvale.protocol.node.TaskGroup;
import org.ruvale.protocol.wire.ControlEpoch;
import org.ruvale.protocol.wire.LayoutManifest;
import org.ruvale.shuffler.files.ShufflerFiles;
import org.ruvale.shuffler.layout.PersonIndex.Person;
import org.ruvale.shuffler.ledger.RecordLedger;
import org.ruvale.shuffler.linkers.ClusterSet;

/**
 * Turns one layout into the next, at a cost in proportion to the change. An instance whose result
 * was not published must be discarded. Not thread-safe.
 */
public final class LayoutEditor implements AutoCloseable {
  private final ShufflerFiles files;
  private final MergePolicy policy;
  private final PersonIndex persons = new PersonIndex();
  private final TombstoneLog tombstones = new TombstoneLog();
  private final TaskGroup tasks = new TaskGroup();
  private long nextPersonId;
  private @Nullable BackgroundMerge backgroundMerge;

  /** Creates the editor of an empty layout. */
  public LayoutEditor(ShufflerFiles files, MergePolicy policy, long nextPersonId) {
    this.files = files;
    this.policy = policy;
    this.nextPersonId = nextPersonId;
  }

  /** Replaces the empty layout with that of {@code epoch}. */
  public void loadLayout(ControlEpoch epoch) throws IOException {
    LayoutReader reader = new LayoutReader(files);
    for (MaskedSegment masked : reader.readLayout(epoch).segments()) {
      StoredSegment segment = new StoredSegment(masked.segment());
      IntStream.range(0, masked.segment().getPersonCount())
          .filter(personIndex -> !masked.liveMask().get(personIndex))
          .forEach(segment::maskPerson);
      persons.addSegment(segment);
    }
    for (ByteString digest : LayoutReader.parseManifest(epoch).getTombstoneDigestsList()) {
      tombstones.addFile(digest, reader.readTombstones(digest));
    }
  }

  public long getNextPersonId() {
    return nextPersonId;
  }

  public List<StoredSegment> listSegments() {
    return persons.listSegments();
  }

  public LongPredicate createLiveRowFilter() {
    return persons.createLiveRowFilter();
  }

  /**
   * Stores the layout in which {@code clusters} replace the persons that have their rows or a
   * removed row. A cluster that equals a person leaves that person where it is.
   */
  public LayoutManifest applyClusters(
      ClusterSet clusters, int[] removedSerials, RecordLedger ledger)
      throws IOException, InterruptedException {
    adoptBackgroundMerge();
    IntFunction<long[]> rowIdsByCluster = clusters.mapClusters(ledger::getRowId);
    IntArrayList changedClusters = new IntArrayList();
    LongArrayList personIds = new LongArrayList();
    long newSlotCount = 0;
    // Largest first, so that the largest part of a person who splits keeps the id.
    for (int clusterIndex : sortBySizeDescending(clusters)) {
      long[] rowIds = rowIdsByCluster.apply(clusterIndex);
      Person person = persons.findLivePerson(rowIds[0]);
      if (person == null || !Arrays.equals(person.segment().getRowIds(person.index()), rowIds)) {
        changedClusters.add(clusterIndex);
        int[] serials = removedSerials.length > 0 ? clusters.getCluster(clusterIndex) : new int[0];
        personIds.add(takePersonId(rowIds, serials, ledger));
        newSlotCount += Bucket.computeSlotCount(rowIds.length);
      }
    }
    for (int serial : removedSerials) {
      maskPerson(persons.findLivePerson(ledger.getRowId(serial)));
    }

    List<StoredSegment> merged = policy.selectInlineMerge(listMergeableSegments(), newSlotCount);
    SegmentWriter writer =
        new SegmentWriter(
            newSlotCount + merged.stream().mapToLong(StoredSegment::getLiveSlotCount).sum(),
            policy);
    for (int index = 0; index < changedClusters.size(); index++) {
      writer.visitPerson(
          personIds.getLong(index), rowIdsByCluster.apply(changedClusters.getInt(index)));
    }
    merged.forEach(segment -> segment.createSnapshot().forEachPerson(writer));
    persons.removeSegments(merged);
    writer.writeSegments(files).forEach(segment -> persons.addSegment(new StoredSegment(segment)));
    startBackgroundMerge();

    List<ByteString> segmentDigests =
        listSegments().stream().map(segment -> segment.getSegment().digest()).toList();
    return LayoutManifest.newBuilder()
        .setFormatVersion(Layout.FORMAT_VERSION)
        .addAllSegmentDigests(segmentDigests)
        .addAllTombstoneDigests(tombstones.writeTombstones(segmentDigests, files))
        .build();
  }

  /**
   * Masks the persons who have no row in {@code clusters}, those of all live records. A relink has
   * no serials for the published records that its new rows replace or withdraw.
   */
  public void maskAbsentPersons(ClusterSet clusters, RecordLedger ledger) {
    Map<StoredSegment, BitSet> presentPersons = new HashMap<>();
    for (int index = 0; index < clusters.getClusterCount(); index++) {
      for (int serial : clusters.getCluster(index)) {
        Person person = persons.findLivePerson(ledger.getRowId(serial));
        if (person != null) {
          presentPersons.computeIfAbsent(person.segment(), _ -> new BitSet()).set(person.index());
        }
      }
    }
    for (StoredSegment segment : listSegments()) {
      BitSet present = presentPersons.getOrDefault(segment, new BitSet());
      IntStream.range(0, segment.getSegment().getPersonCount())
          .filter(index -> segment.isLive(index) && !present.get(index))
          .forEach(index -> maskPerson(new Person(segment, index)));
    }
  }

  /** Ends the background merge, if one runs. */
  @Override
  public void close() {
    tasks.close();
  }

  /**
   * Masks the persons that have one of {@code rowIds}, and returns the id of the largest. Without
   * any, the cluster inherits the id of a person whose row it corrects, or else gets a new id.
   */
  private long takePersonId(long[] rowIds, int[] possibleCorrections, RecordLedger ledger) {
    Person donor = null;
    for (long rowId : rowIds) {
      Person person = persons.findLivePerson(rowId);
      if (person != null && (donor == null || getSlotCount(person) > getSlotCount(donor))) {
        donor = person;
      }
      maskPerson(person);
    }
    for (int index = 0; donor == null && index < possibleCorrections.length; index++) {
      int predecessor = ledger.findPredecessor(possibleCorrections[index]);
      if (predecessor != RecordLedger.ABSENT) {
        donor = persons.findLivePerson(ledger.getRowId(predecessor));
        maskPerson(donor);
      }
    }
    return donor == null ? nextPersonId++ : donor.segment().getPersonId(donor.index());
  }

  private void maskPerson(@Nullable Person person) {
    if (person != null) {
      person.segment().maskPerson(person.index());
      tombstones.addTombstone(person.segment().getSegment().digest(), person.index());
    }
  }

  private List<StoredSegment> listMergeableSegments() {
    List<StoredSegment> segments = new ArrayList<>(listSegments());
    if (backgroundMerge != null) {
      segments.removeAll(backgroundMerge.sources());
    }
    return segments;
  }

  private void startBackgroundMerge() {
    List<StoredSegment> sources = policy.selectMerge(listSegments(), 0);
    if (backgroundMerge == null && !sources.isEmpty()) {
      backgroundMerge = BackgroundMerge.startMerge(sources, policy, files, tasks);
    }
  }

  /** Swaps in a finished merge, without the persons who were masked while it ran. */
  private void adoptBackgroundMerge() throws IOException, InterruptedException {
    BackgroundMerge merge = backgroundMerge;
    if (merge == null || !merge.result().isDone()) {
      return;
    }
    backgroundMerge = null;
    for (Segment result : TaskGroup.awaitResult(merge.result())) {
      if (!files.protectFile(result.digest())) {
        files.writeFile(Segment.encodeBuckets(result.buckets()));
      }
      StoredSegment segment = new StoredSegment(result);
      for (Bucket bucket : result.buckets()) {
        for (int index = 0; index < bucket.getPersonCount(); index++) {
          Person current = persons.findLivePerson(bucket.getRowId(0, index));
          if (current == null || !merge.sources().contains(current.segment())) {
            maskPerson(new Person(segment, bucket.firstPersonIndex() + index));
          }
        }
      }
      persons.addSegment(segment);
    }
    persons.removeSegments(merge.sources());
  }

  private static int getSlotCount(Person person) {
    return person.segment().getSlotCount(person.index());
  }

  private static int[] sortBySizeDescending(ClusterSet clusters) {
    long[] keys = new long[clusters.getClusterCount()];
    Arrays.setAll(keys, index -> (long) -clusters.getClusterSize(index) << 32 | index);
    Arrays.parallelSort(keys);
    return Arrays.stream(keys).mapToInt(key -> (int) key).toArray();
  }
}
