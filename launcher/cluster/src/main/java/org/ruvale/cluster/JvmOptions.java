package org.ruvale.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.io.Resources;
import com.sun.management.HotSpotDiagnosticMXBean;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import org.ruvale.config.ConfigException;
import org.ruvale.config.ConfigFiles;
import org.ruvale.config.NetworkConfig;
import org.ruvale.config.NodeConfig;
import org.ruvale.config.NodeDescriptor;
import org.ruvale.config.Role;

/** The JVM options of every node, in production as in local clusters, tests and benchmarks. */
public final class JvmOptions {
  private static final List<String> ALL_ROLES =
      List.of(
          "--add-modules=jdk.incubator.vector",
          "-XX:CompileCommand=quiet",
          "-XX:+ExitOnOutOfMemoryError",
          "-XX:+DisplayVMOutputToStderr",
          "-Xlog:disable",
          "-Xlog:all=warning:stderr",
          "-XX:+UseG1GC",
          "-XX:G1PeriodicGCInterval=60000",
          "-XX:+UseTransparentHugePages",
          "-XX:+PerfDisableSharedMem",
          "-XX:CICompilerCount=3",
          // The compilers leave about 100 MB of free memory in the C heap.
          "-XX:TrimNativeHeapInterval=20000",
          "-Dio.grpc.netty.shaded.io.netty.eventLoopThreads=2",
          "-Dorg.apache.ratis.thirdparty.io.netty.eventLoopThreads=2");

  /**
   * These halve the optimizing compiler's time, and the compiled code is as fast; see
   * journal/decisions/jvm-options.md.
   */
  private static final List<String> INLINING_LIMITS =
      List.of("-XX:FreqInlineSize=100", "-XX:InlineSmallCode=1000");

  /** More site replicas than this on one machine would not fit 128 GB with the usual options. */
  private static final int MAX_LARGE_REPLICA_COUNT = 64;

  /** These override a site's usual options, for half of the memory and a slower ingest. */
  private static final List<String> SMALL_SITE =
      List.of(
          "-Xms64m",
          "-XX:NewSize=24m",
          "-XX:MaxNewSize=32m",
          "-XX:G1HeapRegionSize=2m",
          "-XX:-UseTransparentHugePages",
          "-XX:ActiveProcessorCount=2",
          "-XX:CICompilerCount=2",
          "-Dio.grpc.netty.shaded.io.netty.eventLoopThreads=1");

  /**
   * Each site gets the same calls whatever its size, so hundreds of JVMs would optimize the same
   * RPC code at the same moment. Only the scans and the cryptography get the optimizing compiler.
   */
  private static final String SMALL_SITE_DIRECTIVES =
      """
      [{match: ["org/ruvale/mpc/circuit/PlaneKernels.*", "org/ruvale/site/columns/CodeColumn.*",
                "com/sun/crypto/provider/CounterMode.*", "sun/security/provider/*.implCompress*"],
        c2: {Exclude: false}},
       {match: "*.*", c2: {Exclude: true}}]
      """;

  private static final int MAX_OPTIMIZED_REPLICA_COUNT = 16;

  /**
   * More replicas than {@link #MAX_OPTIMIZED_REPLICA_COUNT} do not optimize their RPC code, which
   * would take a third of their processor time for minutes; see journal/decisions/worker-memory.md.
   */
  private static final String SITE_DIRECTIVES =
      """
      [{match: ["io/grpc/*.*", "io/micrometer/*.*", "com/google/protobuf/*.*",
                "com/google/common/cache/*.*", "com/google/common/util/*.*", "tools/jackson/*.*",
                "java/util/concurrent/*.*", "java/util/stream/*.*", "java/lang/VirtualThread.*",
                "org/ruvale/query/*.*", "org/ruvale/circuit/expression/*.*",
                "org/ruvale/site/SiteService.*", "org/ruvale/site/audit/*.*",
                "org/ruvale/site/share/ColumnShareSource$*.*", "org/ruvale/node/*.*",
                "org/ruvale/site/share/ColumnShareSource.lambda*", "org/ruvale/mpc/circuit/Bit*.*",
                "org/ruvale/mpc/circuit/Program*.*", "org/ruvale/mpc/circuit/PlaintextCircuit.*",
                "java/lang/invoke/MethodType.*", "java/lang/ClassLoader.*",
                "jdk/internal/loader/*.*", "jdk/internal/classfile/*.*"],
        c2: {Exclude: true}}]
      """;

  private JvmOptions() {}

  /** Returns the options of packaging/jvm.options, which every JVM needs. */
  public static List<String> readCommonOptions() throws IOException {
    return Resources.readLines(Resources.getResource("jvm.options"), UTF_8).stream()
        .filter(line -> !line.startsWith("#"))
        .toList();
  }

