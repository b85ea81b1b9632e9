package org.ruvale.cluster;

import com.google.common.io.Resources;
import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.ruvale.cluster.provision.NodeDirectory;
import org.ruvale.config.NodeDescriptor;
import org.ruvale.config.Role;

/** The operating system process of one node of a local cluster. */
public final class NodeProcess {
  /** Names the environment variable with extra JVM options for all nodes. */
  public static final String JAVA_OPTIONS_VARIABLE = "RUVALE_NODE_JAVA_OPTIONS";

  private static final String MAIN_CLASS = "org.ruvale.cli.NodeMain";
  private static final Path SETSID = Path.of("/usr/bin/setsid");
  private static final Duration GRACE_PERIOD = Duration.ofSeconds(5);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(20);

  private final NodeDescriptor node;
  private final NodeDirectory directory;
  private final Machine machine;

  NodeProcess(NodeDescriptor node, NodeDirectory directory, Machine machine) {
    this.machine = machine;
    this.node = node;
    this.directory = directory;
  }

  public NodeDescriptor getDescriptor() {
    return node;
  }

  public NodeDirectory getDirectory() {
    return directory;
  }

  public Path getLogFile() {
    return directory.path().resolve("node.log");
  }

  /** Returns the running process. A reused process id does not match the node's command line. */
  public Optional<ProcessHandle> findProcess() {
    try {
      return ProcessHandle.of(Long.parseLong(Files.readString(getPidFile())))
          .filter(
              process -> readCommandLine(process).endsWith(directory.getConfigFile().toString()));
    } catch (NoSuchFileException | NumberFormatException e) {
      return Optional.empty();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Starts the node unless it runs, and does not wait for it. */
  public void start() throws IOException {
    start(List.of(), List.of());
  }

  /**
   * Starts the node unless it runs. The process outlives this one.
   *
   * @param commandPrefix a program that executes the JVM, such as {@code ip netns exec NAME}
   */
  public void start(List<String> commandPrefix, List<String> extraJvmOptions) throws IOException {
    if (findProcess().isPresent()) {
      return;
    }
    List<String> options = JvmOptions.prepareOptions(node.role(), machine, directory.path());
    String classPath = System.getProperty("java.class.path");
    options.addAll(List.of("-cp", System.getProperty("ruvale.nodeClassPath", classPath)));
    options.add("-Druvale.log.target=System.out");
    options.addAll(extraJvmOptions);
    List<String> lines =
        new ArrayList<>(
            options.stream()
                .map(option -> '"' + option.replace("\\", "\\\\").replace("\"", "\\\"") + '"')
                .toList());
    lines.add(System.getenv().getOrDefault(JAVA_OPTIONS_VARIABLE, ""));
    Path argumentFile = Files.write(directory.path().resolve("jvm.args"), lines);

    List<String> command = new ArrayList<>();
    if (Files.isExecutable(SETSID)) {
      command.add(SETSID.toString());
    }
    Path filterFile =
        Files.write(
            directory.path().resolve("jvm-log.sed"),
            Resources.toByteArray(Resources.getResource("jvm-log.sed")));
    command.addAll(
        List.of("bash", "-c", "exec \"$@\" 2> >(exec sed -u -f \"$0\")", filterFile.toString()));
    command.addAll(commandPrefix);
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.addAll(List.of("@" + argumentFile, MAIN_CLASS, directory.getConfigFile().toString()));
    ProcessBuilder builder =
        new ProcessBuilder(command)
            .redirectErrorStream(true)
            .redirectOutput(ProcessBuilder.Redirect.appendTo(getLogFile().toFile()));
    // glibc's default of eight arenas for each core multiplies the footprint of dozens of JVMs.
    // Workers keep the default, since BoringSSL allocates each TLS record on dozens of threads.
    if (node.role() != Role.AGGREGATOR) {
      builder.environment().putIfAbsent("MALLOC_ARENA_MAX", "4");
    }
    Process process = builder.start();
    process.getOutputStream().close();
    Files.writeString(getPidFile(), Long.toString(process.pid()));
  }

  /** Sends SIGKILL and waits for the exit. */
  public void kill() throws InterruptedException {
    Optional<ProcessHandle> process = findProcess();
    process.ifPresent(ProcessHandle::destroyForcibly);
    while (process.isPresent() && !hasExited(process.get())) {
      Thread.sleep(POLL_INTERVAL);
    }
  }

  /** Sends SIGSTOP. */
  public void pause() throws IOException, InterruptedException {
    sendSignal("STOP");
  }

  /** Sends SIGCONT. */
  public void resume() throws IOException, InterruptedException {
    sendSignal("CONT");
  }

  /** Sends SIGTERM to all {@code nodes}, and SIGKILL to those that outlast the grace period. */
  static void stopAll(List<NodeProcess> nodes) throws InterruptedException {
    List<ProcessHandle> processes =
        nodes.stream().flatMap(node -> node.findProcess().stream()).toList();
    processes.forEach(ProcessHandle::destroy);
    long deadline = System.nanoTime() + GRACE_PERIOD.toNanos();
    while (!processes.stream().allMatch(NodeProcess::hasExited)) {
      if (System.nanoTime() > deadline) {
        processes.forEach(ProcessHandle::destroyForcibly);
      }
      Thread.sleep(POLL_INTERVAL);
    }
  }

  /** During {@code exec}, a process has an executable but no command line yet. */
  private static String readCommandLine(ProcessHandle process) {
    long deadline = System.nanoTime() + GRACE_PERIOD.toNanos();
    ProcessHandle.Info info = process.info();
    while (info.commandLine().isEmpty()
        && info.command().isPresent()
        && System.nanoTime() < deadline) {
      Uninterruptibles.sleepUninterruptibly(POLL_INTERVAL);
      info = process.info();
    }
    return info.commandLine().orElse("");
  }

  /** A zombie counts as alive, but once it has one thread left it holds no port or file lock. */
  private static boolean hasExited(ProcessHandle process) {
    try (Stream<Path> threads =
        Files.list(Path.of("/proc", Long.toString(process.pid()), "task"))) {
      return threads.count() <= 1 && process.info().command().isEmpty();
    } catch (IOException | UncheckedIOException e) {
      return !process.isAlive();
    }
  }

  private void sendSignal(String signal) throws IOException, InterruptedException {
    Optional<ProcessHandle> process = findProcess();
    if (process.isPresent()) {
      new ProcessBuilder("sh", "-c", "kill -" + signal + " " + process.get().pid())
          .start()
          .waitFor();
    }
  }

  private Path getPidFile() {
    return directory.path().resolve("node.pid");
  }
}
