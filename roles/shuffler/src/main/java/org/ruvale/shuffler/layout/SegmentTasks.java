package org.ruvale.shuffler.layout;

import com.google.common.collect.ImmutableList;
import com.google.common.primitives.Ints;
import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import org.ruvale.controlclient.LiveRowDigest;
import org.ruvale.layout.Bucket;
import org.ruvale.layout.KeyedRowIds;
import org.ruvale.layout.MaskedSegment;
import org.ruvale.layout.RowIds;
import org.ruvale.layout.Segment;
import org.ruvale.layout.SegmentBuilder;
import org.ruvale.node.Failpoints;
import org.ruvale.shuffler.files.FileCache;
import org.ruvale.shuffler.files.KeyIndex;
import org.ruvale.shuffler.files.ShufflerFiles;
import org.ruvale.shuffler.ledger.LedgerFiles;
import org.ruvale.shuffler.runtime.OrderedTasks;
import org.ruvale.shuffler.runtime.ShufflerPool;
import org.ruvale.storage.StoredFile;
import org.ruvale.wire.ShufflerClusters;
import org.ruvale.wire.ShufflerMaskedSegment;
import org.ruvale.wire.ShufflerPersonRequest;
import org.ruvale.wire.ShufflerPersons;
import org.ruvale.wire.ShufflerRowSets;
import org.ruvale.wire.ShufflerSegmentRequest;
import org.ruvale.wire.ShufflerSegmentSummary;
import org.ruvale.wire.ShufflerTaskServiceGrpc;

/** This shuffler's tasks on segments. Thread-safe. */
public final class SegmentTasks {
  /** A batch takes about 100 MB while its rows are resolved. */
  private static final int CONCURRENT_BATCH_COUNT =
      Math.clamp(Runtime.getRuntime().availableProcessors(), 4, 8);

  private final ShufflerFiles files;
  private final FileCache<Segment> cache;

  private SegmentTasks(ShufflerFiles files) {
    this.files = files;
    cache = new FileCache<>(files.getPool(), this::readSegment);
  }

  public static void registerHandlers(ShufflerFiles files) {
    SegmentTasks tasks = new SegmentTasks(files);
    ShufflerPool pool = files.getPool();
    pool.registerHandler(ShufflerTaskServiceGrpc.getWriteSegmentMethod(), tasks::writeSegment);
    pool.registerHandler(
        ShufflerTaskServiceGrpc.getSummarizeSegmentMethod(),
        request ->
            summarizeSegment(tasks.cache.getContent(request.getDigest()), parseMask(request)));
    pool.registerHandler(ShufflerTaskServiceGrpc.getListLiveRowsMethod(), tasks::listLiveRows);
    pool.registerHandler(ShufflerTaskServiceGrpc.getFindPersonsMethod(), tasks::findPersons);
    RowDirectory.registerHandlers(pool, tasks.cache);
    pool.registerHandler(
        ShufflerTaskServiceGrpc.getMatchClustersMethod(),
        request -> ClusterMatcher.matchClusters(pool, request));
  }

  private ShufflerSegmentSummary writeSegment(ShufflerSegmentRequest request)
      throws IOException, InterruptedException {
    ImmutableList<Bucket> buckets = buildBuckets(request);
    StoredFile file = files.writeLocalFile(Segment.encodeBuckets(buckets));
    Failpoints.hit("shuffler.layout-stored");
    files.copyToOwners(file);
    return summarizeSegment(new Segment(ShufflerFiles.getDigest(file), buckets), new BitSet());
  }

  private ImmutableList<Bucket> buildBuckets(ShufflerSegmentRequest request)
      throws IOException, InterruptedException {
    SegmentBuilder builder = new SegmentBuilder();
    LedgerFiles ledger = new LedgerFiles(files.getPool(), request.getLedgerFilesList());
    try (var batches =
        new OrderedTasks<SegmentBuilder>(CONCURRENT_BATCH_COUNT, builder::addPersons)) {
      for (ByteString digest : request.getClusterDigestsList()) {
        batches.submitTask(
            () -> resolveRows(ShufflerClusters.parseFrom(files.readFile(digest)), ledger));
      }
      batches.submitTask(() -> resolveRows(request.getClusters(), ledger));
      batches.awaitCompletion();
    }
    List<BitSet> removedRows = new ArrayList<>();
    RowSets.decodeRows(request.getRemovedRows(), removedRows);
    for (ShufflerMaskedSegment source : request.getMergedSegmentsList()) {
      applyMask(readSegment(source.getDigest()), source)
          .forEachPerson((personId, rowIds) ->
              builder.addPerson(
                  personId,
                  removedRows.isEmpty()
                      ? rowIds
                      : Arrays.stream(rowIds)
                          .filter(rowId -> !RowSets.containsRow(removedRows, rowId))
                          .toArray()));
    }
    return builder.buildBuckets();
  }

