package org.ruvale.verification.history;

import static java.util.stream.Collectors.toSet;

import com.google.common.base.Ascii;
import com.google.common.collect.Sets;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import org.ruvale.cluster.LocalCluster;
import org.ruvale.cluster.NodeMonitor;
import org.ruvale.cluster.NodeProcess;
import org.ruvale.config.NodeDescriptor;
import org.ruvale.config.Role;

/** Applies one fault to a testbed, and later undoes it, except that it restarts no killed node. */
final class FaultInjection {
  private static final Duration FAILPOINT_TIMEOUT = Duration.ofSeconds(20);
  private static final List<Integer> CLOCK_OFFSET_SECONDS = List.of(-1800, -90, -5, 5, 90, 1800);

  /** How a whole organization fails. */
  enum OutageMode {
    ISOLATED,
    KILLED,
    ROLLED_BACK;

    String getLabel() {
      return Ascii.toLowerCase(name()).replace('_', '-');
    }
  }

  private final FaultSchedule.Fault fault;
  private final Testbed testbed;
  private final LocalCluster cluster;
  private final Markers markers;
  private final Clients clients;
  private final RandomGenerator random;
  private final List<ClientTasks.Action> undoActions = new ArrayList<>();
  private final Set<String> expectedExits = new HashSet<>();
  private List<NodeProcess> targets = List.of();
  private String name;
  private String detail = "";
  private long start;

  FaultInjection(FaultSchedule.Fault fault, Testbed testbed, Markers markers, Clients clients) {
    this.fault = fault;
    name = fault.getName();
    this.testbed = testbed;
    this.markers = markers;
    this.clients = clients;
    cluster = testbed.getCluster();
    random = new SplittableRandom(fault.seed());
  }

  /** Saves the data directory to which a later {@link FaultKind#ROLLBACK} returns the node. */
  static void saveBackup(NodeProcess node) throws IOException, InterruptedException {
    node.pause();
    try {
      // A system call that was in progress can still remove a file.
      Retries.waitUntil(
          FAILPOINT_TIMEOUT,
          () -> {
            Disks.copyDirectory(node.getDirectory().getDataDirectory(), getBackupDirectory(node));
            return true;
          });
    } finally {
      node.resume();
    }
  }

  void applyFault() throws IOException, InterruptedException {
    start = clients.history().getTime();
    targets = selectTargets();
    switch (fault.kind()) {
      case KILL, RESTART_ALL -> killNodes(targets);
      case PAUSE -> pauseNodes();
      case ISOLATE, PARTITION -> cutLinks(true, true);
      case ONE_WAY -> {
        boolean outgoing = random.nextBoolean();
        cutLinks(outgoing, !outgoing);
        detail = outgoing ? "cannot send" : "cannot receive";
      }
      case DELAY -> {
        Duration delay = Duration.ofMillis(random.nextInt(20, 900));
        addRule(new LinkProxy.Rule(getDescriptors(targets), listProvisionedNodes(), delay));
        detail = delay.toMillis() + " ms";
      }
      case WIPE, WIPE_ROLE, ROLLBACK, CORRUPT -> {
        killNodes(targets);
        for (NodeProcess node : targets) {
          damageDisk(node);
        }
      }
      case DISK_FULL -> failWrites(targets.getFirst());
      case CLOCK -> {
        Duration offset = Duration.ofSeconds(pickElement(CLOCK_OFFSET_SECONDS));
        testbed.setClockOffset(targets.getFirst(), offset);
        undoActions.add(() ->
            clients
                .tasks()
                .startTask(() -> {
                  // The offset outlasts the round, because the node first has to start.
                  Thread.sleep(Duration.ofSeconds(15));
                  testbed.setClockOffset(targets.getFirst(), Duration.ZERO);
                }));
        detail = offset.toSeconds() + " s";
      }
      case SITE_OUTAGE, ROLE_OUTAGE -> {
        detail = pickElement(List.of("killed", "paused", "isolated"));
        switch (detail) {
          case "killed" -> killNodes(targets);
          case "paused" -> pauseNodes();
          default -> cutLinks(true, true);
        }
      }
      case ROTATE_KEY -> rotateKey();
      case ADD_NODE -> {
        for (NodeProcess node : targets) {
          Files.createDirectories(getBackupDirectory(node));
        }
        testbed.addNodes(targets);
      }
      case FAILPOINT -> crashAtFailpoint();
    }
    clients.history().printProgress(fault.getName() + " " + listNames(targets) + " " + detail);
  }

