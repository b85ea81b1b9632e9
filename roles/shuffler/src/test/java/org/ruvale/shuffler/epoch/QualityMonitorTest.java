package org.ruvale.shuffler.epoch;

import static org.assertj.core.api.Assertions.assertThat;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.ruvale.wire.ControlLinkageEstimates;
import org.ruvale.wire.ShufflerQuality;

class QualityMonitorTest {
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
            .setSufficientSample(ControlLinkageEstimates.getDefaultInstance())
            .build());

    assertThat(status.getDetails()).containsEntry("linkage_alarm", expectedAlarm);
  }
}
