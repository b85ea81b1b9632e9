package org.ruvale.verification.bench;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.ruvale.cluster.NodeProcess;

/** Samples the memory and disk use of the nodes on this machine, and keeps the peaks. */
final class FootprintMonitor implements AutoCloseable {
  private static final double GIGABYTE = 1e9;

  private final List<NodeProcess> nodes;
  private final ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor();
  private final Map<String, Double> peakMemoryByRole = new TreeMap<>();
  private double peakMemory;
  private double peakAnonymousMemory;
  private double peakDisk;

  /**
   * Peaks in GB.
   *
   * @param peakMemoryGb the resident memory of all nodes, including mapped files
   * @param peakAnonymousMemoryGb the part that the kernel cannot evict to files
   */
  record Footprint(
      double peakMemoryGb,
      double peakAnonymousMemoryGb,
      Map<String, Double> peakMemoryGbByRole,
      double peakDiskGb,
      double finalDiskGb) {}

  /** One node's use at one time. */
  record Sample(long residentBytes, long anonymousBytes, long diskBytes) {}

  @SuppressWarnings("FutureReturnValueIgnored") // finishSampling() repeats any failure.
  FootprintMonitor(List<NodeProcess> nodes) {
    this.nodes = nodes;
    timer.scheduleWithFixedDelay(this::takeSample, 0, 2, TimeUnit.SECONDS);
  }

  static Sample sampleNode(NodeProcess node) {
    List<String> status = node.findProcess().map(FootprintMonitor::readStatus).orElse(List.of());
    return new Sample(
        readBytes(status, "VmRSS:"),
        readBytes(status, "RssAnon:"),
        sumFileSizes(node.getDirectory().getDataDirectory().toFile()));
  }

  synchronized Footprint finishSampling() {
    double disk = takeSample();
    peakMemoryByRole.replaceAll((_, gigabytes) -> BenchReport.roundFigure(gigabytes));
    return new Footprint(
        BenchReport.roundFigure(peakMemory),
        BenchReport.roundFigure(peakAnonymousMemory),
        new TreeMap<>(peakMemoryByRole),
        BenchReport.roundFigure(peakDisk),
        BenchReport.roundFigure(disk));
  }

  @Override
  public void close() {
    timer.shutdownNow();
  }

  /** Updates the peaks and returns the current disk use. */
  private synchronized double takeSample() {
    Map<String, Double> memoryByRole = new HashMap<>();
    double anonymousMemory = 0;
    double disk = 0;
    for (NodeProcess node : nodes) {
      Sample sample = sampleNode(node);
      memoryByRole.merge(
          node.getDescriptor().role().getLabel(), sample.residentBytes() / GIGABYTE, Double::sum);
      anonymousMemory += sample.anonymousBytes() / GIGABYTE;
      disk += sample.diskBytes() / GIGABYTE;
    }
    memoryByRole.forEach((role, memory) -> peakMemoryByRole.merge(role, memory, Math::max));
    peakMemory =
        Math.max(peakMemory, memoryByRole.values().stream().mapToDouble(memory -> memory).sum());
    peakAnonymousMemory = Math.max(peakAnonymousMemory, anonymousMemory);
    peakDisk = Math.max(peakDisk, disk);
    return disk;
  }

  private static List<String> readStatus(ProcessHandle process) {
    try {
      return Files.readAllLines(Path.of("/proc", Long.toString(process.pid()), "status"));
    } catch (IOException e) {
      // The process has just exited.
      return List.of();
    }
  }

  private static long readBytes(List<String> status, String key) {
    return status.stream()
        .filter(line -> line.startsWith(key))
        .mapToLong(line -> Long.parseLong(line.replaceAll("\\D", "")) * 1024)
        .sum();
  }

  /** Uses {@link File}, which gives 0 for a file that a node deletes during the walk. */
  private static long sumFileSizes(File file) {
    return file.isFile()
        ? file.length()
        : Stream.of(Objects.requireNonNullElse(file.listFiles(), new File[0]))
            .mapToLong(FootprintMonitor::sumFileSizes)
            .sum();
  }
}
