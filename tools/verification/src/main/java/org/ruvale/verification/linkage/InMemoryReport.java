package org.ruvale.verification.linkage;

import com.google.crypto.tink.util.SecretBytes;
import java.util.Arrays;
import java.util.BitSet;
import org.ruvale.encoding.EncodingSettings;
import org.ruvale.linkage.LinkageModel;
import org.ruvale.linkage.LinkageStatistics;
import org.ruvale.linkage.NetworkSize;
import org.ruvale.linkage.QualityEstimate;

/**
 * The quality and the work of an {@link InMemoryLinkage}. Precision, recall and F1 count pairs.
 *
 * @param estimatedPrecision what an operator without labels sees, as are the next two
 * @param encodedRecordsPerCoreSecond the rate of the encoder alone, in its threads' CPU time
 */
public record InMemoryReport(
    int records,
    long truePersons,
    long linkedPersons,
    double personCountError,
    double precision,
    double recall,
    double f1,
    double crossSiteF1,
    double estimatedPrecision,
    double estimatedRecall,
    double estimatedPersonCountError,
    double implausibleClusterShare,
    double comparisonsPerRecord,
    int largestBlock,
    int largestComponent,
    long encodedRecordsPerCoreSecond) {

  /** Encodes and links as a cluster would if all sites ingested their records for one epoch. */
  public static InMemoryReport measureLinkage(
      LabelledRecords records, EncodingSettings settings, SecretBytes linkageKey) {
    BlockingChoice network = BlockingChoice.selectBlocking(records, settings);
    EncodedRecords encoded = EncodedRecords.encode(records, network.settings(), linkageKey);
    EncodingTable table = encoded.table();
    int recordCount = table.getRecordCount();
    LinkageModel model =
        LinkageModel.createDefault(
            NetworkSize.estimateSize(settings.expectedPeople(), recordCount));
    var linkage = new InMemoryLinkage(table, new BlockIndex(table), model);
    for (int step = 0; step < NetworkSize.countFitSteps(recordCount); step++) {
      model =
          model.fit(
              linkage.collectStatistics(model).withRelativeShare(network.hiddenRelativeShare()),
              recordCount);
    }
    if (NetworkSize.countFitSteps(recordCount) == 0) {
      model = model.fitSurnameSkew(linkage.collectStatistics(model), recordCount);
    }
    int[] labels = linkage.clusterRecords(model);
    LinkageStatistics statistics = linkage.collectStatistics(model);
    QualityEstimate estimate = QualityEstimate.estimateQuality(statistics, model);
    PairCounts pairs = PairCounts.countAll(encoded.personIds(), labels);
    PairCounts sameSitePairs =
        PairCounts.countWithinSites(encoded.personIds(), labels, encoded.siteIndexes());
    long truePersons = countDistinct(encoded.personIds());
    long linkedPersons = countDistinct(labels);
    return new InMemoryReport(
        recordCount,
        truePersons,
        linkedPersons,
        (double) linkedPersons / truePersons - 1,
        pairs.getPrecision(),
        pairs.getRecall(),
        pairs.getF1(),
        pairs.subtract(sameSitePairs).getF1(),
        estimate.precision(),
        estimate.recall(),
        estimate.personCountError(),
        statistics.getImplausibleClusterShare(),
        (double) linkage.getComparisonCount() / recordCount,
        linkage.getLargestBlockSize(),
        linkage.getLargestComponentSize(),
        Math.round(recordCount / encoded.encoderCoreSeconds()));
  }

  private static long countDistinct(int[] values) {
    var seen = new BitSet();
    Arrays.stream(values).forEach(seen::set);
    return seen.cardinality();
  }
}
