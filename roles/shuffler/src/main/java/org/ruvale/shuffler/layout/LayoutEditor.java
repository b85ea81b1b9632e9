package org.ruvale.shuffler.layout;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toMap;

import com.google.common.collect.FluentIterable;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.collect.Multiset;
import com.google.common.primitives.Ints;
import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.ruvale.layout.Bucket;
import org.ruvale.layout.Layout;
import org.ruvale.layout.LayoutReader;
import org.ruvale.layout.RowIds;
import org.ruvale.node.TaskGroup;
import org.ruvale.shuffler.files.ShufflerFiles;
import org.ruvale.shuffler.layout.PersonFinder.Person;
import org.ruvale.shuffler.ledger.Generation;
import org.ruvale.shuffler.ledger.LedgerFiles;
import org.ruvale.shuffler.linkers.ClusterSet;
import org.ruvale.shuffler.runtime.OrderedTasks;
import org.ruvale.wire.ControlEpoch;
import org.ruvale.wire.LayoutManifest;
import org.ruvale.wire.ShufflerLedgerFile;
import org.ruvale.wire.ShufflerPersonRequest;
import org.ruvale.wire.ShufflerPersons;

/**
 * Turns one layout into the next. It assigns person ids and keeps the masks, while tasks on all
 * shufflers read and write the rows. An instance whose result was not published must be discarded.
 * Not thread-safe.
 */
public final class LayoutEditor implements AutoCloseable {
  private final ShufflerFiles files;
  private final SegmentClient client;
  private final StoredRows storedRows;
  private final MergePolicy policy;
  private final List<StoredSegment> segments = new ArrayList<>();
  private final TombstoneLog tombstones = new TombstoneLog();
  private final TaskGroup tasks = new TaskGroup();
  private long nextPersonId;
  private @Nullable BackgroundMerge backgroundMerge;

  /** Creates the editor of an empty layout. */
  public LayoutEditor(ShufflerFiles files, MergePolicy policy, long nextPersonId) {
    this.files = files;
    this.policy = policy;
    this.nextPersonId = nextPersonId;
    client = new SegmentClient(files.getPool());
    storedRows = new StoredRows(files, client);
  }

  /** Replaces the empty layout with that of {@code epoch}. */
  public void loadLayout(ControlEpoch epoch) throws IOException, InterruptedException {
    LayoutReader reader = new LayoutReader(files);
    LayoutManifest manifest = LayoutReader.parseManifest(epoch);
    for (ByteString digest : manifest.getTombstoneDigestsList()) {
      tombstones.addFile(digest, reader.readTombstones(digest));
    }
    try (var loads =
        new OrderedTasks<StoredSegment>(
            files.getPool().listLiveShufflers().size(), segments::add)) {
      for (ByteString digest : new LinkedHashSet<>(manifest.getSegmentDigestsList())) {
        BitSet maskedPersons = tombstones.listMaskedPersons(digest);
        loads.submitTask(() -> client.openSegment(digest, maskedPersons));
      }
      loads.awaitCompletion();
    }
  }

  public long getNextPersonId() {
    return nextPersonId;
  }

  public List<StoredSegment> listSegments() {
    return List.copyOf(segments);
  }

  /** Returns the segments that the next epoch will adopt, or nothing while a merge writes them. */
  public Optional<List<ByteString>> listUnpublishedDigests() {
    if (backgroundMerge == null) {
      return Optional.of(List.of());
    }
    return switch (backgroundMerge.result().state()) {
      case RUNNING -> Optional.empty();
      case SUCCESS -> Optional.of(listDigests(backgroundMerge.result().resultNow()));
      case FAILED, CANCELLED -> Optional.of(List.of());
    };
  }

  /** Reads the files of {@code manifest} as aggregators do, and summarizes their live rows. */
  public StoredRows.Summary summarizeStoredRows(LayoutManifest manifest)
      throws IOException, InterruptedException {
    return storedRows.summarizeLayout(
        manifest,
        segments.stream().collect(toMap(StoredSegment::getDigest, StoredSegment::getPersonCount)));
  }

  /**
   * Stores the layout in which {@code clusters} replace the persons that have their rows or a
   * removed row. A cluster that equals a person leaves that person where it is. The records of
   * undisclosed withdrawals are taken out of the clusters, and out of the persons that none
   * replaces.
   *
   * @param isComplete whether {@code clusters} have all live records, and so replace all persons,
   *     whatever rows those have
   */
  public LayoutManifest applyClusters(
      ClusterSet clusters, int[] removedSerials, Generation generation, boolean isComplete)
      throws IOException, InterruptedException {
    return editLayout(clusters, removedSerials, generation, isComplete, true);
  }

