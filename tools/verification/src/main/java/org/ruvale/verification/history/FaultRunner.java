package org.ruvale.verification.history;

import com.google.common.base.Ascii;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.ruvale.cluster.NodeProcess;

/** Runs a schedule's rounds on a testbed, and restarts the nodes that exit, as systemd would. */
record FaultRunner(Testbed testbed, FaultSchedule schedule, Markers markers, HistoryWriter history)
    implements Workload.FaultSource {
  @Override
  public void injectFaults(Duration duration, Clients clients)
      throws IOException, InterruptedException {
    long end = history.getTime() + duration.toMillis();
    while (history.getTime() < end) {
      FaultSchedule.Round round = schedule.drawRound();
      if (round.needsReadyNodes()) {
        if (!Workload.waitUntilReady(testbed.getCluster(), history)) {
          return;
        }
        Thread.sleep(round.quietPeriod());
      }
      runRound(round, clients);
      Thread.sleep(round.quietPeriod());
      restartExitedNodes(Set.of());
    }
  }

  private void runRound(FaultSchedule.Round round, Clients clients)
      throws IOException, InterruptedException {
    List<FaultInjection> injections = new ArrayList<>();
    for (FaultSchedule.Fault fault : round.faults()) {
      FaultInjection injection = new FaultInjection(fault, testbed, markers, clients);
      injection.applyFault();
      injections.add(injection);
    }
    Thread.sleep(round.duration());
    Set<String> expectedExits = new HashSet<>();
    for (FaultInjection injection : injections) {
      injection.undoFault();
      expectedExits.addAll(injection.listExpectedExits());
    }
    restartExitedNodes(expectedExits);
    history.printProgress("undone");
  }

  void restartExitedNodes(Set<String> expectedExits) throws IOException {
    for (NodeProcess node : testbed.getCluster().getNodes()) {
      String name = node.getDescriptor().name();
      if (node.findProcess().isEmpty() && !expectedExits.contains(name)) {
        List<String> log = Files.readAllLines(node.getLogFile(), StandardCharsets.ISO_8859_1);
        history.appendFailure(
            name
                + " exited by itself; its log ends with "
                + Ascii.truncate(log.isEmpty() ? "" : log.getLast(), 500, "..."));
      }
      testbed.startNode(node);
    }
  }
}