  /** Applies an outage of {@code nodes} instead of the fault. */
  void applyOutage(String outageName, List<NodeProcess> nodes, OutageMode mode)
      throws IOException, InterruptedException {
    start = clients.history().getTime();
    name = outageName;
    targets = nodes;
    if (mode == OutageMode.ISOLATED) {
      cutLinks(true, true);
    } else {
      killNodes(nodes);
    }
    if (mode == OutageMode.ROLLED_BACK) {
      for (NodeProcess node : nodes) {
        markers.scanNode(node);
        Disks.copyDirectory(getBackupDirectory(node), node.getDirectory().getDataDirectory());
      }
    }
    clients.history().printProgress(name + " " + listNames(nodes));
  }

  void undoFault() throws IOException, InterruptedException {
    for (ClientTasks.Action action : undoActions) {
      action.runAction();
    }
    clients
        .history()
        .appendEvent(
            new Event.Injection(
                start, clients.history().getTime(), name, listNames(targets), detail));
  }

  Set<String> listExpectedExits() {
    return expectedExits;
  }

  private List<NodeProcess> selectTargets() throws InterruptedException {
    List<NodeProcess> nodes = cluster.getNodes(fault.role());
    return switch (fault.kind()) {
      case RESTART_ALL -> cluster.getNodes();
      case PARTITION -> cluster.getNodes().stream().filter(_ -> random.nextInt(3) == 0).toList();
      case SITE_OUTAGE -> selectOrganization(cluster.getNodes(Role.SITE));
      case ROLE_OUTAGE, WIPE_ROLE -> selectOrganization(nodes);
      case ROTATE_KEY, FAILPOINT -> List.of();
      // One worker alone leaves its operator with more workers than the others.
      case ADD_NODE ->
          testbed.listSpareNodes(fault.role()).stream()
              .limit(random.nextBoolean() ? 1 : Long.MAX_VALUE)
              .toList();
      default -> {
        NodeProcess anyNode = pickElement(nodes);
        yield List.of(
            random.nextInt(3) > 0 ? NodeMonitor.findLeader(nodes).orElse(anyNode) : anyNode);
      }
    };
  }

  private List<NodeProcess> selectOrganization(List<NodeProcess> nodes) {
    String organization = pickElement(nodes).getDescriptor().organization();
    return nodes.stream()
        .filter(node -> node.getDescriptor().organization().equals(organization))
        .toList();
  }

  private void killNodes(List<NodeProcess> nodes) throws IOException, InterruptedException {
    expectedExits.addAll(listNames(nodes));
    nodes.forEach(node -> node.findProcess().ifPresent(ProcessHandle::destroyForcibly));
    for (NodeProcess node : nodes) {
      node.kill();
    }
    if (fault.kind() == FaultKind.KILL) {
      saveBackup(nodes.getFirst());
    }
  }

  private void pauseNodes() throws IOException, InterruptedException {
    for (NodeProcess node : targets) {
      node.pause();
      undoActions.add(node::resume);
    }
  }

  private void cutLinks(boolean outgoing, boolean incoming) {
    Set<NodeDescriptor> inside = getDescriptors(targets);
    Set<NodeDescriptor> outside = Set.copyOf(Sets.difference(listProvisionedNodes(), inside));
    if (outgoing) {
      addRule(new LinkProxy.Rule(inside, outside, null));
    }
    if (incoming) {
      addRule(new LinkProxy.Rule(outside, inside, null));
    }
  }

