package org.ruvale.engine.layout;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.lang.ref.WeakReference;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.ruvale.controlclient.EpochNumber;
import org.ruvale.layout.Layout;
import org.ruvale.layout.LayoutFileSource;
import org.ruvale.layout.LayoutReader;
import org.ruvale.layout.RowIds;
import org.ruvale.layout.Segment;
import org.ruvale.layout.SegmentBuilder;
import org.ruvale.sharing.ColumnSharing;
import org.ruvale.wire.ControlEpoch;
import org.ruvale.wire.LayoutManifest;
import org.ruvale.wire.LayoutTombstones;
import org.ruvale.wire.ShufflerRangesRequest;

class LayoutCacheTest {
  private final Map<ByteString, byte[]> files = new HashMap<>();
  private final Multiset<ByteString> fileReads = HashMultiset.create();
  private final LayoutReader reader =
      new LayoutReader(digest -> {
        fileReads.add(digest);
        return requireNonNull(files.get(digest));
      });

  @Test
  void supersededSlicesAreFreedWithoutAnotherEpoch() throws InterruptedException {
    LayoutCache cache = createCache(Duration.ofMillis(50));
    ControlEpoch first = createEpoch(1, List.of(writeSegment(1)), List.of());
    cache.loadLatest(first, Shard.WHOLE);
    WeakReference<Slice> slice = referenceSlice(cache, first);
    cache.loadLatest(createEpoch(2, List.of(writeSegment(2)), List.of()), Shard.WHOLE);

    long deadline = System.nanoTime() + Duration.ofSeconds(20).toNanos();
    while (!isCollectable(slice) && System.nanoTime() < deadline) {
      Thread.sleep(100);
    }
    assertThat(isCollectable(slice)).isTrue();
    assertThat(cache.countLatestSlots()).as("the cache is still reachable").isPositive();
  }

  @Test
  void supersededLayoutStaysUntilItsEpochIsEvicted() {
    LayoutCache cache = createCache(Duration.ofHours(1));
    ControlEpoch first = createEpoch(1, List.of(writeSegment(1)), List.of());
    cache.loadLatest(first, Shard.WHOLE);
    WeakReference<Slice> slice = referenceSlice(cache, first);
    cache.loadLatest(createEpoch(2, List.of(writeSegment(2)), List.of()), Shard.WHOLE);
    assertThat(isCollectable(slice)).isFalse();

    cache.evictEpochs(Set.of(new EpochNumber(1)));
    assertThat(isCollectable(slice)).as("by a single collection").isTrue();
    assertThat(cache.countLatestSlots()).as("the cache is still reachable").isPositive();
  }

  @Test
  void remainingSegmentIsReadAndIndexedOnce() {
    LayoutCache cache = createCache(Duration.ofHours(1));
    ByteString remaining = writeSegment(0);
    ControlEpoch first = createEpoch(1, List.of(remaining), List.of());
    cache.loadLatest(first, Shard.WHOLE);
    WeakReference<Slice> slice = referenceSlice(cache, first);
    for (int number = 2; number <= 4; number++) {
      System.gc();
      ControlEpoch epoch = createEpoch(number, List.of(remaining, writeSegment(number)), List.of());
      cache.loadLatest(epoch, Shard.WHOLE);
      cache.evictEpochs(Set.of(new EpochNumber(number - 1L)));
      assertThat(referenceSlice(cache, epoch).get()).isNotNull().isSameAs(slice.get());
    }
    assertThat(fileReads.count(remaining)).isEqualTo(1);
  }

  @Test
  void segmentThatWasIndexedBeforeItsPublicationIsNotReadAgain() {
    LayoutCache cache = createCache(Duration.ofHours(1));
    ByteString merged = writeSegment(2);
    ControlEpoch second = createEpoch(2, List.of(merged), List.of());
    cache.loadUnpublished(second.toBuilder().clearLayoutDigest().build(), Shard.WHOLE);
    // A worker that lags loads the previous epoch in between.
    cache.loadLatest(createEpoch(1, List.of(writeSegment(1)), List.of()), Shard.WHOLE);
    System.gc();
    assertThat(fileReads.count(merged)).isEqualTo(1);

    cache.loadLatest(second, Shard.WHOLE);
    WeakReference<Slice> slice = referenceSlice(cache, second);
    assertThat(fileReads.count(merged)).isEqualTo(1);

    cache.loadLatest(createEpoch(3, List.of(writeSegment(3)), List.of()), Shard.WHOLE);
    cache.evictEpochs(Set.of(new EpochNumber(2)));
    assertThat(isCollectable(slice)).isTrue();
    assertThat(cache.countLatestSlots()).as("the cache is still reachable").isPositive();
  }

