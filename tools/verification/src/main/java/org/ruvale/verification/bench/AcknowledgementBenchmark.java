package org.ruvale.verification.bench;

import static com.google.common.base.Preconditions.checkArgument;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.ruvale.client.SiteClient;
import org.ruvale.cluster.AdminClient;
import org.ruvale.cluster.LocalCluster;
import org.ruvale.config.NodeDescriptor;
import org.ruvale.config.Role;
import org.ruvale.node.TaskGroup;

/**
 * Times acknowledgements under a real network's schedule, from the start of an upload, while all
 * replicas of the last site are down.
 */
record AcknowledgementBenchmark(LocalCluster cluster, Workspace workspace) {
  private static final int SMALL_ROW_COUNT = 1000;
  private static final int LARGE_BATCH_COUNT = 3;

  /**
   * Times in seconds.
   *
   * @param loadAcknowledged until the last site's first load was acknowledged
   * @param smallBatches the live sites take turns
   * @param largeBatches all at the first site, which is the largest
   */
  record Report(
      double loadAcknowledged,
      double loadPublished,
      String deadSite,
      BenchReport.Waits smallBatches,
      List<Double> largeBatches) {}

  Report runBenchmark(int smallBatchCount, int largeRowCount)
      throws IOException, InterruptedException {
    List<String> sites = cluster.getNetwork().sites();
    checkArgument(
        cluster.getNetwork().getEpochInterval().isPositive()
            && sites.size() > 1
            && workspace.getState().runCount() == 1,
        "--acknowledgements needs an empty cluster with two sites or more and a positive --epoch-interval");
    List<Path> files =
        TaskGroup.mapConcurrently(
            IntStream.range(0, LARGE_BATCH_COUNT + smallBatchCount).boxed().toList(),
            Runtime.getRuntime().availableProcessors(),
            index ->
                index < LARGE_BATCH_COUNT
                    ? workspace.writeBatch(index + 1, largeRowCount, 0)
                    : workspace.writeBatch(index + 1, SMALL_ROW_COUNT, index % (sites.size() - 1)));
    ClusterDriver driver = new ClusterDriver(cluster.getProfile(), List.of());

    long startNanos = System.nanoTime();
    TaskGroup.mapConcurrently(
        sites,
        sites.size(),
        site -> timeBatch(driver, site, workspace.getSiteFile(site), ClusterDriver.LOAD_TIMEOUT));
    double loadAcknowledged = BenchReport.roundFigure(BenchReport.getSecondsSince(startNanos));
    try (AdminClient admin = new AdminClient(cluster.getProfile())) {
      admin.waitUntilPublished(ClusterDriver.LOAD_TIMEOUT);
    }
    double loadPublished = BenchReport.roundFigure(BenchReport.getSecondsSince(startNanos));

    // The times are those of the transfers. A wait for cover depends only on other sites' uploads.
    for (String site : sites) {
      SiteClient.create(cluster.getProfile(), site)
          .updatePolicy(policy -> policy.put("mix_delay_seconds", 0));
    }
    for (NodeDescriptor replica : cluster.getNetwork().getNodes(Role.SITE, sites.getLast())) {
      cluster.getNode(replica.name()).kill();
    }
    List<Double> smallTimes = new ArrayList<>();
    for (int index = LARGE_BATCH_COUNT; index < files.size(); index++) {
      smallTimes.add(
          timeBatch(
              driver,
              sites.get(index % (sites.size() - 1)),
              files.get(index),
              ClusterDriver.BATCH_TIMEOUT));
    }
    List<Double> largeTimes = new ArrayList<>();
    for (Path file : files.subList(0, LARGE_BATCH_COUNT)) {
      largeTimes.add(timeBatch(driver, sites.getFirst(), file, ClusterDriver.BATCH_TIMEOUT));
    }

    return new Report(
        loadAcknowledged,
        loadPublished,
        sites.getLast(),
        BenchReport.Waits.summarizeWaits(smallTimes.stream().mapToDouble(Double::doubleValue)),
        largeTimes);
  }

  private static double timeBatch(ClusterDriver driver, String site, Path file, Duration timeout)
      throws IOException, InterruptedException {
    long startNanos = System.nanoTime();
    driver.waitUntilAcknowledged(site, driver.commitBatch(site, file, timeout), timeout);
    return BenchReport.roundFigure(BenchReport.getSecondsSince(startNanos));
  }
}
