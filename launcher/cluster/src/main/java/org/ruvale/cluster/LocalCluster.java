package org.ruvale.cluster;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.ruvale.client.Profile;
import org.ruvale.cluster.provision.NetworkEditor;
import org.ruvale.cluster.provision.NodeDirectory;
import org.ruvale.cluster.provision.Profiles;
import org.ruvale.config.ConfigException;
import org.ruvale.config.ConfigFiles;
import org.ruvale.config.NetworkConfig;
import org.ruvale.config.NetworkValidator;
import org.ruvale.config.NodeDescriptor;
import org.ruvale.config.Role;

/**
 * A whole network in one directory, for demonstrations, tests and benchmarks. The directory holds
 * every organization's secrets, and is also a {@link Profile} with all of its users' credentials.
 */
public final class LocalCluster {
  public static final Duration START_TIMEOUT = Duration.ofMinutes(10);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);
  private static final int MAX_LAUNCHING_NODE_COUNT =
      Math.max(5, Runtime.getRuntime().availableProcessors());

  private final Path directory;
  private final NetworkConfig network;

  private LocalCluster(Path directory) {
    this.directory = directory;
    network = NetworkConfig.read(directory.resolve(Profiles.NETWORK_FILE));
  }

  /** Provisions a cluster in a new or empty directory. A failure leaves the directory empty. */
  public static LocalCluster initialize(Path directory, ClusterOptions options) throws IOException {
    try (Stream<Path> entries = Files.list(Files.createDirectories(directory))) {
      if (entries.findAny().isPresent()) {
        throw new ConfigException("the cluster directory " + directory + " is not empty");
      }
    }
    try {
      new ClusterInitializer(directory.toRealPath(), options).initialize();
    } catch (IOException | RuntimeException e) {
      MoreFiles.deleteDirectoryContents(directory, RecursiveDeleteOption.ALLOW_INSECURE);
      throw e;
    }
    return open(directory);
  }

  public static LocalCluster open(Path directory) throws IOException {
    if (!Files.isDirectory(directory.resolve("nodes"))) {
      throw new ConfigException(
          directory + " is not a local cluster; create one with 'ruvale cluster init'");
    }
    return new LocalCluster(directory.toRealPath());
  }

  /** Finds the cluster that is {@code directory}, or whose {@code authority/} that is. */
  public static Optional<LocalCluster> findByAuthority(Path directory) throws IOException {
    for (Path candidate : List.of(directory, directory.resolve(".."))) {
      if (Files.isDirectory(candidate.resolve("nodes"))
          && Files.exists(candidate.resolve(Profiles.NETWORK_FILE))
          && Files.isDirectory(candidate.resolve("authority"))
          && Files.notExists(candidate.resolve("authority").resolve(Profiles.NETWORK_FILE))
          && (candidate.equals(directory)
              || Files.isSameFile(directory, candidate.resolve("authority")))) {
        return Optional.of(open(candidate));
      }
    }
    return Optional.empty();
  }

  /** Writes the next version of the description, which the running nodes load. */
  public NetworkConfig editNetwork(Consumer<NetworkEditor> change) throws IOException {
    var editor = new NetworkEditor(network);
    change.accept(editor);
    NetworkConfig next = editor.build();
    NetworkValidator.validate(next);
    ConfigFiles.write(directory.resolve(Profiles.NETWORK_FILE), next);
    return next;
  }

  public Path getDirectory() {
    return directory;
  }

  public NetworkConfig getNetwork() {
    return network;
  }

  public Profile getProfile() throws IOException {
    return Profile.read(directory);
  }

  public Path getOrganizationKeyFile(String organization) {
    return getOrganizationKeyFile(directory, organization);
  }

  static Path getOrganizationKeyFile(Path directory, String organization) {
    return directory.resolve("organizations").resolve(organization + ".key");
  }

  static NodeDirectory getNodeDirectory(Path directory, String name) {
    return new NodeDirectory(directory.resolve("nodes").resolve(name));
  }

  public NodeProcess getNode(String name) {
    return createProcess(network.getNode(name));
  }

  public List<NodeProcess> getNodes() {
    return network.nodes().stream().map(this::createProcess).toList();
  }

  public List<NodeProcess> getNodes(Role role) {
    return network.getNodes(role).stream().map(this::createProcess).toList();
  }

  /** Starts all nodes and waits until they are ready. */
  public void start() throws IOException, InterruptedException {
    start(getNodes(), START_TIMEOUT, _ -> {});
  }

  /** Starts {@code nodes} and waits until they are ready, reporting how many are. */
  public void start(List<NodeProcess> nodes, Duration timeout, IntConsumer reportReadyCount)
      throws IOException, InterruptedException {
    // Dozens of JVMs that start at once on a few cores starve control, and then retry forever.
    long deadline = System.nanoTime() + timeout.toNanos();
    List<NodeProcess> launching = new ArrayList<>();
    for (NodeProcess node : nodes) {
      while (launching.size() >= MAX_LAUNCHING_NODE_COUNT && System.nanoTime() < deadline) {
        Thread.sleep(POLL_INTERVAL);
        for (NodeProcess other : List.copyOf(launching)) {
          if (!NodeState.fetch(other).isUnresponsive()) {
            launching.remove(other);
          }
        }
      }
      if (node.findProcess().isEmpty()) {
        node.start();
        launching.add(node);
      }
    }
    waitUntilReady(nodes, timeout, reportReadyCount);
  }

  /** Throws {@link IOException} when a node exits or {@code timeout} passes first. */
  public void waitUntilReady(
      List<NodeProcess> nodes, Duration timeout, IntConsumer reportReadyCount)
      throws IOException, InterruptedException {
    long deadline = System.nanoTime() + timeout.toNanos();
    List<NodeProcess> pending = new ArrayList<>(nodes);
    while (!pending.isEmpty()) {
      Thread.sleep(POLL_INTERVAL);
      for (NodeProcess node : List.copyOf(pending)) {
        NodeState state = NodeState.fetch(node);
        if (state.isReady()) {
          pending.remove(node);
          reportReadyCount.accept(nodes.size() - pending.size());
        } else if (state.pid() == null) {
          List<String> log = Files.readAllLines(node.getLogFile());
          throw new IOException(
              "node %s exited; the end of %s:%n%s"
                  .formatted(
                      state.name(),
                      node.getLogFile(),
                      String.join("\n", log.subList(Math.max(0, log.size() - 5), log.size()))));
        }
      }
      if (!pending.isEmpty() && System.nanoTime() > deadline) {
        throw new IOException(
            "not ready after %d s: %s; see the logs in %s"
                .formatted(
                    timeout.toSeconds(),
                    pending.stream()
                        .map(node -> node.getDescriptor().name())
                        .collect(Collectors.joining(", ")),
                    directory.resolve("nodes")));
      }
    }
  }

  public void stop() throws InterruptedException {
    stop(getNodes());
  }

  public void stop(List<NodeProcess> nodes) throws InterruptedException {
    NodeProcess.stopAll(nodes);
  }

  private NodeProcess createProcess(NodeDescriptor node) {
    return new NodeProcess(
        node,
        getNodeDirectory(directory, node.name()),
        Machine.describeLocalMachine(node, network));
  }
}
