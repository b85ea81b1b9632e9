package org.ruvale.site.audit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordingFile;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.ruvale.config.Role;
import org.ruvale.security.Principal;
import org.ruvale.wire.SiteShareRequest;
import org.ruvale.wire.StandbyChunkRequest;

class AuditLogTest {
  @Test
  void refusesSharesWhoseEntryCannotBeWritten(@TempDir Path directory) throws Exception {
    var log = new AuditLog(directory, "north-1", () -> Instant.EPOCH);
    var worker = new Principal("aggregator-a-1", Role.AGGREGATOR, "aggregator-a");
    Path obstacle = Files.createFile(directory.resolve("audit"));
    SiteShareRequest request = SiteShareRequest.getDefaultInstance();
    assertThatThrownBy(() -> log.recordShares(worker, request, "admin"))
        .hasMessageStartingWith("UNAVAILABLE");
    assertThatThrownBy(
            () -> log.recordStandbyChunk(worker, StandbyChunkRequest.getDefaultInstance()))
        .hasMessageStartingWith("UNAVAILABLE");

    Files.delete(obstacle);
    log.recordShares(worker, request, "admin");
    assertThat(directory.resolve("audit/1970-01-01.jsonl")).content().hasLineCount(1);
  }

  @Test
  void syncsEachEntryBeforeItReturns(@TempDir Path directory) throws Exception {
    var log = new AuditLog(directory, "north-1", () -> Instant.EPOCH);
    var worker = new Principal("aggregator-a-1", Role.AGGREGATOR, "aggregator-a");
    Path events = directory.resolve("events.jfr");
    try (var recording = new Recording()) {
      recording.enable("jdk.FileForce").withoutThreshold();
      recording.start();
      log.recordShares(worker, SiteShareRequest.getDefaultInstance(), "admin");
      log.recordShares(worker, SiteShareRequest.getDefaultInstance(), "admin");
      recording.dump(events);
    }
    assertThat(RecordingFile.readAllEvents(events))
        .map(event -> event.getString("path"))
        .filteredOn(directory.resolve("audit/1970-01-01.jsonl").toString()::equals)
        .hasSize(2);
  }
}
