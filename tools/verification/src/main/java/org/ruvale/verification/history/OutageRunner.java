package org.ruvale.verification.history;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.ruvale.cluster.NodeMonitor;
import org.ruvale.cluster.NodeProcess;
import org.ruvale.config.NetworkConfig;
import org.ruvale.config.Role;

/**
 * Takes one organization of each kind down in turn: cut off, killed, and killed to return on old
 * disks. Each outage lasts until all that must go on has done so, or until a timeout.
 */
record OutageRunner(
    FaultRunner faults, List<OrganizationKind> kinds, List<String> standbySites, long seed)
    implements Workload.FaultSource {
  /** Longer than a query's timeout, so that a query that hangs is refused within the outage. */
  static final Duration MIN_OUTAGE = Researchers.QUERY_TIMEOUT.plusSeconds(5);

  private static final Duration MAX_OUTAGE = Duration.ofSeconds(90);
  private static final Duration QUIET_PERIOD = Duration.ofSeconds(3);

  /** Runs all outages once, however long they take. */
  @Override
  public void injectFaults(Duration duration, Clients clients)
      throws IOException, InterruptedException {
    RandomGenerator random = new SplittableRandom(seed);
    for (OrganizationKind kind : kinds) {
      for (FaultInjection.OutageMode mode : FaultInjection.OutageMode.values()) {
        if (!Workload.waitUntilReady(faults.testbed().getCluster(), clients.history())) {
          return;
        }
        Thread.sleep(QUIET_PERIOD);
        runOutage(kind, selectOrganization(kind, random), mode, clients);
      }
    }
  }

  /** Prefers the organization of the leader or the lease holder. */
  private String selectOrganization(OrganizationKind kind, RandomGenerator random)
      throws InterruptedException {
    List<String> organizations = kind.listOrganizations(getNetwork(), standbySites);
    String anyOrganization = organizations.get(random.nextInt(organizations.size()));
    return NodeMonitor.findLeader(faults.testbed().getCluster().getNodes(kind.getRole()))
        .map(leader -> leader.getDescriptor().organization())
        .orElse(anyOrganization);
  }

  private void runOutage(
      OrganizationKind kind, String organization, FaultInjection.OutageMode mode, Clients clients)
      throws IOException, InterruptedException {
    HistoryWriter history = clients.history();
    List<NodeProcess> nodes =
        faults.testbed().getCluster().getNodes().stream()
            .filter(node -> node.getDescriptor().organization().equals(organization))
            .toList();
    var injection =
        new FaultInjection(
            new FaultSchedule.Fault(FaultKind.ROLE_OUTAGE, kind.getRole(), "", seed),
            faults.testbed(),
            faults.markers(),
            clients);
    injection.applyOutage(kind.getLabel() + " " + mode.getLabel(), nodes, mode);
    long start = history.getTime();
    Set<Event.Outage.Service> services = kind.listServices(getNetwork(), standbySites);
    Supplier<Event.Outage> outage =
        () -> new Event.Outage(start, history.getTime(), organization, mode.getLabel(), services);
    Thread.sleep(MIN_OUTAGE);
    Retries.waitUntil(
        MAX_OUTAGE.minus(MIN_OUTAGE),
        () -> AvailabilityCheck.listMissingServices(history.getHistory(), outage.get()).isEmpty());
    history.appendEvent(outage.get());
    injection.undoFault();
    faults.restartExitedNodes(injection.listExpectedExits());
    history.printProgress("undone");
    if (kind.getRole() == Role.SITE && mode == FaultInjection.OutageMode.ROLLED_BACK) {
      SiteUploader.recreateBatches(clients, nodes.getFirst().getDescriptor());
    }
  }

  private NetworkConfig getNetwork() {
    return faults.testbed().getCluster().getNetwork();
  }
}
