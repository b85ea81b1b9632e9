package org.ruvale.verification.linkage;

import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.ruvale.encoding.EncodingSettings;
import org.ruvale.encoding.Identity;
import org.ruvale.encoding.NameCounts;
import org.ruvale.protocol.mix.StrangerEstimate;
import org.ruvale.protocol.wire.SiteStrangerCounts;
import org.ruvale.site.linkage.StrangerCounter;
import org.ruvale.verification.linkage.LabelledRecords.Row;

/** The blocks that a network selects if all sites ingest their records for one epoch. */
public record SurveyedNetwork(EncodingSettings settings, double hiddenRelativeShare) {
  public static SurveyedNetwork surveyRecords(
      LabelledRecords records, EncodingSettings networkSettings) {
    int[][] firstRows = EncodedRecords.computeFirstRows(records);
    int rowCount = Arrays.stream(firstRows[records.chunkCount()]).sum();
    EncodingSettings settings = networkSettings.withNetworkRowCount(rowCount);
    if (!settings.smallNetwork()) {
      return new SurveyedNetwork(settings, 0);
    }
    NameCounts[] nameCounts = EncodedRecords.countNames(records, firstRows);
    List<Row> rows =
        IntStream.range(0, records.chunkCount())
            .mapToObj(records.chunks())
            .flatMap(List::stream)
            .toList();
    List<SiteStrangerCounts> counts =
        IntStream.range(0, nameCounts.length)
            .parallel()
            .mapToObj(site -> {
              List<Identity> identities =
                  rows.stream().filter(row -> row.siteIndex() == site).map(Row::identity).toList();
              return new StrangerCounter(settings, nameCounts[site])
                  .countStrangers(identities.stream(), identities.size());
            })
            .toList();

    return StrangerEstimate.extrapolateCounts(counts, rowCount)
        .filter(StrangerEstimate::requiresNarrowBlocks)
        .map(estimate ->
            new SurveyedNetwork(settings.withCoarseBlocks(false), estimate.relativeShare()))
        .orElse(new SurveyedNetwork(settings.withCoarseBlocks(true), 0));
  }
}
