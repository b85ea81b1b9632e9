package org.ruvale.scheduling;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Ticker;
import com.google.common.math.Quantiles;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.ruvale.scheduling.QuerySchedule.Policy;

/**
 * Runs the queue and the schedules of one gateway in virtual time.
 *
 * <p>The scheduler knows neither the chunks, whose sizes differ, nor the triples' speeds, nor a
 * query's true cost. A triple serves its oldest query first, and a lease also needs a fixed time
 * for its rounds. Triples of speed 1 together finish one mean query a second.
 */
final class ClusterSimulation extends Ticker {
  private static final double STEP_SECONDS = 0.02;
  private static final double FETCH_SECONDS = 0.2;
  private static final double ROUNDS_SECONDS = 0.5;
  private static final double DETECTION_SECONDS = 1.35;
  private static final double MEAN_PRICE = 2;
  private static final int CHUNKS_PER_TRIPLE = 13;

  static final class Query {
    String project;
    double submittedAt;
    double waitSeconds = Double.NaN;
    boolean isRefused;
    private double price;
    private double work;
    private QueryQueue.Entry entry;
    private CompletableFuture<Void> slot;
    private QuerySchedule schedule;
    private double debitedAt = Double.NaN;
    private final Map<Integer, Run> runs = new LinkedHashMap<>();

    boolean isAnswered() {
      return !Double.isNaN(waitSeconds);
    }
  }

  /** What a triple's workers have done for a lease. */
  private static final class Run {
    Lease lease;
    Triple triple;
    double grantedAt;
    double totalWork;
    double remainingWork;
    boolean isFetched;
    boolean isEvaluated;
    boolean isLost;
  }

  static final class Triple {
    double speed = 1;
    private double killedAt = Double.POSITIVE_INFINITY;
    private double availableWork;
  }

  final SplittableRandom random;
  final List<Triple> triples = new ArrayList<>();

  Duration timeout = Duration.ofSeconds(60);

  /** The standard deviation of the logarithm of a query's work, given its price. */
  double costSigma = 0.5;

  /** The part of a lease's work that precedes its evaluation, and so reports a progress of 0. */
  double selectionShare;

  /** Simulations with one seed get the same queries at the same times. */
  private final SplittableRandom workload;

  private final Map<String, Triple> triplesByName = new HashMap<>();
  private final TaskPlacement placement;
  private final TripleLoads loads = new TripleLoads(_ -> 0);
  private final QueryQueue queue = new QueryQueue(() -> 1, this);
  private final int[] taskByChunk;
  private final double[] sharesByTask = new double[TaskPlacement.TASK_COUNT];
  private final List<Query> queries = new ArrayList<>();
  private final List<Query> openQueries = new ArrayList<>();
  private final List<Query> runningQueries = new ArrayList<>();
  private double now;
  private double spentWork;
  private final Set<BitSet> leasedTaskSets = new HashSet<>();

  ClusterSimulation(long seed, int tripleCount) {
    random = new SplittableRandom(seed);
    workload = random.split();
    List<String> names = IntStream.range(0, tripleCount).mapToObj(i -> "worker-" + i).toList();
    for (String name : names) {
      triples.add(new Triple());
      triplesByName.put(name, triples.getLast());
    }
    placement = new TaskPlacement(names);
    int firstTask = random.nextInt(256);
    taskByChunk =
        IntStream.range(0, CHUNKS_PER_TRIPLE * tripleCount)
            .map(chunk -> (firstTask + chunk) % TaskPlacement.TASK_COUNT)
            .toArray();
    for (int task : taskByChunk) {
      sharesByTask[task] += Math.exp(random.nextGaussian(0, 0.6));
    }
    double totalShare = Arrays.stream(sharesByTask).sum();
    Arrays.setAll(sharesByTask, task -> sharesByTask[task] / totalShare);
  }

  @Override
  public long read() {
    return (long) (now * 1e9);
  }

  /** Loses the triple's leases and partial sums, which the gateway notices later. */
  void killTriple(Triple triple) {
    triple.killedAt = Math.min(triple.killedAt, now);
    runningQueries.forEach(
        query -> query.runs.values().forEach(run -> run.isLost |= run.triple == triple));
  }

  void restartTriple(Triple triple) {
    triple.killedAt = Double.POSITIVE_INFINITY;
  }

  /** Advances by {@code seconds}, with Poisson arrivals at {@code rate} from 300 projects. */
  void runLoad(double seconds, double rate) {
    double nextArrival = now + workload.nextExponential() / rate;
    for (double end = now + seconds; now < end; now += STEP_SECONDS) {
      for (; nextArrival < now; nextArrival += workload.nextExponential() / rate) {
        submitQuery("project-" + workload.nextInt(300), timeout, workload);
      }
      for (Query query : openQueries) {
        if (query.schedule == null && query.slot.isDone()) {
          query.schedule = new QuerySchedule(loads, query.price, Policy.EARLIEST_FINISH);
          runningQueries.add(query);
        }
      }
      triples.forEach(x -> x.availableWork = x.speed * STEP_SECONDS / triples.size());
      // As on the workers, a sweep's queries yield to the others.
      runningQueries.stream()
          .sorted((x, y) -> Boolean.compare(x.entry.isBackground(), y.entry.isBackground()))
          .toList()
          .forEach(this::advanceQuery);
    }
  }

