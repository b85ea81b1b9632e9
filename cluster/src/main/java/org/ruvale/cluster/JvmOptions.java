package org.ruvale.cluster;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.ruvale.protocol.config.Role;

/** The JVM options of a node that shares its machine with the rest of a local cluster. */
final class JvmOptions {
  private static final List<String> COMMON =
      List.of(
          "--add-modules=jdk.incubator.vector",
          "--enable-native-access=ALL-UNNAMED",
          "--sun-misc-unsafe-memory-access=allow",
          // Inlined by JDK 25.0.3, a bulk copy can use an array's address from before a garbage
          // collection, which gives wrong answers; see journal/standby-shares.md.
          "-XX:CompileCommand=quiet",
          "-XX:CompileCommand=dontinline,jdk.internal.misc.Unsafe::copyMemory",
          "-XX:+ExitOnOutOfMemoryError",
          "-XX:+UseG1GC",
          "-XX:G1PeriodicGCInterval=60000",
          "-XX:+UseTransparentHugePages",
          "-XX:+PerfDisableSharedMem",
          "-XX:CICompilerCount=3",
          // The compilers leave about 100 MB of free memory in the C heap.
          "-XX:TrimNativeHeapInterval=20000",
          "-Dio.grpc.netty.shaded.io.netty.eventLoopThreads=2",
          "-Dorg.apache.ratis.thirdparty.io.netty.eventLoopThreads=2");

  /** Beyond this many sites, their replicas would not fit 128 GB with the usual options. */
  private static final int MAX_LARGE_SITE_COUNT = 32;

  /** These override a site's usual options, for half of the memory and a slower ingest. */
  private static final List<String> SMALL_SITE =
      List.of(
          "-Xms64m",
          "-XX:NewSize=24m",
          "-XX:MaxNewSize=32m",
          "-XX:G1HeapRegionSize=2m",
          "-XX:MinHeapFreeRatio=10",
          "-XX:MaxHeapFreeRatio=30",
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

  private JvmOptions() {}

  /** Returns the options, and writes the files that they name to {@code nodeDirectory}. */
  static List<String> prepareOptions(Role role, int siteCount, Path nodeDirectory)
      throws IOException {
    List<String> options = new ArrayList<>(COMMON);
    options.addAll(
        switch (role) {
          // With the default heap sizing, an upload grows each replica to gigabytes.
          case SITE ->
              List.of(
                  "-Xms192m",
                  "-XX:MaxRAMPercentage=10",
                  "-XX:NewSize=128m",
                  "-XX:MaxNewSize=256m",
                  "-XX:SurvivorRatio=3",
                  "-XX:G1HeapRegionSize=4m",
                  // Else it is compiled into each of its five callers, for 0.5 s each.
                  "-XX:CompileCommand=dontinline,org.ruvale.site.share.ColumnShareSource::shareChunk",
                  "-XX:+UnlockExperimentalVMOptions",
                  "-XX:G1ExpandByPercentOfAvailable=0",
                  limitGcThreads(2));
          // Heaps that follow the live data, and TLS on more threads; see journal/initial-load.md.
          case SHUFFLER, LINKER ->
              List.of(
                  "-Xms640m",
                  "-XX:MaxRAMPercentage=25",
                  "-XX:NewSize=512m",
                  "-XX:MaxNewSize=1g",
                  "-XX:MinHeapFreeRatio=10",
                  "-XX:MaxHeapFreeRatio=20",
                  "-Dio.grpc.netty.shaded.io.netty.eventLoopThreads=6",
                  "-XX:+UnlockExperimentalVMOptions",
                  "-XX:G1ExpandByPercentOfAvailable=0",
                  limitGcThreads(4));
          // The heap grows with the caches only, not with the allocation rate.
          case AGGREGATOR ->
              List.of(
                  "-Xms256m",
                  "-Xmx5600m",
                  "-XX:NewSize=192m",
                  "-XX:MaxNewSize=640m",
                  // By default, the peak of a segment merge stays resident; see journal/layouts.md.
                  "-XX:MaxHeapFreeRatio=45",
                  "-XX:G1HeapRegionSize=8m",
                  "-XX:MaxGCPauseMillis=50",
                  "-XX:CICompilerCount=6",
                  // Load reports must not wait behind the sites' shares.
                  "-Dio.grpc.netty.shaded.io.netty.eventLoopThreads=8",
                  "-XX:+UnlockExperimentalVMOptions",
                  "-XX:G1ExpandByPercentOfAvailable=0",
                  limitGcThreads(8));
          // These roles have no hot loop; see journal/query-path.md.
          case CONTROL, GATEWAY, ADMIN ->
              List.of("-Xms64m", "-Xmx1g", "-XX:TieredStopAtLevel=1", limitGcThreads(2));
        });
    if (role == Role.SITE && siteCount > MAX_LARGE_SITE_COUNT) {
      options.addAll(SMALL_SITE);
      Path file = Files.writeString(nodeDirectory.resolve("jvm.directives"), SMALL_SITE_DIRECTIVES);
      options.addAll(
          List.of("-XX:+UnlockDiagnosticVMOptions", "-XX:CompilerDirectivesFile=" + file));
    }
    return options;
  }

  private static String limitGcThreads(int threadCount) {
    return "-XX:ParallelGCThreads="
        + Math.min(threadCount, Runtime.getRuntime().availableProcessors());
  }
}
