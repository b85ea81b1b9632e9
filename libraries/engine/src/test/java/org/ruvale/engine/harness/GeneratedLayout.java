package org.ruvale.engine.harness;

import java.util.BitSet;
import java.util.SplittableRandom;
import org.ruvale.engine.ChunkSource;
import org.ruvale.engine.LeasedChunks;
import org.ruvale.engine.LoadedQuery;
import org.ruvale.engine.column.Column;
import org.ruvale.engine.layout.Chunk;
import org.ruvale.engine.layout.LayoutCache;
import org.ruvale.engine.layout.Shard;
import org.ruvale.engine.layout.Slice;
import org.ruvale.layout.Layout;
import org.ruvale.layout.LayoutFileSource;
import org.ruvale.layout.LayoutReader;
import org.ruvale.layout.RowIds;
import org.ruvale.layout.Segment;
import org.ruvale.layout.SegmentBuilder;
import org.ruvale.transport.SessionLinks;
import org.ruvale.wire.AggregatorLease;
import org.ruvale.wire.ControlEpoch;
import org.ruvale.wire.ControlWatermark;
import org.ruvale.wire.LayoutManifest;

/** An epoch of one site and one segment. All workers share its index. */
public final class GeneratedLayout implements ChunkSource {
  static final String SITE = "north";

  private static final int MAX_RECORD_COUNT = 1000;

  private final ControlEpoch epoch;
  private final LayoutCache layouts;

  /** As in the standard population, half of the persons have one record, and 2% ten or more. */
  public GeneratedLayout(int personCount, int batchSlotCount) {
    SplittableRandom random = new SplittableRandom(1);
    SegmentBuilder builder = new SegmentBuilder();
    int rowCount = 0;
    for (int person = 0; person < personCount; person++) {
      double recordCount =
          random.nextInt(50) == 0
              ? 10 / Math.pow(1 - random.nextDouble(), 0.5)
              : Math.min(9, 1 + 1.44 * random.nextExponential());
      long[] rowIds = new long[(int) Math.min(MAX_RECORD_COUNT, recordCount)];
      for (int slot = 0; slot < rowIds.length; slot++) {
        rowIds[slot] = RowIds.packRowId(0, rowCount++);
      }
      builder.addPerson(person, rowIds);
    }
    byte[] segment = Segment.encodeBuckets(builder.buildBuckets());
    LayoutManifest manifest =
        LayoutManifest.newBuilder()
            .setFormatVersion(Layout.FORMAT_VERSION)
            .addSegmentDigests(LayoutFileSource.computeDigest(segment))
            .build();
    epoch =
        ControlEpoch.newBuilder()
            .setNumber(1)
            .setLayout(manifest.toByteString())
            .setLayoutDigest(LayoutFileSource.computeDigest(manifest.toByteArray()))
            .addWatermarks(ControlWatermark.newBuilder().setSite(SITE).setRowCount(rowCount))
            .build();
    layouts = new LayoutCache(new LayoutReader(_ -> segment), batchSlotCount, Runnable::run);
    layouts.loadLatest(epoch, Shard.WHOLE);
  }

  ControlEpoch getEpoch() {
    return epoch;
  }

  @Override
  public LeasedChunks loadChunks(LoadedQuery query, AggregatorLease lease, SessionLinks links) {
    return LeasedChunks.create(
        query,
        links.awaitResult(layouts.getShard(epoch, Shard.WHOLE)),
        new Shard(BitSet.valueOf(lease.getTasks().toByteArray())));
  }

  /** Counts, in plaintext, the persons who have a record with {@code flag} set. */
  public long countPersons(Column flag) {
    long personCount = 0;
    for (Chunk chunk : layouts.getShard(epoch, Shard.WHOLE).join().chunks()) {
      for (Slice slice : chunk.slices()) {
        long[] plane = GeneratedShares.createPlane(flag, slice, 0);
        long[] persons = new long[slice.getWordCount()];
        for (int word = 0; word < plane.length; word++) {
          persons[word % persons.length] |= plane[word];
        }
        personCount += BitSet.valueOf(persons).cardinality();
      }
    }
    return personCount;
  }
}