  /** Throws {@link ConfigException} if this JVM may miscompile accesses to arrays. */
  public static void checkRunningJvm() {
    if (ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class)
        .getVMOption("LoopUnswitching")
        .getValue()
        .equals("true")) {
      throw new ConfigException(
          "the JVM lacks -XX:-LoopUnswitching, without which it can corrupt data; start the node"
              + " with 'ruvale node', and do not override that option");
    }
  }

  /** Returns the options of the node that {@code configFile} describes, on this machine. */
  public static List<String> prepareOptions(Path configFile) throws IOException {
    NodeConfig config = ConfigFiles.read(configFile, NodeConfig.class);
    Path absoluteFile = configFile.toAbsolutePath();
    NetworkConfig network = NetworkConfig.read(absoluteFile.resolveSibling(config.network()));
    NodeDescriptor node = network.getNode(config.name());
    return prepareOptions(
        node.role(), Machine.describeLocalMachine(node, network), absoluteFile.resolveSibling(""));
  }

  /** Returns the options, and writes the files that they name to {@code nodeDirectory}. */
  static List<String> prepareOptions(Role role, Machine machine, Path nodeDirectory)
      throws IOException {
    double heapPercent = machine.computeHeapPercent(role);
    long heapMebibytes = (long) ((machine.memoryBytes() >> 20) * heapPercent / 100);
    List<String> options = new ArrayList<>(readCommonOptions());
    options.addAll(ALL_ROLES);
    options.add(String.format(Locale.ROOT, "-XX:MaxRAMPercentage=%.3f", heapPercent));
    options.addAll(
        switch (role) {
          // With the default heap sizing, an upload grows each replica to gigabytes.
          case SITE ->
              List.of(
                  "-Xms96m",
                  "-XX:NewSize=48m",
                  "-XX:MaxNewSize=256m",
                  // After an upload, the heap returns to its live data; see
                  // journal/decisions/fixed-costs.md.
                  "-XX:MinHeapFreeRatio=10",
                  "-XX:MaxHeapFreeRatio=30",
                  "-XX:SurvivorRatio=3",
                  "-XX:G1HeapRegionSize=4m",
                  // Else it is compiled into each of its five callers, for 0.5 s each.
                  "-XX:CompileCommand=dontinline,org.ruvale.site.share.ColumnShareSource::shareChunk",
                  "-XX:+UnlockExperimentalVMOptions",
                  "-XX:G1ExpandByPercentOfAvailable=0",
                  formatGcThreads(machine, 2));
          // Heaps that follow the live data, and TLS on more threads; see
          // journal/decisions/initial-load.md.
          case SHUFFLER, LINKER ->
              List.of(
                  "-Xms640m",
                  "-XX:NewSize=512m",
                  "-XX:MaxNewSize=1g",
                  "-XX:MinHeapFreeRatio=10",
                  "-XX:MaxHeapFreeRatio=20",
                  "-Dio.grpc.netty.shaded.io.netty.eventLoopThreads=6",
                  "-XX:+UnlockExperimentalVMOptions",
                  "-XX:G1ExpandByPercentOfAvailable=0",
                  formatGcThreads(machine, 4));
          // The heap grows with the caches only, not with the allocation rate.
          case AGGREGATOR ->
              List.of(
                  "-Xms256m",
                  "-XX:NewSize=192m",
                  "-XX:MaxNewSize=" + Math.max(192, heapMebibytes / 9) + "m",
                  // By default, the peak of a segment merge stays resident; see
                  // journal/decisions/layouts.md.
                  "-XX:MaxHeapFreeRatio=45",
                  "-XX:G1HeapRegionSize=8m",
                  "-XX:MaxGCPauseMillis=50",
                  // A query's shares reach the old generation, which must be reclaimed as fast.
                  "-XX:G1MixedGCCountTarget=2",
                  // The soft caches are for a full heap; by default an idle hour would empty them.
                  "-XX:SoftRefLRUPolicyMSPerMB=1000000",
                  "-XX:CICompilerCount=6",
                  // Else each caller compiles these again, and is slow until it has.
                  "-XX:CompileCommand=dontinline,org.ruvale.mpc.party.Prg::*",
                  "-XX:CompileCommand=dontinline,org.ruvale.mpc.circuit.PlanePool::*",
                  "-XX:CompileCommand=dontinline,org.ruvale.transport.TlsPeerStream::*",
                  "-XX:CompileCommand=dontinline,org.ruvale.engine.layout.StagingIndex::*",
                  "-XX:CompileCommand=dontinline,org.ruvale.engine.layout.BitTransposer::*",
                  // Load reports must not wait behind the sites' shares.
                  "-Dio.grpc.netty.shaded.io.netty.eventLoopThreads=8",
                  "-XX:+UnlockExperimentalVMOptions",
                  "-XX:G1ExpandByPercentOfAvailable=0",
                  formatGcThreads(machine, 8));
          // These roles have no hot loop; see journal/decisions/query-path.md.
          case CONTROL, GATEWAY, ADMIN ->
              List.of("-Xms64m", "-XX:TieredStopAtLevel=1", formatGcThreads(machine, 2));
        });
    if (role == Role.SITE || role == Role.AGGREGATOR) {
      options.addAll(INLINING_LIMITS);
    }
    if (role == Role.SITE && machine.roles().count(Role.SITE) > MAX_OPTIMIZED_REPLICA_COUNT) {
      boolean isSmall = machine.roles().count(Role.SITE) > MAX_LARGE_REPLICA_COUNT;
      options.addAll(isSmall ? SMALL_SITE : List.of());
      Path file =
          Files.writeString(
              nodeDirectory.resolve("jvm.directives"),
              isSmall ? SMALL_SITE_DIRECTIVES : SITE_DIRECTIVES);
      options.addAll(
          List.of("-XX:+UnlockDiagnosticVMOptions", "-XX:CompilerDirectivesFile=" + file));
    }
    return options;
  }

  private static String formatGcThreads(Machine machine, int minCount) {
    return "-XX:ParallelGCThreads=" + machine.countThreads(minCount);
  }
}
