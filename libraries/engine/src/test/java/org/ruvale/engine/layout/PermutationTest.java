package org.ruvale.engine.layout;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.ruvale.layout.Bucket;
import org.ruvale.layout.LayoutFileSource;
import org.ruvale.layout.LayoutReader;
import org.ruvale.layout.MaskedSegment;
import org.ruvale.layout.RowIds;
import org.ruvale.layout.Segment;
import org.ruvale.layout.SegmentFile;
import org.ruvale.mpc.party.CorruptShareException;
import org.ruvale.sharing.ColumnSharing;

public class PermutationTest {
  private static final int[] SITE_ROW_COUNTS = {150_001, 70, 65_536};
  private static final int EXCLUDED_SITE = 2;

  /** Few persons take the sparse first pass, and many the dense one. */
  @ParameterizedTest
  @CsvSource({"1, 20, 1, 64", "2, 300, 8, 4096", "3, 9000, 11, 4096", "4, 9000, 17, 1048576"})
  void movesEveryRowOfEveryLivePersonIntoItsSlot(
      long seed, int maxPersonCount, int planeCount, int maxSlotCount) throws IOException {
    Random random = new Random(seed);
    List<MaskedSegment> segments =
        IntStream.range(0, 3).mapToObj(i -> createSegment(i, maxPersonCount, random)).toList();
    EpochLayout layout = createLayout(segments, maxSlotCount);
    List<SourceChunk> chunks = createChunks(planeCount);
    for (int firstForwardedSite : List.of(0, 1, 2)) {
      List<List<Integer>> actualPersons = new ArrayList<>();
      for (int position = 0; position < 3; position++) {
        ShardLayout shard = layout.loadShard(TestShards.createShard(3, position));
        List<Slice> slices = shard.chunks().stream().flatMap(x -> x.slices().stream()).toList();
        var permutation =
            new Permutation(
                slices,
                chunks.stream().filter(chunk -> chunk.site() < firstForwardedSite).toList(),
                IntStream.range(firstForwardedSite, EXCLUDED_SITE)
                    .mapToObj(site -> stageRows(site, slices, chunks, planeCount))
                    .toList(),
                planeCount);
        shard.chunks().forEach(chunk -> readPersons(chunk, permutation, planeCount, actualPersons));
      }
      assertThat(actualPersons.stream().map(List::toString).sorted().toList())
          .isEqualTo(listExpectedPersons(segments, planeCount));
    }
  }

  /** The source changes between its count and its transposition, as a faulty first pass does. */
  @Test
  void detectsAPlaneThatChangesOnItsWay() throws IOException {
    ShardLayout shard =
        createLayout(List.of(createSegment(0, 9_000, new Random(1))), 4_096).loadShard(Shard.WHOLE);
    List<SourceChunk> chunks = new ArrayList<>(createChunks(2));
    SourceChunk chunk = chunks.getFirst();
    AtomicInteger readCount = new AtomicInteger();
    List<PlaneView> planes =
        Lists.transform(
            chunk.planes(),
            plane -> readCount.incrementAndGet() <= 2 ? plane : chunk.planes().getFirst());
    chunks.set(0, new SourceChunk(chunk.site(), chunk.chunkIndex(), planes));
    List<Slice> slices = shard.chunks().stream().flatMap(x -> x.slices().stream()).toList();

    assertThatThrownBy(
            () -> slices.forEach(new Permutation(slices, chunks, List.of(), 2)::takePlanes))
        .isInstanceOf(CorruptShareException.class);
  }

  @Test
  void detectsAStagedPlaneThatChangesOnItsWay() throws IOException {
    List<Slice> slices = createLayoutChunks().stream().flatMap(x -> x.slices().stream()).toList();
    StagedRows staged = stageRows(0, slices, createChunks(2), 2);
    staged.words()[0] ^= 1;
    var permutation = new Permutation(slices, List.of(), List.of(staged), 2);

    assertThatThrownBy(() -> slices.forEach(permutation::takePlanes))
        .isInstanceOf(CorruptShareException.class);
  }

