package org.ruvale.verification.bench;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.ruvale.cluster.LocalCluster;
import org.ruvale.config.NodeDescriptor;
import org.ruvale.node.TaskGroup;
import org.ruvale.verification.Reports;
import org.ruvale.verification.bench.ResourceUsage.Counters;
import tools.jackson.databind.JsonNode;

/** Ingests large batches one at a time, to show whether their cost grows with their number. */
record DailyBatches(LocalCluster cluster, Workspace workspace, ClusterDriver driver) {
  /**
   * The cost of one day, whose rows are spread over all sites.
   *
   * @param seconds from the start of the uploads to the last acknowledgement
   */
  record Day(
      int day,
      double seconds,
      Map<String, Double> coreSecondsByRole,
      FootprintMonitor.Footprint footprint) {}

  /** Prints the cost of each day as it ends, and what the first and the last day leave behind. */
  void ingestDays(DailyOptions options) throws IOException, InterruptedException {
    workspace.generateDays(options.dayCount, options.rowCount);
    for (int day = 1; day <= options.dayCount; day++) {
      System.err.println("Daily batch: " + Reports.formatReport(ingestDay(day), true));
      if (day == 1 || day == options.dayCount) {
        Thread.sleep(Duration.ofSeconds(options.idleSeconds));
        System.err.printf(
            "Idle after day %d: %s%n",
            day, Reports.formatReport(IdleFootprint.measureFootprint(cluster), true));
      }
    }
  }

  private Day ingestDay(int day) throws IOException, InterruptedException {
    List<Workspace.Batch> batches = workspace.takeDay();
    List<NodeDescriptor> nodes = cluster.getNetwork().nodes();
    try (FootprintMonitor footprint = new FootprintMonitor(cluster.getNodes())) {
      ResourceUsage before = ResourceUsage.fetchUsage(nodes);
      long start = System.nanoTime();
      TaskGroup.mapConcurrently(
          batches,
          batches.size(),
          batch -> {
            JsonNode status =
                driver.commitBatch(
                    batch.site(), workspace.getBatchFile(batch), ClusterDriver.BATCH_TIMEOUT);
            driver.waitUntilAcknowledged(batch.site(), status, ClusterDriver.BATCH_TIMEOUT);
            return status;
          });
      double seconds = BenchReport.getSecondsSince(start);
      ResourceUsage usage = ResourceUsage.fetchUsage(nodes).subtractUsage(before);
      return new Day(
          day,
          BenchReport.roundFigure(seconds),
          usage.sumCounterBy(node -> node.role().getLabel(), Counters::cpuSeconds, 1),
          footprint.finishSampling());
    }
  }
}
