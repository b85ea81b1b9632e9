package org.ruvale.cluster;

import com.google.common.base.Ascii;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.ruvale.cluster.provision.NodeDirectory;
import org.ruvale.config.ConfigException;
import org.ruvale.config.NetworkConfig;
import org.ruvale.config.NodeConfig;
import org.ruvale.config.NodeDescriptor;
import org.ruvale.config.Role;
import org.ruvale.controlclient.ControlClient;
import org.ruvale.controlclient.LedgerJournal;
import org.ruvale.controlclient.Restores;
import org.ruvale.file.AtomicFiles;
import org.ruvale.node.Node;
import org.ruvale.rpc.RpcChannels;
import org.ruvale.security.TlsIdentity;
import org.ruvale.wire.ControlAdvanceRestore;
import org.ruvale.wire.ControlRequest;
import org.ruvale.wire.ControlRestore;
import org.ruvale.wire.ControlRestore.Phase;

/** The steps of a restore of control, after its members have started on the backup. */
public record RestoreProcedure(AdminClient admin) {
  private static final Set<Role> REPORTING_ROLES =
      Set.of(Role.SITE, Role.SHUFFLER, Role.AGGREGATOR, Role.GATEWAY);

  /**
   * The state of the last restore.
   *
   * @param completeOperators the operators whose workers together have every debit since the backup
   * @param incompleteOperators the others that have had a worker since the backup
   * @param outdatedWorkers those that stopped before other nodes, or have an older copy of their
   *     disk
   */
  public record Progress(
      String phase,
      List<String> awaitedNodes,
      List<String> completeOperators,
      List<String> incompleteOperators,
      List<String> outdatedWorkers,
      long recoveredDebits,
      long recoveredResults,
      boolean budgetsExhausted) {}

  public void beginRestore() {
    advancePhase(ControlAdvanceRestore.newBuilder().setPhase(Phase.COLLECTING));
  }

  public Progress readProgress() {
    return readProgress(List.of());
  }

  private Progress readProgress(List<String> confirmedWorkers) {
    ControlRestore restore =
        Restores.getRestore(admin.getControl().readState()).toBuilder()
            .addAllConfirmedWorkers(confirmedWorkers)
            .build();
    NetworkConfig network = admin.getNetwork();
    LedgerCoverage coverage = LedgerCoverage.create(restore, network);
    return new Progress(
        Ascii.toLowerCase(restore.getPhase().name()),
        listAwaitedNodes(restore),
        coverage.completeOperators(),
        coverage.incompleteOperators(),
        restore.getCompleteNodesList().stream()
            .filter(node ->
                network.findNode(node).filter(found -> found.role() == Role.AGGREGATOR).isPresent())
            .filter(worker -> Restores.isOutdated(restore, worker))
            .sorted()
            .toList(),
        restore.getRecoveredDebitCount(),
        restore.getRecoveredResultCount(),
        restore.getBudgetsExhausted());
  }

  /**
   * Waits for the reports of all nodes but {@code skippedNodes}, and lets the shufflers publish.
   * Every released query was confirmed by workers of three operators, so all budgets are proven
   * unless three are incomplete.
   *
   * @param confirmedWorkers outdated workers whose disks are not older copies
   * @param mayExhaustBudgets with three incomplete operators, exhausts all budgets instead of
   *     failing
   */
  public void endCollection(
      List<String> skippedNodes,
      List<String> confirmedWorkers,
      boolean mayExhaustBudgets,
      Duration timeout)
      throws IOException {
    skippedNodes.forEach(admin.getNetwork()::getNode);
    confirmedWorkers.forEach(admin.getNetwork()::getNode);
    if (Restores.getRestore(admin.getControl().readState()).getPhase() == Phase.PUBLISHING) {
      return;
    }
    if (admin
        .getControl()
        .awaitState(
            state -> skippedNodes.containsAll(listAwaitedNodes(Restores.getRestore(state))),
            timeout)
        .isEmpty()) {
      throw new IOException(
          "these nodes have not reported: %s. Reset and start them, or name them in --without"
              .formatted(String.join(", ", readProgress().awaitedNodes())));
    }
    Progress progress = readProgress(confirmedWorkers);
    boolean mayLackDebits =
        new LedgerCoverage(progress.completeOperators(), progress.incompleteOperators())
            .mayLackDebits();
    if (mayLackDebits && !mayExhaustBudgets && !progress.phase().equals("finished")) {
      throw new IOException(
          "debits may be missing, because each operator of a committee has a worker that is skipped or removed, or whose journal is corrupt, ends early or is not proven to start before the backup. "
              + (progress.outdatedWorkers().isEmpty()
                  ? ""
                  : "The journals of %s may end early: name in --confirm-disks those that were only stopped, and whose disk is neither new nor an older copy. "
                      .formatted(String.join(", ", progress.outdatedWorkers())))
              + "Give --exhaust-budgets to count every budget as spent and to revoke every token");
    }
    if (progress.phase().equals("collecting")) {
      admin.getRestrictions().repeatLostRestrictions();
    }
    advancePhase(
        ControlAdvanceRestore.newBuilder()
            .setPhase(Phase.PUBLISHING)
            .addAllSkippedNodes(skippedNodes)
            .putAllSitesByMissingReplica(findMissingReplicas())
            .addAllDescribedNodes(
                admin.getNetwork().nodes().stream().map(NodeDescriptor::name).toList())
            .addAllConfirmedWorkers(confirmedWorkers)
            .setExhaustBudgets(mayLackDebits));
  }

