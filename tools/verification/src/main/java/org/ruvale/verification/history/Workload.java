package org.ruvale.verification.history;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.ruvale.client.HttpsClients;
import org.ruvale.client.Profile;
import org.ruvale.cluster.AdminClient;
import org.ruvale.cluster.LocalCluster;
import org.ruvale.cluster.NodeMonitor;
import org.ruvale.config.NodeDescriptor;
import org.ruvale.config.Role;
import org.ruvale.synthetic.Population;
import org.ruvale.synthetic.PopulationWriter;
import org.ruvale.verification.NodeConnection;
import tools.jackson.databind.JsonNode;

/** Loads a running cluster, records its clients while faults occur, and records its final state. */
record Workload(
    LocalCluster cluster,
    Population population,
    HistoryWriter history,
    Duration duration,
    double queryRate,
    int burstArrivalCount,
    Duration batchInterval) {
  /** How long after the last fault a node may take to serve, and a request to succeed. */
  static final Duration RECOVERY_TIMEOUT = Duration.ofMinutes(2);

  /** Injects faults into a loaded cluster. */
  interface FaultSource {
    /** Returns once {@code duration} has passed and all faults are undone. */
    void injectFaults(Duration duration, Clients clients) throws IOException, InterruptedException;
  }

  /** Runs everything. {@code afterLoad} runs on the idle cluster that holds the population. */
  void recordHistory(PlantedRecords planted, ClientTasks.Action afterLoad, FaultSource faults)
      throws IOException, InterruptedException {
    Profile profile = cluster.getProfile();
    try (AdminClient admin = new AdminClient(profile);
        NodeConnection shuffler = new NodeConnection(cluster, Role.SHUFFLER);
        EpochObserver observer = new EpochObserver(cluster, history);
        ClientTasks observerTask = new ClientTasks(history);
        ClientTasks tasks = new ClientTasks(history)) {
      Clients clients =
          new Clients(
              profile, HttpsClients.create(profile), admin, shuffler.getControl(), history, tasks);
      List<SiteUploader> staff = loadPopulation(clients);
      Researchers researchers = new Researchers(clients, population);
      researchers.createProjects(
          (long) (queryRate * duration.toSeconds())
              + burstArrivalCount * duration.dividedBy(Researchers.BURST_INTERVAL));
      afterLoad.runAction();

      history.printProgress("recording");
      AtomicBoolean running = new AtomicBoolean(true);
      observerTask.startTask(() -> {
        while (running.get()) {
          observer.recordNewEpochs();
          Thread.sleep(500);
        }
      });
      observerTask.startTask(() -> new RouteObserver(cluster, history).recordRoutes(running::get));
      staff.forEach(
          site -> tasks.startTask(() -> site.uploadBatches(planted, batchInterval, running::get)));
      tasks.startTask(() -> researchers.submitQueries(queryRate, burstArrivalCount, running::get));
      try {
        faults.injectFaults(duration, clients);
      } finally {
        running.set(false);
      }

      history.printProgress("repeating every request on the recovered network");
      waitUntilReady(LocalCluster.open(cluster.getDirectory()), history);
      tasks.awaitTasks();
      observerTask.awaitTasks();
      staff.forEach(site -> tasks.startTask(() -> site.finishUploads(RECOVERY_TIMEOUT)));
      tasks.awaitTasks();
      observer.stopCheckingMixes();
      staff.forEach(site -> tasks.startTask(() -> site.acceptLoneMixes(RECOVERY_TIMEOUT)));
      tasks.startTask(() -> admin.waitUntilPublished(RECOVERY_TIMEOUT));
      tasks.awaitTasks();
      // Each receipt now names its batch's first epoch.
      staff.forEach(site -> tasks.startTask(() -> site.finishUploads(RECOVERY_TIMEOUT)));
      tasks.awaitTasks();
      researchers.finishQueries(RECOVERY_TIMEOUT);
      observer.finishRecording(admin, RECOVERY_TIMEOUT);
    }
  }

  /** Returns whether all nodes became ready in time, and records a failure if not. */
  static boolean waitUntilReady(LocalCluster cluster, HistoryWriter history)
      throws InterruptedException {
    List<NodeDescriptor> pending = new ArrayList<>(cluster.getNetwork().nodes());
    boolean ready =
        Retries.waitUntil(
            RECOVERY_TIMEOUT,
            () -> {
              for (NodeDescriptor node : List.copyOf(pending)) {
                if (NodeMonitor.fetchHealth(node).filter(Workload::isRecovered).isPresent()) {
                  pending.remove(node);
                }
              }
              return pending.isEmpty();
            });
    for (NodeDescriptor node : pending) {
      history.appendFailure(
          "%s is not ready after %d s without a fault: %s"
              .formatted(
                  node.name(),
                  RECOVERY_TIMEOUT.toSeconds(),
                  NodeMonitor.fetchHealth(node).map(JsonNode::toString).orElse("no answer")));
    }
    return ready;
  }

  /** A shuffler is ready while its peer is down, although it may lack that peer's files. */
  private static boolean isRecovered(JsonNode health) {
    return health.path("ready").asBoolean()
        && health.path("details").path("missing_files").asInt(0) == 0;
  }

  private List<SiteUploader> loadPopulation(Clients clients)
      throws IOException, InterruptedException {
    PopulationWriter files =
        new PopulationWriter(history.getDirectory().resolve("population"), false, false);
    history.printProgress("loading " + files.writePopulation(population) + " records");
    List<SiteUploader> staff = new ArrayList<>();
    for (String site : population.sites()) {
      SiteUploader member = new SiteUploader(clients, population, site);
      clients.tasks().startTask(() -> member.loadPopulation(files.getSiteFile(site)));
      staff.add(member);
    }
    clients.tasks().awaitTasks();
    clients.admin().waitUntilPublished(SiteUploader.LOAD_TIMEOUT);
    return staff;
  }
}
