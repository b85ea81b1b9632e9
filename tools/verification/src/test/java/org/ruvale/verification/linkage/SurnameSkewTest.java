package org.ruvale.verification.linkage;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.crypto.tink.InsecureSecretKeyAccess;
import com.google.crypto.tink.util.SecretBytes;
import java.time.LocalDate;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.ruvale.encoding.EncodingSettings;
import org.ruvale.encoding.Identity;
import org.ruvale.encoding.NameTable;
import org.ruvale.linkage.LinkageModel;
import org.ruvale.linkage.LinkageStatistics;
import org.ruvale.linkage.QualityEstimate;
import org.ruvale.synthetic.Population;
import org.ruvale.verification.linkage.LabelledRecords.Row;

/** 20,000 persons with 250 birth dates have as many namesakes each as 2M persons with all dates. */
class SurnameSkewTest {
  private static final int PERSON_COUNT = 20_000;
  private static final int DATE_COUNT = 250;
  private static final LinkageModel DEFAULT_MODEL = LinkageModel.createDefault(2_000_000);

  @Test
  void fitSeparatesNamesakesAndTheEstimateShowsThemBeforeIt() {
    EncodedRecords records = encodeRecords(30);
    var linkage =
        new InMemoryLinkage(records.table(), new BlockIndex(records.table()), DEFAULT_MODEL);
    LinkageStatistics statistics = linkage.collectStatistics(DEFAULT_MODEL);

    LinkageModel fitted = DEFAULT_MODEL.fitSurnameSkew(statistics, statistics.getRecordCount());

    PairCounts before =
        PairCounts.countAll(records.personIds(), linkage.clusterRecords(DEFAULT_MODEL));
    PairCounts after = PairCounts.countAll(records.personIds(), linkage.clusterRecords(fitted));
    assertThat(1 - after.getPrecision()).isLessThan((1 - before.getPrecision()) / 3);
    assertThat(after.getF1()).isGreaterThan(before.getF1());
    assertThat(1 - QualityEstimate.estimateQuality(statistics, DEFAULT_MODEL).precision())
        .isGreaterThan((1 - before.getPrecision()) / 3);
  }

  @Test
  void fitKeepsTheDefaultModelOfStandardSurnames() {
    EncodedRecords records = encodeRecords(0);
    LinkageStatistics statistics =
        new InMemoryLinkage(records.table(), new BlockIndex(records.table()), DEFAULT_MODEL)
            .collectStatistics(DEFAULT_MODEL);

    assertThat(DEFAULT_MODEL.fitSurnameSkew(statistics, statistics.getRecordCount()).toBytes())
        .isEqualTo(DEFAULT_MODEL.toBytes());
  }

  private static EncodedRecords encodeRecords(int surnamePercentage) {
    LabelledRecords standard =
        LabelledRecords.generate(new Population(PERSON_COUNT, 3, List.of("north", "south")), true);
    return EncodedRecords.encode(
        new LabelledRecords(
            standard.sites(),
            standard.chunkCount(),
            chunk ->
                standard.chunks().apply(chunk).stream()
                    .map(row -> changeIdentity(row, surnamePercentage))
                    .toList()),
        new EncodingSettings(2_000_000, List.of(), NameTable.getBuiltIn()),
        SecretBytes.copyFrom(new byte[32], InsecureSecretKeyAccess.get()));
  }

  private static Row changeIdentity(Row row, int surnamePercentage) {
    var random = new SplittableRandom(row.personId());
    Identity identity = row.identity();
    return new Row(
        row.siteIndex(),
        new Identity(
            identity.recordId(),
            identity.patientId(),
            identity.givenName(),
            random.nextInt(100) < surnamePercentage ? "Nguyen" : identity.familyName(),
            LocalDate.of(1930, 2, 3).plusDays(101L * random.nextInt(DATE_COUNT)).toString(),
            identity.sex(),
            identity.street(),
            identity.city(),
            identity.postalCode(),
            List.of()),
        row.personId());
  }
}
