package org.ruvale.shuffler.mix;

import com.google.common.collect.DiscreteDomain;
import com.google.common.collect.ImmutableRangeSet;
import com.google.common.collect.Range;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.ruvale.mix.CollisionEstimate;
import org.ruvale.node.TaskGroup;
import org.ruvale.shuffler.ledger.Generation;
import org.ruvale.wire.ControlDeferredRows;
import org.ruvale.wire.ControlWatermark;
import org.ruvale.wire.ShufflerDeferredRows;
import org.ruvale.wire.ShufflerGeneration;
import org.ruvale.wire.ShufflerPart;
import org.ruvale.wire.SiteCollisionCounts;
import org.ruvale.wire.SiteCollisionRequest;
import org.ruvale.wire.SiteEncodingRequest;

/**
 * Each site's rows from {@code base} up to {@code endRows}, encoded for that generation.
 *
 * @param networkRowCount the size of the network for which the sites encode the rows
 * @param deferredRows the rows below {@code endRows} that are left out
 */
public record RowRange(
    Generation base,
    List<Integer> endRows,
    long networkRowCount,
    List<ShufflerDeferredRows> deferredRows) {
  public RowRange(Generation base, List<ControlWatermark> end) {
    this(
        base,
        Generation.listRowCounts(end),
        Generation.computeNetworkSize(end),
        listDeferredRows(end));
  }

  public RowRange(Generation base, List<Integer> endRows, long networkRowCount) {
    this(base, endRows, networkRowCount, List.of());
  }

  public long countRows() {
    return IntStream.range(0, endRows.size()).mapToLong(this::countRows).sum();
  }

  public long countRows(int site) {
    return getRows(site).asSet(DiscreteDomain.longs()).size();
  }

  /** Returns those of {@code sites}, the network's, that have rows in this range. */
  public List<String> filterSites(List<String> sites) {
    return IntStream.range(0, endRows.size())
        .filter(index -> !getRows(index).isEmpty())
        .mapToObj(sites::get)
        .toList();
  }

  /**
   * Counts the collisions of the sites up to the end of this range. It needs each site whose last
   * row is in the range, and leaves out any other that fails.
   *
   * @return nothing unless the network is small
   */
  public Optional<CollisionEstimate> estimateCollisions(EncodingSource source)
      throws IOException, InterruptedException {
    try (TaskGroup tasks = new TaskGroup()) {
      List<Future<SiteCollisionCounts>> calls =
          IntStream.range(0, endRows.size())
              .filter(site -> endRows.get(site) > 0)
              .mapToObj(site -> tasks.startTask(() -> countCollisions(source, site)))
              .toList();
      return CollisionEstimate.extrapolateCounts(TaskGroup.awaitResults(calls), networkRowCount);
    }
  }

  int countParts(int maxPartRows) {
    return Math.toIntExact(Math.ceilDiv(countRows(), maxPartRows));
  }

  /** Returns the same fraction of every site's rows. */
  ShufflerPart describePart(EncodingSource source, int index, int partCount) {
    ShufflerPart.Builder part = ShufflerPart.newBuilder();
    for (int site = 0; site < endRows.size(); site++) {
      for (SiteEncodingRequest.Builder request : createRequests(site, index, partCount)) {
        part.addPullsBuilder()
            .setSiteIndex(site)
            .setRows(request)
            .addAllChunks(source.listChunks(site, request.getFirstRow(), request.getEndRow()));
      }
    }
    return part.build();
  }

  private SiteCollisionCounts countCollisions(EncodingSource source, int site)
      throws IOException, InterruptedException {
    try {
      return source.countCollisions(
          site,
          SiteCollisionRequest.newBuilder()
              .setEndRow(endRows.get(site))
              .setNetworkRowCount(networkRowCount)
              .build());
    } catch (SiteUnavailableException e) {
      if (getRows(site).contains(endRows.get(site) - 1L)) {
        throw e;
      }
      return SiteCollisionCounts.getDefaultInstance();
    }
  }

  /** Returns {@code state} with the rows at the end of this range. */
  ShufflerGeneration.Builder setEndRows(ShufflerGeneration.Builder state) {
    return state
        .clearRowCounts()
        .addAllRowCounts(endRows)
        .clearDeferredRows()
        .addAllDeferredRows(deferredRows);
  }

  private ImmutableRangeSet<Long> getRows(int site) {
    Generation end =
        new Generation(setEndRows(ShufflerGeneration.newBuilder()).build(), base.ledger());
    return ImmutableRangeSet.copyOf(end.getMixedRows(site)).difference(base.getMixedRows(site));
  }

  /** Returns a request for each range of consecutive rows in one part of a site's rows. */
  private List<SiteEncodingRequest.Builder> createRequests(int site, int index, int partCount) {
    long rowCount = countRows(site);
    List<SiteEncodingRequest.Builder> requests = new ArrayList<>();
    long earlierRowCount = 0;
    for (Range<Long> range : getRows(site).asRanges()) {
      long offset = range.lowerEndpoint() - earlierRowCount;
      long firstRow = Math.max(range.lowerEndpoint(), offset + rowCount * index / partCount);
      long endRow = Math.min(range.upperEndpoint(), offset + rowCount * (index + 1) / partCount);
      if (firstRow < endRow) {
        requests.add(
            base.createRequest(site, firstRow, endRow)
                .setNetworkRowCount(networkRowCount)
                .setCoarseBlocks(!base.state().getBlocks().getNarrow()));
      }
      earlierRowCount += range.upperEndpoint() - range.lowerEndpoint();
    }
    return requests;
  }

  private static List<ShufflerDeferredRows> listDeferredRows(List<ControlWatermark> watermarks) {
    List<ShufflerDeferredRows> deferredRows = new ArrayList<>();
    for (int site = 0; site < watermarks.size(); site++) {
      for (ControlDeferredRows rows : watermarks.get(site).getDeferredList()) {
        deferredRows.add(
            ShufflerDeferredRows.newBuilder()
                .setSiteIndex(site)
                .setFirstRow(rows.getFirstRow())
                .setEndRow(rows.getEndRow())
                .build());
      }
    }
    return deferredRows;
  }
}