  /**
   * Stores the layout of {@code clusters}, which have all live records, and writes every person
   * again. That sorts the slots of persons from release 0.3.0 by their order keys. Ids stay.
   */
  public LayoutManifest rewriteLayout(
      ClusterSet clusters, int[] removedSerials, Generation generation)
      throws IOException, InterruptedException {
    return editLayout(clusters, removedSerials, generation, true, false);
  }

  private LayoutManifest editLayout(
      ClusterSet clusters,
      int[] removedSerials,
      Generation generation,
      boolean isComplete,
      boolean keepsUnchangedPersons)
      throws IOException, InterruptedException {
    adoptBackgroundMerge();
    List<ShufflerLedgerFile> ledgerFiles = generation.state().getLedgerFilesList();
    PersonFinder finder = new PersonFinder(files.getPool(), ledgerFiles, listSegments());
    List<Person> personsWithRemovals = new ArrayList<>();
    Int2ObjectMap<Person> personsByCorrection = new Int2ObjectOpenHashMap<>();
    finder.visitClusters(
        Lists.transform(Ints.asList(removedSerials), serial -> new int[] {serial}),
        removedSerials.length,
        (serials, persons) -> {
          for (Person person : persons) {
            personsWithRemovals.add(person);
            personsByCorrection.put(generation.ledger().findSuccessor(serials[0]), person);
          }
        });
    Map<StoredSegment, BitSet> unchangedPersons = new HashMap<>();
    try (SegmentWriter writer = new SegmentWriter(files, policy, ledgerFiles)) {
      // Largest first, so that the largest part of a person who splits keeps the id.
      finder.visitClusters(
          excludeSerials(
              clusters.listLargestFirst(),
              generation.getUndisclosedWithdrawals().listSerials(generation.ledger())),
          clusters.countSerials(),
          (serials, persons) -> {
            Person person = persons.size() == 1 ? persons.getFirst() : null;
            if (keepsUnchangedPersons
                && person != null
                && person.rowCount() == serials.length
                && person.sharedRowCount() == serials.length) {
              unchangedPersons
                  .computeIfAbsent(person.segment(), _ -> new BitSet())
                  .set(person.index());
            } else {
              writer.addPerson(takePersonId(serials, persons, personsByCorrection), serials);
            }
          });
      if (!isComplete) {
        addReducedPersons(personsWithRemovals, removedSerials, ledgerFiles, writer);
      }
      personsWithRemovals.forEach(this::maskPerson);
      if (isComplete) {
        for (StoredSegment segment : segments) {
          maskPersonsExcept(segment, unchangedPersons.getOrDefault(segment, new BitSet()));
        }
      }
      for (StoredSegment merged :
          policy.selectInlineMerge(listMergeableSegments(), writer.getTotalSlotCount())) {
        writer.addSegment(merged.createSnapshot(), merged.getLiveSlotCount());
        segments.remove(merged);
      }
      for (StoredSegment segment : writer.finishSegments()) {
        addSegment(segment);
      }
    }
    startBackgroundMerge();
    return LayoutManifest.newBuilder()
        .setFormatVersion(Layout.FORMAT_VERSION)
        .addAllSegmentDigests(listDigests(segments))
        .addAllTombstoneDigests(tombstones.writeTombstones(segments, files))
        .build();
  }

  /** Ends the background merge, if one runs. */
  @Override
  public void close() {
    tasks.close();
  }

  private static Iterable<int[]> excludeSerials(Iterable<int[]> clusters, BitSet serials) {
    return serials.isEmpty()
        ? clusters
        : FluentIterable.from(clusters)
            .transform(
                cluster -> Arrays.stream(cluster).filter(serial -> !serials.get(serial)).toArray())
            .filter(cluster -> cluster.length > 0);
  }

  /**
   * Writes the persons that no cluster has replaced, and that keep a row, without their removed
   * rows.
   *
   * @param personsWithRemovals has each person once for each of its removed rows
   */
  private void addReducedPersons(
      List<Person> personsWithRemovals,
      int[] removedSerials,
      List<ShufflerLedgerFile> ledgerFiles,
      SegmentWriter writer)
      throws IOException, InterruptedException {
    Multiset<Person> removals =
        HashMultiset.create(Iterables.filter(personsWithRemovals, Person::isLive));
    Map<StoredSegment, List<Person>> personsBySegment =
        removals.elementSet().stream()
            .filter(person -> removals.count(person) < person.rowCount())
            .collect(groupingBy(Person::segment));
    if (personsBySegment.isEmpty()) {
      return;
    }
    List<BitSet> removedRows = new ArrayList<>();
    new LedgerFiles(files.getPool(), ledgerFiles)
        .visitRowIds(removedSerials, (_, rowId) -> RowSets.addRow(removedRows, rowId));
    for (StoredSegment segment : segments) {
      BitSet otherPersons = new BitSet();
      otherPersons.set(0, segment.getPersonCount());
      long slotCount = 0;
      for (Person person : personsBySegment.getOrDefault(segment, List.of())) {
        otherPersons.clear(person.index());
        slotCount += Bucket.computeSlotCount(person.rowCount() - removals.count(person));
      }
      if (slotCount > 0) {
        writer.addReducedSegment(
            StoredSegment.describeSegment(segment.getDigest(), otherPersons),
            slotCount,
            RowSets.encodeRows(removedRows));
      }
    }
  }

