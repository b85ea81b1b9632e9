package org.ruvale.shuffler.epoch;

import static org.assertj.core.api.Assertions.assertThat;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.ruvale.shuffler.files.TestFiles;
import org.ruvale.shuffler.layout.LayoutEditor;
import org.ruvale.shuffler.layout.MergePolicy;
import org.ruvale.shuffler.ledger.Generation;
import org.ruvale.shuffler.ledger.RecordLedger;
import org.ruvale.shuffler.linkers.LinkerClient;
import org.ruvale.shuffler.runtime.HealthMonitor;
import org.ruvale.wire.ControlEpoch;
import org.ruvale.wire.LinkerPosition;
import org.ruvale.wire.ShufflerGeneration;
import org.ruvale.wire.ShufflerQuality;

class EpochMaintenanceTest {
  @ParameterizedTest
  @CsvSource({
    "500000, 99999, 0",
    "500000, 100000, 100000",
    "1000000, 250000, 100000",
    "1100000000, 99999999, 0",
    "1100000000, 100000000, 100000000"
  })
  void compactsFromATenthOfTheLiveRecordsAnd100000(
      int serialCount, int removalCount, int expectedThreshold) {
    Generation generation = createGeneration(serialCount, removalCount);

    assertThat(EpochMaintenance.findCompactionThreshold(generation).orElse(0))
        .isEqualTo(expectedThreshold);
  }

  @Test
  @Timeout(60)
  void callsTheLinkersOnceForAnEpochAndNotDuringARefit(@TempDir Path directory) throws Exception {
    AtomicInteger callCount = new AtomicInteger();
    try (var health = new HealthMonitor(_ -> null);
        var editor = new LayoutEditor(TestFiles.openFiles(directory), MergePolicy.DEFAULT, 1)) {
      var linkers =
          new LinkerClient(
              () -> {
                callCount.incrementAndGet();
                return List.of();
              },
              health,
              1);
      var published =
          new PublishedState(
              ControlEpoch.getDefaultInstance(),
              createGeneration(1_000_000, 250_000),
              editor,
              7,
              true);
      try (var maintenance = createMaintenance(linkers)) {
        advanceRepeatedly(maintenance, published, false);
        assertThat(callCount).hasValue(0);

        while (callCount.get() == 0) {
          advanceRepeatedly(maintenance, published, true);
        }
        advanceRepeatedly(maintenance, published, true);
      }
    }

    assertThat(callCount).hasValue(1);
  }

  private static EpochMaintenance createMaintenance(LinkerClient linkers) {
    return new EpochMaintenance(
        linkers,
        new QualityMonitor(new ModelSelector(linkers)),
        new LinkageStatus(new SimpleMeterRegistry()),
        _ -> Optional.empty());
  }

  private static void advanceRepeatedly(
      EpochMaintenance maintenance, PublishedState published, boolean mayErase)
      throws InterruptedException {
    for (int step = 0; step < 10; step++) {
      maintenance.advanceTasks(published, mayErase);
      Thread.sleep(Duration.ofMillis(10));
    }
  }

  /** Its quality sample is current. */
  private static Generation createGeneration(int serialCount, int removalCount) {
    return new Generation(
        ShufflerGeneration.newBuilder()
            .setPosition(LinkerPosition.newBuilder().setSerialCount(serialCount))
            .setRemovalCount(removalCount)
            .setQuality(
                ShufflerQuality.newBuilder().setChangeCount((long) serialCount + removalCount))
            .build(),
        new RecordLedger());
  }
}