  /** The pooled buffers of one set of slices must not affect the permutation of another. */
  @Test
  void acceptsEverySubsetOfTheSlicesRepeatedly() throws IOException {
    Random random = new Random(5);
    List<Slice> slices =
        createLayout(List.of(createSegment(0, 900, random), createSegment(1, 900, random)), 256)
            .loadShard(Shard.WHOLE)
            .chunks()
            .stream()
            .flatMap(chunk -> chunk.slices().stream())
            .toList();
    List<SourceChunk> chunks = createChunks(3);
    var all = new Permutation(slices, chunks, List.of(), 3);
    Map<Slice, List<long[]>> expectedPlanes = Maps.toMap(slices, all::takePlanes);

    for (int run = 0; run < 20; run++) {
      Random subsetRandom = new Random(run / 2);
      List<Slice> subset = slices.stream().filter(_ -> subsetRandom.nextInt(3) == 0).toList();
      var permutation = new Permutation(subset, chunks, List.of(), 3);
      for (Slice slice : subset) {
        assertThat(permutation.takePlanes(slice))
            .containsExactlyElementsOf(expectedPlanes.get(slice));
      }
    }
  }

  public static List<Chunk> createLayoutChunks() throws IOException {
    return createLayout(List.of(createSegment(0, 20, new Random(1))), 64)
        .loadShard(Shard.WHOLE)
        .chunks();
  }

  private static EpochLayout createLayout(List<MaskedSegment> segments, int maxSlotCount)
      throws IOException {
    Map<SegmentFile, BitSet> liveMasks = new LinkedHashMap<>();
    for (MaskedSegment segment : segments) {
      byte[] content = Segment.encodeBuckets(segment.segment().buckets());
      var epoch =
          LayoutCacheTest.createEpoch(
              1, List.of(LayoutFileSource.computeDigest(content)), List.of());
      new LayoutReader(_ -> content)
          .openSegments(epoch)
          .keySet()
          .forEach(file -> liveMasks.put(file, segment.liveMask()));
    }
    return new EpochLayout(liveMasks, maxSlotCount, new SliceLoader(Runnable::run));
  }

  /** Runs the first pass as the site's row owner does. */
  private static StagedRows stageRows(
      int site, List<Slice> slices, List<SourceChunk> chunks, int planeCount) {
    return StagedRows.stageRows(
        site,
        slices.stream().map(slice -> SliceRows.decodeRows(site, slice.encodeRows(site))).toList(),
        chunks.stream().filter(chunk -> chunk.site() == site).toList(),
        planeCount);
  }

  private static int computeValue(int site, int row, int planeCount) {
    return (row * 0x9E3779B1 + site * 77) >>> (Integer.SIZE - planeCount);
  }

  private static MaskedSegment createSegment(int index, int maxPersonCount, Random random) {
    ImmutableList.Builder<Bucket> buckets = ImmutableList.builder();
    BitSet liveMask = new BitSet();
    int firstPerson = 0;
    for (int slotCount : new int[] {1, 2, 3, 12}) {
      int personCount = 1 + random.nextInt(maxPersonCount);
      short[] sites = new short[slotCount * personCount];
      int[] rows = new int[sites.length];
      for (int i = 0; i < sites.length; i++) {
        sites[i] = (short) random.nextInt(-1, SITE_ROW_COUNTS.length);
        rows[i] = sites[i] < 0 ? -1 : random.nextInt(SITE_ROW_COUNTS[sites[i]]);
      }
      if (index > 0) {
        sortFirstSlot(sites, rows, personCount);
      }
      buckets.add(new Bucket(slotCount, firstPerson, new long[personCount], sites, rows));
      for (int person = 0; person < personCount; person++) {
        liveMask.set(firstPerson++, random.nextInt(10) > 0);
      }
    }
    var digest = ByteString.copyFromUtf8("segment " + index);
    return new MaskedSegment(new Segment(digest, buckets.build()), liveMask);
  }

