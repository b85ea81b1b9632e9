package org.ruvale.verification.linkage;

import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.ruvale.encoding.EncodingSettings;
import org.ruvale.encoding.Identity;
import org.ruvale.encoding.NameCounts;
import org.ruvale.mix.CollisionEstimate;
import org.ruvale.site.linkage.SiteCollisionSource;
import org.ruvale.verification.linkage.LabelledRecords.Row;
import org.ruvale.wire.SiteCollisionCounts;

/** The blocks that a network selects if all sites ingest their records for one epoch. */
public record BlockingChoice(EncodingSettings settings, double hiddenRelativeShare) {
  public static BlockingChoice selectBlocking(
      LabelledRecords records, EncodingSettings networkSettings) {
    int[][] firstRows = EncodedRecords.computeFirstRows(records);
    int rowCount = Arrays.stream(firstRows[records.chunkCount()]).sum();
    EncodingSettings settings = networkSettings.withNetworkRowCount(rowCount);
    if (!settings.smallNetwork()) {
      return new BlockingChoice(settings, 0);
    }
    NameCounts[] nameCounts = EncodedRecords.countNames(records, firstRows);
    List<Row> rows =
        IntStream.range(0, records.chunkCount())
            .mapToObj(records.chunks())
            .flatMap(List::stream)
            .toList();
    List<SiteCollisionCounts> counts =
        IntStream.range(0, nameCounts.length)
            .parallel()
            .mapToObj(site -> {
              List<Identity> identities =
                  rows.stream().filter(row -> row.siteIndex() == site).map(Row::identity).toList();
              return new SiteCollisionSource(settings, nameCounts[site])
                  .countCollisions(identities.stream(), identities.size());
            })
            .toList();

    return CollisionEstimate.extrapolateCounts(counts, rowCount)
        .filter(CollisionEstimate::requiresNarrowBlocks)
        .map(estimate ->
            new BlockingChoice(settings.withCoarseBlocks(false), estimate.relativeShare()))
        .orElse(new BlockingChoice(settings.withCoarseBlocks(true), 0));
  }
}