  @Test
  void workerReadsAndIndexesOnlyItsShardOfALargeLayout() {
    int personCount = 1_000_000;
    SegmentBuilder builder = new SegmentBuilder();
    for (int row = 0; row < personCount; row++) {
      builder.addPerson(row, new long[] {RowIds.packRowId(0, row), RowIds.packRowId(1, row)});
    }
    byte[] content = Segment.encodeBuckets(builder.buildBuckets());
    ControlEpoch epoch = createEpoch(1, List.of(writeFile(content)), List.of());
    long[] coveredWords = new long[Math.ceilDiv(personCount, Long.SIZE)];
    for (int position = 0; position < 5; position++) {
      AtomicLong readBytes = new AtomicLong();
      LayoutFileSource source =
          new LayoutFileSource() {
            @Override
            public byte[] readFile(ByteString digest) {
              throw new AssertionError("the whole segment was requested");
            }

            @Override
            public byte[] readRanges(ShufflerRangesRequest request) {
              byte[] ranges = LayoutFileSource.copyRanges(MemorySegment.ofArray(content), request);
              readBytes.addAndGet(ranges.length);
              return ranges;
            }
          };
      LayoutCache cache = new LayoutCache(new LayoutReader(source), 8192, Runnable::run);
      Shard shard = TestShards.createShard(5, position);
      cache.loadLatest(epoch, shard);
      assertThat(cache.countIndexedSlots()).isBetween(360_000L, 440_000L);
      assertThat(readBytes.get())
          .as("the file's head, and 6 bytes a slot")
          .isLessThan((4 << 20) + 6 * 440_000);
      List<Slice> slices =
          cache.getShard(epoch, shard).join().chunks().stream()
              .flatMap(x -> x.slices().stream())
              .toList();
      for (StagingIndex index : Slice.listStagingIndexes(slices)) {
        ByteBuffer encoding = index.encodeRows(1).asReadOnlyByteBuffer();
        int chunkCount = encoding.getInt();
        encoding.position(Integer.BYTES * (1 + chunkCount));
        for (int chunk = 0; chunk < chunkCount; chunk++) {
          for (int i = 0; i < index.countRows(1, chunk); i++) {
            int row = chunk * ColumnSharing.CHUNK_ROWS + encoding.getChar();
            coveredWords[row / Long.SIZE] ^= 1L << row;
          }
        }
      }
    }
    assertThat(BitSet.valueOf(coveredWords).cardinality()).isEqualTo(personCount);
  }

  @Test
  void readerKeepsTheTombstoneFilesOfTheNewestEpoch() throws IOException {
    List<ByteString> segments = List.of(writeSegment(1));
    ByteString absorbed = writeTombstone(segments.getFirst(), 0);
    ByteString current = writeTombstone(segments.getFirst(), 1);
    ControlEpoch first = createEpoch(1, segments, List.of(absorbed));
    reader.readLayout(first);
    reader.readLayout(createEpoch(2, segments, List.of(current)));
    reader.readLayout(first);
    reader.readLayout(createEpoch(3, segments, List.of(current)));
    assertThat(fileReads.count(absorbed)).isEqualTo(2);
    assertThat(fileReads.count(current)).isEqualTo(1);
  }

  private LayoutCache createCache(Duration supersededIdleTimeout) {
    return new LayoutCache(reader, 1024, Runnable::run, supersededIdleTimeout);
  }

  /** Returns the first slice of the first segment. */
  private static WeakReference<Slice> referenceSlice(LayoutCache cache, ControlEpoch epoch) {
    return new WeakReference<>(
        cache.getShard(epoch, Shard.WHOLE).join().chunks().getFirst().slices().getFirst());
  }

  private static boolean isCollectable(WeakReference<Slice> slice) {
    System.gc();
    return slice.refersTo(null);
  }

  private ByteString writeSegment(int siteIndex) {
    SegmentBuilder builder = new SegmentBuilder();
    for (int row = 0; row < 2; row++) {
      builder.addPerson(row, new long[] {RowIds.packRowId(siteIndex, row)});
    }
    return writeFile(Segment.encodeBuckets(builder.buildBuckets()));
  }

  private ByteString writeTombstone(ByteString segmentDigest, int personIndex) {
    var tombstones = LayoutTombstones.newBuilder().setFormatVersion(Layout.FORMAT_VERSION);
    tombstones
        .addEntriesBuilder()
        .setSegmentDigest(segmentDigest)
        .addPersonIndexDeltas(personIndex);
    return writeFile(tombstones.build().toByteArray());
  }

  private ByteString writeFile(byte[] content) {
    ByteString digest = LayoutFileSource.computeDigest(content);
    files.put(digest, content);
    return digest;
  }

  static ControlEpoch createEpoch(
      long number, List<ByteString> segmentDigests, List<ByteString> tombstoneDigests) {
    LayoutManifest manifest =
        LayoutManifest.newBuilder()
            .setFormatVersion(Layout.FORMAT_VERSION)
            .addAllSegmentDigests(segmentDigests)
            .addAllTombstoneDigests(tombstoneDigests)
            .build();
    return ControlEpoch.newBuilder()
        .setNumber(number)
        .setLayout(manifest.toByteString())
        .setLayoutDigest(LayoutFileSource.computeDigest(manifest.toByteArray()))
        .build();
  }
}