  /**
   * Masks the {@code persons} of a cluster, and returns the id of the largest. Without any, the
   * cluster inherits the id of a person whose row it corrects, or else gets a new id.
   */
  private long takePersonId(
      int[] serials, List<Person> persons, Int2ObjectMap<Person> personsByCorrection) {
    Person donor = null;
    for (Person person : persons) {
      donor = donor == null || person.rowCount() > donor.rowCount() ? person : donor;
      maskPerson(person);
    }
    for (int index = 0; donor == null && index < serials.length; index++) {
      Person corrected = personsByCorrection.get(serials[index]);
      if (corrected != null && corrected.isLive()) {
        donor = corrected;
        maskPerson(donor);
      }
    }
    return donor == null ? nextPersonId++ : donor.id();
  }

  private void maskPerson(Person person) {
    maskPerson(person.segment(), person.index(), person.rowCount());
  }

  private void maskPerson(StoredSegment segment, int personIndex, int rowCount) {
    if (segment.isLive(personIndex)) {
      segment.maskPerson(personIndex, rowCount);
    }
  }

  private void maskPersonsExcept(StoredSegment segment, BitSet keptPersons)
      throws IOException, InterruptedException {
    BitSet maskedPersons = new BitSet();
    maskedPersons.set(0, segment.getPersonCount());
    maskedPersons.andNot(keptPersons);
    maskedPersons.or(segment.copyMaskedPersons());
    if (!maskedPersons.equals(segment.copyMaskedPersons())) {
      segment.copyMaskFrom(client.openSegment(segment.getDigest(), maskedPersons));
    }
  }

  /** Masks the persons of {@code segment} who have one of the given rows. */
  private void maskRows(StoredSegment segment, List<BitSet> rowsBySite)
      throws IOException, InterruptedException {
    long[] rowIds =
        IntStream.range(0, rowsBySite.size())
            .boxed()
            .flatMapToLong(
                site -> rowsBySite.get(site).stream().mapToLong(row -> RowIds.packRowId(site, row)))
            .toArray();
    for (List<Long> batch :
        Lists.partition(Longs.asList(rowIds), ClusterBatches.MAX_SERIAL_COUNT)) {
      ShufflerPersons persons =
          client.findPersons(
              ShufflerPersonRequest.newBuilder()
                  .setDigest(segment.getDigest())
                  .addAllRowIds(batch)
                  .build());
      for (int index = 0; index < persons.getPersonIndexesCount(); index++) {
        maskPerson(segment, persons.getPersonIndexes(index), persons.getRowCounts(index));
      }
    }
  }

  private List<StoredSegment> listMergeableSegments() {
    List<StoredSegment> mergeable = new ArrayList<>(segments);
    if (backgroundMerge != null) {
      mergeable.removeAll(backgroundMerge.sources());
    }
    return mergeable;
  }

  private void startBackgroundMerge() {
    List<StoredSegment> sources = policy.selectMerge(segments, 0);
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
    if (merge.countOutdatedRows() > PersonFinder.MAX_SCANNED_SERIAL_COUNT) {
      // As after a relink. Merging again is linear, and masking each of those rows is not.
      return;
    }
    List<BitSet> outdatedRows = client.listLiveRows(merge.selectOutdatedPersons());
    segments.removeAll(merge.sources());
    for (StoredSegment result : TaskGroup.awaitResult(merge.result())) {
      // No epoch has referenced the file, so nothing has repaired it since the merge.
      StoredSegment segment = client.openSegment(result.getDigest(), new BitSet());
      maskRows(segment, outdatedRows);
      addSegment(segment);
    }
  }

  /** A layout names each digest once, so two segments with equal content become one. */
  private void addSegment(StoredSegment segment) throws IOException, InterruptedException {
    int index = listDigests(segments).indexOf(segment.getDigest());
    if (index < 0) {
      segments.add(segment);
    } else {
      BitSet maskedPersons = segment.copyMaskedPersons();
      maskedPersons.and(segments.get(index).copyMaskedPersons());
      segments.set(index, client.openSegment(segment.getDigest(), maskedPersons));
    }
  }

  private static List<ByteString> listDigests(List<StoredSegment> segments) {
    return segments.stream().map(StoredSegment::getDigest).toList();
  }
}
