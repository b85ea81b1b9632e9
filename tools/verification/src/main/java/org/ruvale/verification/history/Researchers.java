package org.ruvale.verification.history;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.math.BigDecimal;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;
import org.ruvale.client.QueryOptions;
import org.ruvale.client.QueryResponse;
import org.ruvale.client.RefusalException;
import org.ruvale.cluster.LocalCluster;
import org.ruvale.synthetic.Population;
import tools.jackson.databind.JsonNode;

/**
 * The researchers of all projects. Their queries arrive open-loop: new ones, simultaneous
 * duplicates, retries and refreshes. Small projects ask for more than their budget.
 */
final class Researchers {
  /** The epsilon at which the noise of every statistic is zero. */
  static final BigDecimal EXACT_EPSILON = new BigDecimal("1e15");

  /** Above the sum of all budgets that a run grants. */
  static final BigDecimal PERIOD_EPSILON_CAP = new BigDecimal("1e23");

  static final Duration BURST_INTERVAL = Duration.ofMinutes(1);

  private static final String EXACT_PROJECT = "exact";
  private static final String NOISY_PROJECT = "noisy";
  private static final BigDecimal SMALL_QUERY_EPSILON = new BigDecimal("0.7");
  private static final int SUBMISSIONS_PER_SMALL_PROJECT = 9;
  private static final int FINAL_CONCURRENCY = 3;
  static final Duration QUERY_TIMEOUT = Duration.ofSeconds(20);
  private static final Duration SHORT_QUERY_TIMEOUT = Duration.ofSeconds(4);

  private final Clients clients;
  private final HistoryWriter history;
  private final QueryGenerator queries;
  private final RandomGenerator random;
  private final List<String> projects = new ArrayList<>();
  private final List<Submission> submissions = new CopyOnWriteArrayList<>();
  private final List<Submission> answered = new CopyOnWriteArrayList<>();
  private int smallSubmissionCount;

  Researchers(Clients clients, Population population) {
    this.clients = clients;
    history = clients.history();
    queries = new QueryGenerator(population.seed(), population.sites());
    random = new SplittableRandom(population.seed() * 37);
  }

  /**
   * Creates the projects for about {@code arrivalCount} arrivals, and runs a query of each large
   * one.
   */
  void createProjects(long arrivalCount) throws IOException, InterruptedException {
    createProject(EXACT_PROJECT, new BigDecimal("1e22"), new BigDecimal("1e-3"));
    createProject(NOISY_PROJECT, new BigDecimal("1e7"), new BigDecimal("1e-3"));
    BigDecimal queryDelta = clients.admin().getNetwork().privacy().queryDelta();
    for (int number = 0; number <= arrivalCount / 3 / SUBMISSIONS_PER_SMALL_PROJECT; number++) {
      // Each admits five queries. Epsilon limits the even ones, and delta the odd ones.
      createProject(
          "small-" + number,
          new BigDecimal(number % 2 == 0 ? "3.6" : "100"),
          queryDelta.multiply(BigDecimal.valueOf(number % 2 == 0 ? 100 : 5)));
    }
    submitQuery(
        addSubmission(EXACT_PROJECT, queries.createCensus(EXACT_EPSILON)),
        LocalCluster.START_TIMEOUT);
    submitQuery(
        addSubmission(NOISY_PROJECT, queries.createQuery(BigDecimal.ONE)),
        LocalCluster.START_TIMEOUT);
  }

  void submitQueries(double arrivalsPerSecond, int burstArrivalCount, BooleanSupplier isRunning)
      throws InterruptedException {
    long burstTime = history.getTime() + BURST_INTERVAL.toMillis();
    while (isRunning.getAsBoolean()) {
      startArrival();
      if (burstArrivalCount > 0 && history.getTime() >= burstTime) {
        startBurst(burstArrivalCount);
        burstTime = history.getTime() + BURST_INTERVAL.toMillis();
      }
      Thread.sleep((long) (1000 * random.nextExponential() / arrivalsPerSecond));
    }
  }

  /** Repeats every submission until it has a final answer, and then audits each project. */
  void finishQueries(Duration timeout) throws InterruptedException {
    Queue<Submission> pending = new ConcurrentLinkedQueue<>(submissions);
    for (int count = 0; count < FINAL_CONCURRENCY; count++) {
      clients.tasks().startTask(() -> repeatSubmissions(pending, timeout));
    }
    clients.tasks().awaitTasks();
    pending.add(addSubmission(EXACT_PROJECT, queries.createCensus(EXACT_EPSILON)));
    repeatSubmissions(pending, timeout);
    for (String project : projects) {
      if (!Retries.waitUntil(timeout, () -> auditProject(project))) {
        history.appendFailure(
            "project %s has a running query %d s after the last fault"
                .formatted(project, timeout.toSeconds()));
        return;
      }
    }
  }

  private void repeatSubmissions(Queue<Submission> pending, Duration timeout)
      throws InterruptedException {
    for (Submission next = pending.poll(); next != null; next = pending.poll()) {
      Submission submission = next;
      if (!Retries.waitUntil(timeout, () -> submitQuery(submission, QUERY_TIMEOUT))) {
        history.appendFailure(
            "a query has no final answer %d s after the last fault: %s"
                .formatted(timeout.toSeconds(), submission));
        return;
      }
    }
  }