  /** Waits for an epoch with the recovered batches. Later ones follow the epoch schedule. */
  public void waitUntilPublished(Duration timeout) throws IOException {
    admin.waitUntilPublished(
        Restores.getRestore(admin.getControl().readState()).getRecoveredBatchCountsMap(), timeout);
  }

  public void resumeQueries() {
    advancePhase(ControlAdvanceRestore.newBuilder().setPhase(Phase.FINISHED));
  }

  /**
   * Makes a stopped node accept control's restored history: deletes what it derived from the lost
   * one, and keeps all that control needs back. Fails unless a restore has begun.
   */
  public static void resetNode(NodeDirectory directory) throws IOException {
    NodeConfig config = directory.readConfig();
    NetworkConfig network = NetworkConfig.read(directory.path().resolve(config.network()));
    Role role = network.getNode(config.name()).role();
    if (role == Role.CONTROL) {
      return;
    }
    Path dataDirectory = directory.path().resolve(config.dataDirectory());
    try (var _ = Node.lockDirectory(dataDirectory)) {
      // Linkers cannot call control, and all their state can be recomputed.
      if (role != Role.LINKER) {
        reportReset(directory, config, network);
      }
      if (role == Role.LINKER || role == Role.AGGREGATOR) {
        for (Path entry : MoreFiles.listFiles(dataDirectory)) {
          if (Files.isDirectory(entry)
              && !entry.endsWith(LedgerJournal.DIRECTORY_NAME)
              && !entry.endsWith("lost+found")) {
            MoreFiles.deleteRecursively(entry, RecursiveDeleteOption.ALLOW_INSECURE);
          }
        }
      }
      Files.deleteIfExists(dataDirectory.resolve(ControlClient.POSITION_FILE));
      AtomicFiles.syncPath(dataDirectory);
    }
  }

  private static void reportReset(NodeDirectory directory, NodeConfig config, NetworkConfig network)
      throws IOException {
    var identity =
        new TlsIdentity(
            directory.path().resolve(config.certificate()),
            directory.path().resolve(config.privateKey()),
            () -> network);
    try (RpcChannels channels = new RpcChannels(identity);
        ControlClient control = ControlClient.create(() -> network, channels, null)) {
      ControlRestore restore = Restores.getRestore(control.readState());
      if (restore.getPhase() == Phase.COLLECTING) {
        Restores.reportReset(control, directory.path().resolve(config.dataDirectory()));
      } else if (!restore.getSkippedNodesList().contains(config.name())) {
        throw new ConfigException(
            config.name()
                + " is unchanged: an administrator must run 'ruvale restore begin' first");
      }
    }
  }

  /**
   * Returns the site of each replica that has not reported. Any one of them can have the only copy
   * of a policy, since the others may have been down when it changed.
   */
  private Map<String, String> findMissingReplicas() {
    List<String> reported =
        Restores.getRestore(admin.getControl().readState()).getReportedNodesList();
    return admin.getNetwork().getNodes(Role.SITE).stream()
        .filter(replica -> !reported.contains(replica.name()))
        .collect(Collectors.toMap(NodeDescriptor::name, NodeDescriptor::organization));
  }

  private List<String> listAwaitedNodes(ControlRestore restore) {
    return admin.getNetwork().nodes().stream()
        .filter(
            node -> restore.getPhase() == Phase.COLLECTING && REPORTING_ROLES.contains(node.role()))
        .map(NodeDescriptor::name)
        .filter(name -> !restore.getReportedNodesList().contains(name))
        .toList();
  }

  private void advancePhase(ControlAdvanceRestore.Builder advance) {
    admin
        .getControl()
        .executeOrderedCommand(ControlRequest.newBuilder().setAdvanceRestore(advance));
  }
}
