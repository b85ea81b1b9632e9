package org.ruvale.shuffler.epoch;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.ruvale.protocol.wire.ControlLinkageEstimates;
import org.ruvale.protocol.wire.ShufflerQuality;

class QualityMonitorTest {
  @ParameterizedTest
  @CsvSource({"0.9837,10,980,990", "-0.0012,5,-5,0", "1,10,1000,1000"})
  void roundsToANeighbouringStepWithoutBias(double value, int step, int lower, int upper) {
    var random = new SplittableRandom(1);
    int[] rounded =
        IntStream.range(0, 10_000)
            .map(_ -> QualityMonitor.roundRandomly(value, step, random))
            .toArray();

    assertThat(rounded).containsOnly(lower, upper);
    assertThat(Arrays.stream(rounded).average().orElseThrow()).isCloseTo(1000 * value, within(0.2));
  }

  @ParameterizedTest
  @CsvSource({"10499,0.61,600", "10500,0.61,610", "10020,0.99,990"})
  void releasesNewEstimatesOnlyAfterManyChangesOrWhenTheAlarmEnds(
      long changeCount, double recall, int expectedPermille) {
    ShufflerQuality.Builder quality = createQuality(changeCount, recall);
    QualityMonitor.retainReleasedEstimates(quality, createQuality(10_000, 0.6).build(), 10_000);
    assertThat(quality.getReleased().getRecallPermille()).isEqualTo(expectedPermille);
  }

  @ParameterizedTest
  @CsvSource({"1000,false", "299999,false", "300000,true"})
  void publishesEstimatesOnlyOfManyRecords(int recordCount, boolean isPublished) {
    ShufflerQuality quality = createQuality(recordCount, 0.97).build();

    assertThat(QualityMonitor.findPublishedEstimates(quality, recordCount))
        .isEqualTo(Optional.of(quality.getReleased()).filter(_ -> isPublished));
  }

  private static ShufflerQuality.Builder createQuality(long changeCount, double recall) {
    return ShufflerQuality.newBuilder()
        .putEstimates(QualityMonitor.PRECISION, 1)
        .putEstimates(QualityMonitor.RECALL, recall)
        .putEstimates(QualityMonitor.PERSON_COUNT_ERROR, 0)
        .setChangeCount(changeCount)
        .setReleasedChangeCount(changeCount)
        .setReleased(
            ControlLinkageEstimates.newBuilder()
                .setRecallPermille((int) Math.round(1000 * recall)));
  }

  @ParameterizedTest
  @CsvSource({"0.99,0.97,0.03,0", "0.99,0.55,0.03,1", "0.8,0.99,0,1", "0.99,0.95,0.08,1"})
  void raisesTheAlarmAtAHighEstimatedError(
      double precision, double recall, double personCountError, int expectedAlarm) {
    var status = new LinkageStatus(new SimpleMeterRegistry());

    status.reportClusters(
        List.of(),
        ShufflerQuality.newBuilder()
            .putEstimates(QualityMonitor.PRECISION, precision)
            .putEstimates(QualityMonitor.RECALL, recall)
            .putEstimates(QualityMonitor.PERSON_COUNT_ERROR, personCountError)
            .setReleased(ControlLinkageEstimates.getDefaultInstance())
            .build());

    assertThat(status.getDetails()).containsEntry("linkage_alarm", expectedAlarm);
  }
}