  private void startBurst(int arrivalCount) {
    long start = history.getTime();
    for (int count = 0; count < arrivalCount; count++) {
      startArrival();
    }
    history.appendEvent(new Event.Injection(start, history.getTime(), "burst", List.of(), ""));
  }

  private void startArrival() {
    switch (random.nextInt(12)) {
      case 0, 1 -> startQuery(submissions.get(random.nextInt(submissions.size())));
      case 2 -> startQuery(submissions.getLast());
      case 3 -> {
        double position = random.nextDouble();
        clients.tasks().startTask(() -> Retries.testOnce(() -> refreshQuery(position)));
      }
      case 4, 5, 6, 7, 8 -> startNewQuery(EXACT_PROJECT, EXACT_EPSILON);
      case 9, 10 -> startNewQuery(NOISY_PROJECT, BigDecimal.ONE);
      default -> {
        // Three at once race for the last of the budget.
        for (int count = 0; count < 3; count++) {
          int index = 2 + smallSubmissionCount++ / SUBMISSIONS_PER_SMALL_PROJECT;
          startNewQuery(projects.get(Math.min(index, projects.size() - 1)), SMALL_QUERY_EPSILON);
        }
      }
    }
  }

  private void startNewQuery(String project, BigDecimal epsilon) {
    Submission submission = addSubmission(project, queries.createQuery(epsilon));
    startQuery(submission);
    if (random.nextInt(5) == 0) {
      startQuery(submission);
    }
  }

  private void startQuery(Submission submission) {
    Duration timeout = random.nextInt(4) == 0 ? SHORT_QUERY_TIMEOUT : QUERY_TIMEOUT;
    clients
        .tasks()
        .startTask(() -> {
          submitQuery(submission, timeout);
          Retries.testOnce(() -> recordBalance(submission.project()));
        });
  }

  private boolean refreshQuery(double position) throws IOException, InterruptedException {
    if (answered.isEmpty()) {
      return false;
    }
    Submission earlier = answered.get((int) (position * answered.size()));
    Submission refresh =
        earlier.withEpoch(clients.connectGateway(earlier.project()).fetchLatestEpoch());
    submissions.add(refresh);
    return submitQuery(refresh, QUERY_TIMEOUT);
  }

  private Submission addSubmission(String project, String query) {
    Submission submission = new Submission(project, query, 0);
    submissions.add(submission);
    return submission;
  }

  /** Records one attempt, and returns whether its answer is final. */
  private boolean submitQuery(Submission submission, Duration timeout) throws InterruptedException {
    QueryOptions options =
        new QueryOptions(submission.epoch() == 0 ? null : submission.epoch(), false, timeout)
            .withoutOverloadRetries();
    long start = history.getTime();
    try {
      QueryResponse response =
          clients
              .connectGateway(submission.project())
              .runQuery(submission.query(), options, _ -> {});
      history.appendEvent(
          new Event.Answer(
              start,
              history.getTime(),
              submission,
              timeout.toMillis(),
              Event.Answer.RELEASED,
              new String(response.body(), UTF_8)));
      answered.add(submission);
      return true;
    } catch (RefusalException e) {
      history.appendEvent(
          new Event.Answer(
              start,
              history.getTime(),
              submission,
              timeout.toMillis(),
              e.getCode(),
              e.getProblem().toString()));
      return !e.isRetryable();
    } catch (IOException e) {
      history.appendEvent(
          new Event.Answer(
              start,
              history.getTime(),
              submission,
              timeout.toMillis(),
              History.NO_ANSWER,
              e.toString()));
      return false;
    }
  }

  private void createProject(String project, BigDecimal epsilon, BigDecimal delta)
      throws IOException {
    clients.admin().createProject(project, epsilon, delta);
    history.appendEvent(new Event.Grant(project, epsilon, delta));
    projects.add(project);
  }

  private boolean recordBalance(String project) throws IOException, InterruptedException {
    long start = history.getTime();
    JsonNode document = fetchBalance(project);
    history.appendEvent(new Event.Balance(start, history.getTime(), project, document));
    return true;
  }

  /** The client parses numbers as doubles, in which the sums of this workload's costs are exact. */
  private JsonNode fetchBalance(String project) throws IOException, InterruptedException {
    return clients.connectGateway(project).fetchProject();
  }

  /** Records the project's ledger, unless one of its queries is still running. */
  private boolean auditProject(String project) throws IOException, InterruptedException {
    List<String> debitedIds = new ArrayList<>();
    String cursor = "";
    do {
      JsonNode page =
          clients
              .connectGateway(project)
              .fetchDocument("/v1/projects/" + project + "/queries?limit=100" + cursor);
      for (JsonNode entry : page.path("queries")) {
        if (entry.path("status").asString().equals("running")) {
          return false;
        }
        if (entry.path("debited").asBoolean()) {
          debitedIds.add(entry.path("query_id").asString());
        }
      }
      cursor = page.has("next_before") ? "&before=" + page.path("next_before").asLong() : "";
    } while (!cursor.isEmpty());
    history.appendEvent(new Event.Audit(project, debitedIds, fetchBalance(project)));
    return true;
  }
}
