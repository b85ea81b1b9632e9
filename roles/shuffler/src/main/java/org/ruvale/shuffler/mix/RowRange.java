package org.ruvale.shuffler.mix;

import com.google.common.collect.Streams;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Future;
import java.util.function.LongPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.ruvale.protocol.mix.CollisionEstimate;
import org.ruvale.protocol.node.TaskGroup;
import org.ruvale.protocol.wire.ControlWatermark;
import org.ruvale.protocol.wire.SiteCiphertextRun;
import org.ruvale.protocol.wire.SiteCollisionCounts;
import org.ruvale.protocol.wire.SiteCollisionRequest;
import org.ruvale.protocol.wire.SiteEncodingRequest;
import org.ruvale.shuffler.ledger.Generation;
import org.ruvale.shuffler.ledger.RecordToken;

/**
 * Each site's rows from {@code base} up to {@code endRows}, encoded for that generation.
 *
 * @param networkRowCount the size of the network for which the sites encode the rows
 */
public record RowRange(Generation base, List<Integer> endRows, long networkRowCount) {
  private static final int MAX_COUNTED_PART_ROWS = 1 << 18;

  /**
   * What linkers would see of each site: its distinct records, by their last row.
   *
   * @param addedCounts encodings with a record token that the linkers have not seen
   * @param changedCounts those, and the replaced and withdrawn records, which linkers recognize
   */
  public record Composition(List<Long> addedCounts, List<Long> changedCounts) {}

  public RowRange(Generation base, List<ControlWatermark> end) {
    this(base, Generation.listRowCounts(end), Generation.computeNetworkSize(end));
  }

  public long countRows() {
    return Generation.sumRowCounts(endRows) - base.countRows();
  }

  /** Returns those of {@code sites}, the network's, that have rows in this range. */
  public List<String> filterSites(List<String> sites) {
    return IntStream.range(0, endRows.size())
        .filter(index -> endRows.get(index) > base.getRowCount(index))
        .mapToObj(sites::get)
        .toList();
  }

  /** Reads the record tokens of all rows. It uses the ledger of {@code base}. */
  public Composition countRecords(EncodingSource source) throws IOException, InterruptedException {
    base.rollBackLedger();
    // 64 bits of each token. A collision only changes a count by one.
    List<LongSet> addedTokens =
        Stream.<LongSet>generate(LongOpenHashSet::new).limit(endRows.size()).toList();
    List<LongSet> knownTokens =
        Stream.<LongSet>generate(LongOpenHashSet::new).limit(endRows.size()).toList();
    int partCount = countParts(MAX_COUNTED_PART_ROWS);
    for (int index = 0; index < partCount; index++) {
      for (int site = 0; site < endRows.size(); site++) {
        for (SiteCiphertextRun run :
            pullRuns(source, site, createRequest(site, index, partCount).setTokensOnly(true))) {
          BitSet withdrawals = BitSet.valueOf(run.getWithdrawals().asReadOnlyByteBuffer());
          ByteBuffer tokens = run.getRecordTokens().asReadOnlyByteBuffer();
          for (int row = 0; row < run.getRowCount(); row++) {
            RecordToken token = RecordToken.readToken(tokens);
            if (base.ledger().containsToken(token)) {
              knownTokens.get(site).add(token.low());
            } else if (withdrawals.get(row)) {
              addedTokens.get(site).remove(token.low());
            } else {
              addedTokens.get(site).add(token.low());
            }
          }
        }
      }
    }
    return new Composition(
        addedTokens.stream().map(tokens -> (long) tokens.size()).toList(),
        Streams.zip(
                addedTokens.stream(),
                knownTokens.stream(),
                (added, known) -> (long) added.size() + known.size())
            .toList());
  }

  /**
   * Counts the collisions of the sites up to the end of this range. It needs each site with rows in
   * the range, and leaves out any other that fails.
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

  /** Returns the same fraction of every site's rows, as far as {@code isIncluded} selects them. */
  List<MixRow> pullPart(EncodingSource source, int index, int partCount, LongPredicate isIncluded)
      throws IOException, InterruptedException {
    try (TaskGroup tasks = new TaskGroup()) {
      List<Future<List<SiteCiphertextRun>>> pulls =
          IntStream.range(0, endRows.size())
              .mapToObj(site ->
                  tasks.startTask(
                      () -> pullRuns(source, site, createRequest(site, index, partCount))))
              .toList();
      List<MixRow> rows = new ArrayList<>();
      for (int site = 0; site < pulls.size(); site++) {
        MixRow.unpackRuns(site, TaskGroup.awaitResult(pulls.get(site)), isIncluded, rows);
      }
      return rows;
    }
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
      if (endRows.get(site) > base.getRowCount(site)) {
        throw e;
      }
      return SiteCollisionCounts.getDefaultInstance();
    }
  }

  private SiteEncodingRequest.Builder createRequest(int site, int index, int partCount) {
    long firstRow = base.getRowCount(site);
    long rowCount = endRows.get(site) - firstRow;
    return SiteEncodingRequest.newBuilder()
        .setFirstRow(firstRow + rowCount * index / partCount)
        .setEndRow(firstRow + rowCount * (index + 1) / partCount)
        .setKeyVersion(base.state().getKeyVersion())
        .setSalt(base.state().getSalt())
        .setNetworkRowCount(networkRowCount)
        .setCoarseBlocks(!base.state().getBlocks().getNarrow());
  }

  private static List<SiteCiphertextRun> pullRuns(
      EncodingSource source, int site, SiteEncodingRequest.Builder request)
      throws IOException, InterruptedException {
    return request.getFirstRow() == request.getEndRow()
        ? List.of()
        : source.pullRows(site, request.build());
  }
}