  private Set<NodeDescriptor> listProvisionedNodes() {
    return getDescriptors(testbed.getProvisionedCluster().getNodes());
  }

  private void addRule(LinkProxy.Rule rule) {
    testbed.getProxy().addRule(rule);
    undoActions.add(() -> testbed.getProxy().removeRule(rule));
  }

  private void damageDisk(NodeProcess node) throws IOException {
    markers.scanNode(node);
    Path directory = node.getDirectory().getDataDirectory();
    switch (fault.kind()) {
      case WIPE, WIPE_ROLE -> Disks.deleteDirectory(directory);
      case ROLLBACK -> Disks.copyDirectory(getBackupDirectory(node), directory);
      default -> detail = Disks.corruptFiles(directory, random);
    }
  }

  /** Makes every write to a file fail, by a file size limit of 0. The node may exit. */
  private void failWrites(NodeProcess node) throws IOException, InterruptedException {
    expectedExits.add(node.getDescriptor().name());
    setFileSizeLimit(node, "0");
    undoActions.add(() -> setFileSizeLimit(node, "unlimited"));
  }

  private static void setFileSizeLimit(NodeProcess node, String limit)
      throws IOException, InterruptedException {
    Optional<ProcessHandle> process = node.findProcess();
    if (process.isPresent()) {
      new ProcessBuilder("prlimit", "--pid=" + process.get().pid(), "--fsize=" + limit + ":")
          .start()
          .waitFor();
    }
  }

  private void rotateKey() {
    String site = pickElement(cluster.getNetwork().sites());
    clients
        .tasks()
        .startTask(
            () -> Retries.testOnce(() -> clients.connectSite(site).rotateLinkageKey().isObject()));
  }

  /** Arms the failpoint, causes what leads to it, and waits until a node halts there. */
  private void crashAtFailpoint() throws IOException, InterruptedException {
    List<NodeProcess> candidates =
        cluster.getNodes().stream()
            .filter(node ->
                fault.failpoint().startsWith(node.getDescriptor().role().getLabel())
                    && node.findProcess().isPresent())
            .toList();
    if (candidates.isEmpty()) {
      detail = Report.NOT_REACHED;
      return;
    }
    Path file = Files.createFile(testbed.getFailpointFile(fault.failpoint()));
    switch (fault.failpoint()) {
      case "control.peers-polled", "control.catching-up" ->
          restartNode(candidates, Duration.ofSeconds(1));
      case "linker.shard-copied" -> restartNode(candidates, Duration.ofSeconds(8));
      case "shuffler.relink-mixed" -> rotateKey();
      default -> {}
    }
    Retries.waitUntil(FAILPOINT_TIMEOUT, () -> Files.notExists(file));
    if (Files.deleteIfExists(file)) {
      detail = Report.NOT_REACHED;
      return;
    }
    start = clients.history().getTime();
    Retries.waitUntil(FAILPOINT_TIMEOUT, () -> !listStoppedNodes(candidates).isEmpty());
    targets = listStoppedNodes(candidates);
    expectedExits.addAll(listNames(targets));
  }

  private void restartNode(List<NodeProcess> nodes, Duration downtime)
      throws IOException, InterruptedException {
    NodeProcess node = pickElement(nodes);
    node.kill();
    Thread.sleep(downtime);
    testbed.startNode(node);
  }

  private <T> T pickElement(List<T> values) {
    return values.get(random.nextInt(values.size()));
  }

  private static List<NodeProcess> listStoppedNodes(List<NodeProcess> nodes) {
    return nodes.stream().filter(node -> node.findProcess().isEmpty()).toList();
  }

  private static Path getBackupDirectory(NodeProcess node) {
    return node.getDirectory().path().resolve("backup");
  }

  private static Set<NodeDescriptor> getDescriptors(List<NodeProcess> nodes) {
    return nodes.stream().map(NodeProcess::getDescriptor).collect(toSet());
  }

  private static List<String> listNames(List<NodeProcess> nodes) {
    return nodes.stream().map(node -> node.getDescriptor().name()).toList();
  }
}