  /** Orders the persons by their first row, as real segments do. */
  private static void sortFirstSlot(short[] sites, int[] rows, int personCount) {
    long[] rowIds =
        IntStream.range(0, personCount)
            .mapToLong(i -> RowIds.packRowId(Math.max(0, sites[i]), Math.max(0, rows[i])))
            .sorted()
            .toArray();
    for (int i = 0; i < personCount; i++) {
      sites[i] = (short) RowIds.getSiteIndex(rowIds[i]);
      rows[i] = RowIds.getRowIndex(rowIds[i]);
    }
  }

  private static List<SourceChunk> createChunks(int planeCount) {
    List<SourceChunk> chunks = new ArrayList<>();
    for (int site = 0; site < EXCLUDED_SITE; site++) {
      for (int chunk = 0; chunk < ColumnSharing.getChunkCount(SITE_ROW_COUNTS[site]); chunk++) {
        int rowCount = ColumnSharing.getRowCount(chunk, SITE_ROW_COUNTS[site]);
        int wordCount = ColumnSharing.getWordCount(rowCount);
        long[] words = new long[planeCount * wordCount];
        List<PlaneView> planes = new ArrayList<>();
        for (int plane = 0; plane < planeCount; plane++) {
          for (int row = 0; row < rowCount; row++) {
            long value = computeValue(site, chunk * ColumnSharing.CHUNK_ROWS + row, planeCount);
            words[plane * wordCount + row / 64] |= (value >> plane & 1) << row;
          }
          planes.add(new PlaneView(words, plane * wordCount, wordCount));
        }
        chunks.add(new SourceChunk(site, chunk, planes));
      }
    }
    return chunks;
  }

  /** Reads each slot as its value, or as -1 minus its value if it is not occupied. */
  private static void readPersons(
      Chunk chunk, Permutation permutation, int planeCount, List<List<Integer>> persons) {
    List<List<long[]>> planesBySlice =
        chunk.slices().stream().map(permutation::takePlanes).toList();
    List<BitSet> planes =
        IntStream.range(0, planeCount)
            .mapToObj(plane -> planesBySlice.stream().map(all -> all.get(plane)).toList())
            .map(parts -> BitSet.valueOf(chunk.joinPlanes(parts)))
            .toList();
    BitSet occupied =
        BitSet.valueOf(chunk.getOccupiedSlots(BitSet.valueOf(new long[] {1 << EXCLUDED_SITE})));
    for (int person : BitSet.valueOf(chunk.liveWords()).stream().toArray()) {
      List<Integer> values = new ArrayList<>();
      for (int slot = 0; slot < chunk.getSlotCount(); slot++) {
        int position = slot * chunk.liveWords().length * 64 + person;
        int value = 0;
        for (int plane = 0; plane < planeCount; plane++) {
          value |= planes.get(plane).get(position) ? 1 << plane : 0;
        }
        values.add(occupied.get(position) ? value : -1 - value);
      }
      persons.add(values);
    }
  }

  private static List<String> listExpectedPersons(List<MaskedSegment> segments, int planeCount) {
    List<String> persons = new ArrayList<>();
    for (MaskedSegment segment : segments) {
      for (Bucket bucket : segment.segment().buckets()) {
        for (int person = 0; person < bucket.getPersonCount(); person++) {
          List<Integer> values = new ArrayList<>();
          for (int i = person; i < bucket.rowIndexes().length; i += bucket.getPersonCount()) {
            int site = bucket.siteIndexes()[i];
            boolean occupied = site >= 0 && site != EXCLUDED_SITE;
            values.add(occupied ? computeValue(site, bucket.rowIndexes()[i], planeCount) : -1);
          }
          if (segment.isLive(bucket, person)) {
            persons.add(values.toString());
          }
        }
      }
    }
    return persons.stream().sorted().toList();
  }
}
