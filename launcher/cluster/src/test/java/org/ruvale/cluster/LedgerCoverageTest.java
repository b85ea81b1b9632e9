package org.ruvale.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.ruvale.cluster.provision.NetworkEditor;
import org.ruvale.config.NetworkConfig;
import org.ruvale.config.Role;
import org.ruvale.wire.ControlPosition;
import org.ruvale.wire.ControlRestore;

class LedgerCoverageTest {
  @TempDir Path directory;

  /** In the last rows, aggregator-a has been retired. */
  @ParameterizedTest
  @CsvSource({
    "3, c-1 c-2, never, false",
    "3, a-1 b-2 c-1, never, true",
    "4, c-1 c-2, never, true",
    "4, a-1 a-2 d-1, never, true",
    "4, a-1 a-2 d-1 d-2, never, false",
    "4, d-1 d-2, after the backup, true",
    "4, c-1 c-2 d-1 d-2, after the backup, false",
    "4, d-1 d-2, before the backup, false",
    "4, d-1, before the backup, true"
  })
  void needsACompleteOperatorInEveryCommitteeSinceTheBackup(
      int operatorCount, String completeWorkers, String retirement, boolean mayLackDebits)
      throws IOException {
    var options =
        new ClusterOptions().setSites(List.of("north")).setAggregatorOperatorCount(operatorCount);
    NetworkConfig network = LocalCluster.initialize(directory, options).getNetwork();
    var restore = ControlRestore.newBuilder().setBackupIndex(10);
    for (String suffix : completeWorkers.split(" ", -1)) {
      restore
          .addConfirmedWorkers("aggregator-" + suffix)
          .putJournalOrigins("aggregator-" + suffix, ControlPosition.getDefaultInstance());
    }
    if (retirement.equals("after the backup")) {
      network
          .getNodes(Role.AGGREGATOR)
          .forEach(worker -> restore.putOperatorsByWorker(worker.name(), worker.organization()));
    }
    var editor = new NetworkEditor(network);
    if (!retirement.equals("never")) {
      editor.retireOperator("aggregator-a");
    }
    assertThat(LedgerCoverage.create(restore.build(), editor.build()).mayLackDebits())
        .isEqualTo(mayLackDebits);
  }
}
