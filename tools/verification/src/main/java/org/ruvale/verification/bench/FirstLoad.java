package org.ruvale.verification.bench;

import static org.ruvale.verification.bench.ClusterDriver.LOAD_TIMEOUT;

import java.io.IOException;
import java.io.PrintStream;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.ruvale.cluster.LocalCluster;
import org.ruvale.config.NetworkConfig;
import org.ruvale.node.TaskGroup;
import org.ruvale.verification.Reports;
import org.ruvale.verification.bench.ResourceUsage.Counters;
import org.ruvale.verification.evaluation.LinkReader;
import org.ruvale.verification.timing.LoadTables;
import org.ruvale.verification.timing.Recording;
import org.ruvale.verification.timing.SpanCollector;
import tools.jackson.databind.JsonNode;

/** Measures the load of the population, from the first upload until an epoch has all sites. */
record FirstLoad(LocalCluster cluster, TableOutput tableOutput, PrintStream progress) {
  private static final Duration SPAN_POLL_INTERVAL = Duration.ofSeconds(2);
  private static final Duration EPOCH_POLL_INTERVAL = Duration.ofMillis(500);

  /** Returns once an epoch has the rows of every site. */
  private interface Uploads {
    List<LoadTables.Upload> waitUntilPublished(SpanCollector spans)
        throws IOException, InterruptedException;
  }

  /** Uploads the files of {@code workspace} to all sites at once. */
  BenchReport.Load uploadFiles(Workspace workspace, ClusterDriver driver)
      throws IOException, InterruptedException {
    List<String> sites = cluster.getNetwork().sites();
    System.err.println("Loading " + sites.size() + " sites");
    return measureUploads(
        false,
        spans ->
            TaskGroup.mapConcurrently(
                sites,
                sites.size(),
                site -> {
                  JsonNode batch =
                      driver.commitBatch(site, workspace.getSiteFile(site), LOAD_TIMEOUT);
                  driver.waitUntilPublished(site, batch, LOAD_TIMEOUT);
                  return new LoadTables.Upload(
                      site, batch.path("row_count").asLong(), spans.convertTime(System.nanoTime()));
                }));
  }

  /** Waits for the sites' own uploads. Returns null if an epoch already has all of them. */
  BenchReport.@Nullable Load observeUploads() throws IOException, InterruptedException {
    List<String> sites = cluster.getNetwork().sites();
    try (LinkReader links = new LinkReader(cluster)) {
      if (links.readRowCounts().size() == sites.size()) {
        return null;
      }
      return measureUploads(
          true,
          spans -> {
            System.err.println("Waiting for the uploads of " + sites.size() + " sites");
            Instant deadline = Instant.now().plus(LOAD_TIMEOUT);
            Set<String> pendingSites = new HashSet<>(sites);
            List<LoadTables.Upload> uploads = new ArrayList<>();
            while (!pendingSites.isEmpty()) {
              if (Instant.now().isAfter(deadline)) {
                throw new IOException(
                    "no epoch has a batch of %s after %s".formatted(pendingSites, LOAD_TIMEOUT));
              }
              Thread.sleep(EPOCH_POLL_INTERVAL);
              links
                  .readRowCounts()
                  .forEach((site, rowCount) -> {
                    if (pendingSites.remove(site)) {
                      uploads.add(
                          new LoadTables.Upload(
                              site, rowCount, spans.convertTime(System.nanoTime())));
                    }
                  });
            }
            return uploads;
          });
    }
  }

  /** If {@code isObserved}, the load begins with the first upload's span, and else now. */
  private BenchReport.Load measureUploads(boolean isObserved, Uploads source)
      throws IOException, InterruptedException {
    NetworkConfig network = cluster.getNetwork();
    try (FootprintMonitor footprint = new FootprintMonitor(cluster.getNodes());
        SpanCollector spans = new SpanCollector(network.nodes(), SPAN_POLL_INTERVAL)) {
      ResourceUsage before = ResourceUsage.fetchUsage(network.nodes());
      double now = spans.convertTime(System.nanoTime());
      List<LoadTables.Upload> uploads = source.waitUntilPublished(spans);
      double end = spans.convertTime(System.nanoTime());
      ResourceUsage usage = ResourceUsage.fetchUsage(network.nodes()).subtractUsage(before);
      Recording recording = spans.finishRecording();
      double start = isObserved ? recording.findFirstStart("upload").orElse(now) : now;
      BenchReport.Load load =
          new BenchReport.Load(
              uploads.stream().mapToLong(LoadTables.Upload::rowCount).sum(),
              BenchReport.roundFigure(end - start),
              BenchReport.roundFigure(usage.sumCounter(Counters::cpuSeconds)),
              usage.sumCounterBy(node -> node.role().getLabel(), Counters::cpuSeconds, 1),
              footprint.finishSampling());
      System.err.println("Loaded: " + Reports.formatReport(load, true));
      tableOutput.writeTables(
          new LoadTables(recording, start, uploads, load.coreSeconds()).formatTables(), progress);
      return load;
    }
  }
}