  void submitQuery(String project, Duration queryTimeout, SplittableRandom costs) {
    Query query = new Query();
    query.project = project;
    query.submittedAt = now;
    query.price = 1 + costs.nextExponential() * (MEAN_PRICE - 1);
    query.work =
        query.price
            / MEAN_PRICE
            * Math.exp(costs.nextGaussian(-costSigma * costSigma / 2, costSigma));
    queries.add(query);
    try {
      query.entry = queue.reserveEntry(project, query.price, queryTimeout);
      query.slot = query.entry.requestSlot();
      openQueries.add(query);
    } catch (OverloadedException e) {
      query.isRefused = true;
    }
  }

  List<Query> listQueries(Predicate<Query> condition) {
    return queries.stream().filter(condition).toList();
  }

  double computeP99(Predicate<Query> condition) {
    return Quantiles.percentiles()
        .index(99)
        .compute(listQueries(condition).stream().mapToDouble(x -> x.waitSeconds).toArray());
  }

  /** Returns the work of the answered queries, in mean queries. */
  double sumAnsweredWork() {
    return listQueries(Query::isAnswered).stream().mapToDouble(query -> query.work).sum();
  }

  /** Returns all work of the triples, that of lost and revoked leases included. */
  double getSpentWork() {
    return spentWork;
  }

  int countDistinctLeases() {
    return leasedTaskSets.size();
  }

  private void advanceQuery(Query query) {
    QuerySchedule schedule = query.schedule;
    for (Lease lease : schedule.grantLeases(this::listGroups, now)) {
      Run run = new Run();
      run.lease = lease;
      run.triple = triplesByName.get(lease.triple());
      run.isLost = run.triple.killedAt <= now;
      run.grantedAt = now;
      run.remainingWork =
          query.work * lease.tasks().stream().mapToDouble(x -> sharesByTask[x]).sum();
      run.totalWork = run.remainingWork;
      query.runs.put(lease.index(), run);
      leasedTaskSets.add(lease.tasks());
    }
    query.runs.values().forEach(run -> advanceRun(query, run));
    if (Double.isNaN(query.debitedAt) && schedule.isFetched()) {
      query.debitedAt = now;
      schedule.recordDebit(now);
    }
    schedule.takeRevokedLeases().forEach(lease -> query.runs.remove(lease.index()));
    if (schedule.isEvaluated()) {
      List<Run> winners =
          schedule.listWinners().stream().map(x -> query.runs.get(x.index())).toList();
      if (winners.stream().noneMatch(run -> run.isLost)) {
        finishQuery(query, winners);
      }
    }
  }

  private void advanceRun(Query query, Run run) {
    if (run.isLost) {
      if (run.triple.killedAt > now || now - run.triple.killedAt > DETECTION_SECONDS) {
        query.schedule.recordFailure(run.lease, now);
      }
    } else if (!run.isFetched) {
      run.isFetched = now - run.grantedAt >= FETCH_SECONDS;
      if (run.isFetched) {
        query.schedule.recordFetched(run.lease, now);
      }
    } else if (!run.isEvaluated && query.debitedAt < now) {
      double work = Math.min(run.remainingWork, run.triple.availableWork);
      double evaluationWork = (1 - selectionShare) * run.totalWork;
      if (run.triple.availableWork == run.triple.speed * STEP_SECONDS / triples.size()
          && run.totalWork > 0
          && !query.entry.isBackground()) {
        query.schedule.recordProgress(
            run.lease,
            Math.floor(16 * Math.max(0, 1 - run.remainingWork / evaluationWork)) / 16,
            now);
      }
      run.triple.availableWork -= work;
      run.remainingWork -= work;
      spentWork += work;
      run.isEvaluated =
          run.remainingWork == 0
              && now - Math.max(query.debitedAt, run.grantedAt + FETCH_SECONDS) >= ROUNDS_SECONDS;
      if (run.isEvaluated) {
        query.schedule.recordEvaluated(run.lease, now);
      }
    }
  }

  /** Checks that the winners' sums exist, and count each chunk exactly once. */
  private void finishQuery(Query query, List<Run> winners) {
    assertThat(winners).allMatch(run -> run.isEvaluated);
    assertThat(Arrays.stream(taskByChunk))
        .allMatch(task -> winners.stream().filter(run -> run.lease.tasks().get(task)).count() == 1);
    query.waitSeconds = now - query.submittedAt;
    query.schedule.close(now);
    query.entry.releaseSlot(true);
    query.entry.close();
    openQueries.remove(query);
    runningQueries.remove(query);
  }

  private List<TripleGroup> listGroups() {
    List<String> usable =
        placement.getTriples().stream()
            .filter(name -> now - triplesByName.get(name).killedAt <= DETECTION_SECONDS)
            .toList();
    return usable.isEmpty() ? List.of() : List.of(new TripleGroup(placement, usable));
  }
}
