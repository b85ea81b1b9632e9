package org.ruvale.verification.bench;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.ruvale.cluster.LocalCluster;
import org.ruvale.cluster.NodeMonitor;
import org.ruvale.cluster.NodeProcess;
import org.ruvale.config.NodeDescriptor;
import org.ruvale.config.Role;
import org.ruvale.node.TaskGroup;
import org.ruvale.verification.ClassHistogram;

/** The memory and disk of this machine's idle nodes, by role and in total, per live record. */
record IdleFootprint(long liveRecords, Map<String, Usage> bytesPerRecord) {
  /** The JVM returns memory to the kernel shortly after a collection, not during it. */
  private static final Duration UNCOMMIT_DELAY = Duration.ofSeconds(3);

  /**
   * Bytes per live record.
   *
   * @param residentAfterGc after a full garbage collection, which stands for the hundreds of
   *     periodic ones of an idle day
   */
  record Usage(double resident, double residentAfterGc, double liveHeap, double disk) {
    private Usage addUsage(Usage other) {
      return new Usage(
          resident + other.resident,
          residentAfterGc + other.residentAfterGc,
          liveHeap + other.liveHeap,
          disk + other.disk);
    }

    private Usage divideBy(long recordCount) {
      return new Usage(
          BenchReport.roundFigure(resident / recordCount),
          BenchReport.roundFigure(residentAfterGc / recordCount),
          BenchReport.roundFigure(liveHeap / recordCount),
          BenchReport.roundFigure(disk / recordCount));
    }
  }

  static IdleFootprint measureFootprint(LocalCluster cluster)
      throws IOException, InterruptedException {
    long recordCount = fetchLiveRecordCount(cluster);
    List<NodeProcess> nodes =
        cluster.getNodes().stream().filter(node -> node.findProcess().isPresent()).toList();
    List<Usage> nodeUsages = TaskGroup.mapConcurrently(nodes, 8, IdleFootprint::measureNode);
    Map<String, Usage> usages = new TreeMap<>();
    for (int index = 0; index < nodes.size(); index++) {
      for (String key : List.of(nodes.get(index).getDescriptor().role().getLabel(), "total")) {
        usages.merge(key, nodeUsages.get(index), Usage::addUsage);
      }
    }
    usages.replaceAll((_, usage) -> usage.divideBy(recordCount));
    return new IdleFootprint(recordCount, usages);
  }

  private static Usage measureNode(NodeProcess node) throws IOException, InterruptedException {
    FootprintMonitor.Sample sample = FootprintMonitor.sampleNode(node);
    ClassHistogram heap = ClassHistogram.captureHistogram(node.findProcess().orElseThrow());
    Thread.sleep(UNCOMMIT_DELAY);
    return new Usage(
        (double) sample.residentBytes(),
        (double) FootprintMonitor.sampleNode(node).residentBytes(),
        (double) heap.totalBytes(),
        (double) sample.diskBytes());
  }

  private static long fetchLiveRecordCount(LocalCluster cluster)
      throws IOException, InterruptedException {
    for (NodeDescriptor shuffler : cluster.getNetwork().getNodes(Role.SHUFFLER)) {
      long recordCount =
          NodeMonitor.fetchHealth(shuffler)
              .map(health -> health.at("/details/records").asLong(0))
              .orElse(0L);
      if (recordCount > 0) {
        return recordCount;
      }
    }
    throw new IOException("no shuffler reports a record count in its status details");
  }
}
