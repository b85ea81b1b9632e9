package org.ruvale.verification.history;

import java.io.IOException;
import java.net.InetAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.ruvale.cluster.ClusterOptions;
import org.ruvale.cluster.LocalCluster;
import org.ruvale.cluster.NodeProcess;
import org.ruvale.cluster.provision.Profiles;
import org.ruvale.config.ConfigFiles;
import org.ruvale.config.NodeDescriptor;
import org.ruvale.config.Role;
import org.ruvale.file.AtomicFiles;
import org.ruvale.node.Failpoints;
import tools.jackson.databind.node.ObjectNode;

/** A local cluster whose links, clocks and failpoints the recorder controls. */
final class Testbed implements AutoCloseable {
  private static final String FAKETIME_LIBRARY = "faketime/libfaketimeMT.so.1";
  private static final long MAX_SMALL_PERSON_COUNT = 50_000;

  private final LocalCluster cluster;
  private final LinkProxy proxy;
  private final Path failpointDirectory;
  private final Set<String> skewedNodes = new HashSet<>();
  private final Set<NodeDescriptor> spareNodes = new HashSet<>();
  private final boolean isSmall;
  private final Thread shutdownHook;
  private volatile LocalCluster describedCluster;

  Testbed(Path directory, ClusterOptions options, Markers markers, long personCount)
      throws IOException {
    isSmall = personCount <= MAX_SMALL_PERSON_COUNT;
    for (Role role : Role.values()) {
      if (role != Role.ADMIN) {
        options.setHosts(role.getLabel(), List.of(LinkProxy.HOST));
      }
    }
    cluster = LocalCluster.initialize(directory, options);
    describedCluster = cluster;
    proxy = new LinkProxy(cluster, markers);
    failpointDirectory = Files.createDirectory(cluster.getDirectory().resolve("failpoints"));
    for (NodeProcess node : cluster.getNodes()) {
      Path file = node.getDirectory().getConfigFile();
      ObjectNode config = ConfigFiles.parseTree(Files.readString(file)).asObject();
      ConfigFiles.write(
          file,
          config
              .put("listen_host", LinkProxy.NODE_ADDRESS)
              .put("monitoring_host", LinkProxy.NODE_ADDRESS));
      Files.writeString(
          getHostsFile(node),
          proxy.getProxyAddress(node.getDescriptor())
              + " "
              + LinkProxy.HOST
              + "\n"
              + LinkProxy.NODE_ADDRESS
              + " "
              + InetAddress.getLocalHost().getHostName()
              + "\n");
    }
    shutdownHook =
        new Thread(() ->
            cluster
                .getNodes()
                .forEach(node -> node.findProcess().ifPresent(ProcessHandle::destroyForcibly)));
    Runtime.getRuntime().addShutdownHook(shutdownHook);
  }

  /** Returns the library of Debian's or Fedora's libfaketime package, if it is installed. */
  static Optional<Path> findFaketimeLibrary() {
    return Stream.of("/usr/lib/x86_64-linux-gnu", "/usr/lib/aarch64-linux-gnu", "/usr/lib64")
        .map(directory -> Path.of(directory, FAKETIME_LIBRARY))
        .filter(Files::exists)
        .findFirst();
  }

  /** Returns the nodes of the current network description. */
  LocalCluster getCluster() {
    return describedCluster;
  }

  /** Returns the spare nodes too. */
  LocalCluster getProvisionedCluster() {
    return cluster;
  }

  /** Removes each organization's last node of {@code role} from the description, before a start. */
  void reserveSpareNodes(Role role) throws IOException {
    for (NodeDescriptor node : cluster.getNetwork().getNodes(role)) {
      spareNodes.add(cluster.getNetwork().getNodes(role, node.organization()).getLast());
    }
    writeDescription();
  }

  List<NodeProcess> listSpareNodes(Role role) {
    return cluster.getNodes(role).stream()
        .filter(node -> spareNodes.contains(node.getDescriptor()))
        .toList();
  }

  /** Adds spare {@code nodes} to the description that all nodes read, and starts them. */
  void addNodes(List<NodeProcess> nodes) throws IOException {
    nodes.forEach(node -> spareNodes.remove(node.getDescriptor()));
    writeDescription();
    for (NodeProcess node : nodes) {
      startNode(node);
    }
  }

  LinkProxy getProxy() {
    return proxy;
  }

  /** The first node that reaches the failpoint while this file exists deletes it and halts. */
  Path getFailpointFile(String name) {
    return failpointDirectory.resolve(name);
  }

  /** Starts {@code node} unless it runs. */
  synchronized void startNode(NodeProcess node) throws IOException {
    if (node.findProcess().isEmpty()) {
      skewedNodes.remove(node.getDescriptor().name());
      startProcess(node, List.of());
    }
  }

  /** Sets the offset of a node's wall clock. A node that runs without libfaketime is restarted. */
  synchronized void setClockOffset(NodeProcess node, Duration offset)
      throws IOException, InterruptedException {
    Path file = node.getDirectory().path().resolve("clock-offset");
    AtomicFiles.writeString(file, "%+d\n".formatted(offset.toSeconds()));
    if (!offset.isZero() && skewedNodes.add(node.getDescriptor().name())) {
      node.kill();
      startProcess(
          node,
          List.of(
              "env",
              "LD_PRELOAD=" + findFaketimeLibrary().orElseThrow(),
              "FAKETIME_TIMESTAMP_FILE=" + file,
              "FAKETIME_CACHE_DURATION=1",
              "FAKETIME_DONT_FAKE_MONOTONIC=1",
              "FAKETIME_FORCE_MONOTONIC_FIX=0",
              "NO_FAKE_STAT=1"));
    }
  }

  @Override
  public void close() throws InterruptedException {
    for (NodeProcess node : cluster.getNodes()) {
      node.kill();
    }
    Runtime.getRuntime().removeShutdownHook(shutdownHook);
    proxy.close();
  }

  private void writeDescription() throws IOException {
    List<NodeDescriptor> nodes =
        cluster.getNetwork().nodes().stream().filter(node -> !spareNodes.contains(node)).toList();
    ConfigFiles.write(
        cluster.getDirectory().resolve(Profiles.NETWORK_FILE),
        ConfigFiles.convertToTree(cluster.getNetwork())
            .asObject()
            .put("version", describedCluster.getNetwork().version() + 1)
            .set("nodes", ConfigFiles.convertToTree(nodes)));
    describedCluster = LocalCluster.open(cluster.getDirectory());
  }

  private void startProcess(NodeProcess node, List<String> commandPrefix) throws IOException {
    List<String> options = new ArrayList<>();
    options.add("-Djdk.net.hosts.file=" + getHostsFile(node));
    options.add("-D" + Failpoints.DIRECTORY_PROPERTY + "=" + failpointDirectory);
    if (isSmall) {
      // Restarted JVMs would otherwise spend most of the machine on compiling. The vector code of
      // aggregators and linkers needs the optimizing compiler.
      options.addAll(List.of("-Xmx640m", "-XX:-UseTransparentHugePages"));
      if (!Set.of(Role.AGGREGATOR, Role.LINKER).contains(node.getDescriptor().role())) {
        options.add("-XX:TieredStopAtLevel=1");
      }
    }
    node.start(commandPrefix, options);
  }

  private static Path getHostsFile(NodeProcess node) {
    return node.getDirectory().path().resolve("hosts");
  }
}