  private static SegmentBuilder resolveRows(ShufflerClusters clusters, LedgerFiles ledger)
      throws IOException, InterruptedException {
    long[] rowIds = ledger.readKeyedRowIds(clusters.getSerialsCount(), clusters::getSerials);
    Failpoints.corruptBit("shuffler.row-id", rowIds);
    SegmentBuilder builder = new SegmentBuilder();
    long personId = 0;
    for (int index = 0, offset = 0; index < clusters.getSizesCount(); index++) {
      long[] personRows =
          KeyedRowIds.sortSlots(
              Arrays.copyOfRange(rowIds, offset, offset + clusters.getSizes(index)));
      personId += clusters.getPersonIdDeltas(index);
      builder.addPerson(personId, personRows);
      offset += personRows.length;
    }
    return builder;
  }

  private static ShufflerSegmentSummary summarizeSegment(Segment segment, BitSet maskedPersons) {
    var summary = ShufflerSegmentSummary.newBuilder().setDigest(segment.digest());
    int[] endRows = new int[0];
    long[] liveRowDigests = new long[0];
    long rowCount = 0;
    for (Bucket bucket : segment.buckets()) {
      summary.addSlotCounts(bucket.slotCount()).addPersonCounts(bucket.getPersonCount());
      for (int element = 0; element < bucket.rowIndexes().length; element++) {
        int site = bucket.siteIndexes()[element];
        if (site < 0) {
          continue;
        }
        if (site >= endRows.length) {
          endRows = Arrays.copyOf(endRows, site + 1);
          liveRowDigests = Arrays.copyOf(liveRowDigests, site + 1);
        }
        endRows[site] = Math.max(endRows[site], bucket.rowIndexes()[element] + 1);
        if (!maskedPersons.get(bucket.firstPersonIndex() + element % bucket.getPersonCount())) {
          liveRowDigests[site] += LiveRowDigest.hashRow(bucket.rowIndexes()[element]);
          rowCount++;
        }
      }
    }
    return summary
        .setLiveRowCount(rowCount)
        .addAllEndRows(Ints.asList(endRows))
        .addAllLiveRowDigests(Longs.asList(liveRowDigests))
        .build();
  }

  private ShufflerRowSets listLiveRows(ShufflerMaskedSegment request) throws IOException {
    List<BitSet> rowsBySite = new ArrayList<>();
    applyMask(cache.getContent(request.getDigest()), request)
        .forEachPerson((_, rowIds) -> {
          for (long rowId : rowIds) {
            RowSets.addRow(rowsBySite, rowId);
          }
        });
    return RowSets.encodeRows(rowsBySite);
  }

  private ShufflerPersons findPersons(ShufflerPersonRequest request) throws IOException {
    Segment segment = cache.getContent(request.getDigest());
    ShufflerPersons.Builder persons = ShufflerPersons.newBuilder();
    for (int index = 0; index < request.getPersonIndexesCount(); index++) {
      Bucket bucket = segment.findBucket(request.getPersonIndexes(index));
      addPerson(
          bucket, request.getPersonIndexes(index) - bucket.firstPersonIndex(), index, persons);
    }
    if (request.getRowIdsCount() > 0) {
      KeyIndex keys = new KeyIndex(request.getRowIdsCount(), request::getRowIds);
      segment.buckets().forEach(bucket -> scanBucket(bucket, keys, persons));
    }
    return persons.build();
  }

  private static void scanBucket(Bucket bucket, KeyIndex keys, ShufflerPersons.Builder persons) {
    short[] siteIndexes = bucket.siteIndexes();
    int[] rowIndexes = bucket.rowIndexes();
    for (int element = 0; element < rowIndexes.length; element++) {
      int requestIndex =
          keys.findIndex(RowIds.packRowId(siteIndexes[element], rowIndexes[element]));
      if (requestIndex != KeyIndex.ABSENT) {
        addPerson(bucket, element % bucket.getPersonCount(), requestIndex, persons);
      }
    }
  }

  private static void addPerson(
      Bucket bucket, int person, int requestIndex, ShufflerPersons.Builder persons) {
    persons
        .addRequestIndexes(requestIndex)
        .addPersonIndexes(bucket.firstPersonIndex() + person)
        .addPersonIds(bucket.personIds()[person])
        .addRowCounts(countRows(bucket, person));
  }

  /** Finds the first padding slot by binary search. */
  private static int countRows(Bucket bucket, int person) {
    int minCount = 1;
    int maxCount = bucket.slotCount();
    for (int count = maxCount; minCount < maxCount; count = (minCount + maxCount + 1) / 2) {
      if (bucket.rowIndexes()[(count - 1) * bucket.getPersonCount() + person] >= 0) {
        minCount = count;
      } else {
        maxCount = count - 1;
      }
    }
    return minCount;
  }

  private Segment readSegment(ByteString digest) throws IOException {
    return Segment.decodeSegment(digest, files.readFile(digest));
  }

  private static MaskedSegment applyMask(Segment segment, ShufflerMaskedSegment request) {
    BitSet liveMask = parseMask(request);
    liveMask.flip(0, segment.getPersonCount());
    return new MaskedSegment(segment, liveMask);
  }

  private static BitSet parseMask(ShufflerMaskedSegment request) {
    return BitSet.valueOf(request.getMaskedPersons().asReadOnlyByteBuffer());
  }
}
