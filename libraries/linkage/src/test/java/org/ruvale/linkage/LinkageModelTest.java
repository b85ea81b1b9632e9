package org.ruvale.linkage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.ruvale.linkage.Evidence.DATE_EQUAL;
import static org.ruvale.linkage.Evidence.DIFFERENT;
import static org.ruvale.linkage.Evidence.MISSING;
import static org.ruvale.linkage.Evidence.NAME_EQUAL;
import static org.ruvale.linkage.TestEvidence.LARGE_MODEL;
import static org.ruvale.linkage.TestEvidence.SAME_ADDRESS;
import static org.ruvale.linkage.TestEvidence.createEvidence;

import java.nio.ByteBuffer;
import java.util.Arrays;
import org.junit.jupiter.api.Test;
import org.ruvale.linkage.LinkageStatistics.Counter;

class LinkageModelTest {
  @Test
  void storedModelOfVersion2KeepsItsScoresAbove18MillionPersons() {
    LinkageModel model = LinkageModel.createDefault(180_000_000);
    byte[] stored = Arrays.copyOf(model.toBytes(), model.toBytes().length - Double.BYTES);
    ByteBuffer.wrap(stored).putInt(2);
    LinkageModel previous = LinkageModel.fromBytes(stored);
    LinkageModel expected = LinkageModel.createDefault(new NetworkSize(180_000_000, false, 1));
    int evidence =
        TestEvidence.createEvidence(
                Evidence.NAME_EQUAL, Evidence.NAME_EQUAL, Evidence.DATE_EQUAL, Evidence.DIFFERENT)
            | Evidence.FURTHER_BLOCKS.packValue(1);

    assertThat(previous.toBytes()).isEqualTo(stored);
    assertThat(previous.scoreClusters(evidence, 4, 4))
        .isEqualTo(expected.scoreClusters(evidence, 4, 4))
        .isLessThan(LinkageModel.fromBytes(model.toBytes()).scoreClusters(evidence, 4, 4));
  }

  private static final int SAME_NAMES = createEvidence(NAME_EQUAL, NAME_EQUAL, MISSING, DIFFERENT);

  @Test
  void rejectsRecordsWithoutEvidenceAtEverySize() {
    for (long people : new long[] {1, 1_000, 18_000_000}) {
      assertThat(LinkageModel.createDefault(people).scoreClusters(0, 1, 1)).isNegative();
      assertThat(LinkageModel.createDefault(people).scoreClusters(0, 100, 100)).isNegative();
    }
  }

  @Test
  void needsMoreEvidenceInALargerPopulation() {
    assertThat(LinkageModel.createDefault(1_000).scoreClusters(SAME_NAMES, 1, 1)).isPositive();
    assertThat(LARGE_MODEL.scoreClusters(SAME_NAMES, 1, 1)).isNegative();
  }

  @Test
  void acceptsANewSurnameAfterAMoveOnlyBetweenLargeClusters() {
    int evidence = createEvidence(NAME_EQUAL, DIFFERENT, DATE_EQUAL, DIFFERENT);
    assertThat(LARGE_MODEL.scoreClusters(evidence, 2, 3)).isNegative();
    assertThat(LARGE_MODEL.scoreClusters(evidence, 40, 60))
        .isPositive()
        .isEqualTo(LARGE_MODEL.scoreClusters(evidence, 60, 40));
  }

  @Test
  void acceptsAWrongDateDigitInOneRecordButNotInAWholeCluster() {
    int evidence = createEvidence(Evidence.NAME_WEAK, NAME_EQUAL, Evidence.DATE_TYPO, SAME_ADDRESS);
    assertThat(LARGE_MODEL.scoreClusters(evidence, 1, 5)).isPositive();
    assertThat(LARGE_MODEL.scoreClusters(evidence, 5, 5)).isNegative();
  }

  @Test
  void scalesTheFitOfASampleToAllRecords() {
    LinkageStatistics statistics = createStatistics();
    assertThat(LARGE_MODEL.fit(statistics, 10_000).scoreClusters(SAME_NAMES, 1, 1)).isPositive();
    assertThat(LARGE_MODEL.fit(statistics, 42_000_000).scoreClusters(SAME_NAMES, 1, 1))
        .isNegative();
  }

  @Test
  void keepsItsScoresThroughSerialization() {
    LinkageModel model =
        LinkageModel.createDefault(new NetworkSize(5_000, true)).fit(createStatistics(), 10_000);
    byte[] bytes = model.toBytes();
    assertThat(LinkageModel.fromBytes(bytes).toBytes()).isEqualTo(bytes);
    assertThat(LinkageModel.fromBytes(bytes).scoreClusters(SAME_NAMES, 2, 3))
        .isEqualTo(model.scoreClusters(SAME_NAMES, 2, 3));
    bytes[0] = 1;
    assertThatThrownBy(() -> LinkageModel.fromBytes(bytes)).hasMessageContaining("version");
  }

  @Test
  void replacesTheModelWhenANetworkStopsBeingSmall() {
    int limit = EncodingLayout.MAX_SMALL_NETWORK_ROWS;
    assertThat(NetworkSize.estimateSize(18_000_000, limit)).isEqualTo(new NetworkSize(limit, true));
    assertThat(NetworkSize.computeMaxRowCount(18_000_000, limit - 1)).isEqualTo(limit);
    assertThat(NetworkSize.estimateSize(18_000_000, 4_000_001))
        .isEqualTo(new NetworkSize(18_000_000, false));
    assertThat(NetworkSize.computeMaxRowCount(18_000_000, 4_000_001)).isZero();
  }

  @Test
  void selectsTheModelOfAMidSizeNetworkForItsSizeClassUnlessFewerPeopleAreExpected() {
    assertThat(NetworkSize.estimateSize(18_000_000, 2_000_000).people()).isEqualTo(1_714_286);
    assertThat(NetworkSize.computeMaxRowCount(18_000_000, 2_000_000)).isEqualTo(4_000_000);
    assertThat(NetworkSize.estimateSize(1_000_000, 2_000_000).people()).isEqualTo(1_000_000);
    assertThat(NetworkSize.computeMaxRowCount(1_000_000, 2_000_000)).isZero();
  }

  private static LinkageStatistics createStatistics() {
    var statistics = new LinkageStatistics(new long[LinkageStatistics.SIZE]);
    statistics.addCount(Counter.RECORDS, 10_000);
    statistics.addCount(Counter.CLUSTERS, 5_000);
    statistics.addCount(Counter.OTHER_RECORDS, 20_000);
    return statistics;
  }
}
