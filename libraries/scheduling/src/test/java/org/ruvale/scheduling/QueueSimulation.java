package org.ruvale.scheduling;

import com.google.common.base.Ticker;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Runs a {@link QueryQueue} in virtual time. Running queries share the workers equally, and one
 * alone can use a third of them. A query's true cost is its price times a long-tailed random
 * factor.
 */
final class QueueSimulation extends Ticker {
  static final Duration TIMEOUT = Duration.ofSeconds(60);
  static final double QUERIES_PER_SECOND = 5;

  private static final double STEP_SECONDS = 0.01;
  private static final double MEAN_PRICE = 2;

  enum Outcome {
    OPEN,
    ANSWERED,
    REFUSED,
    EXPIRED
  }

  /** A submitted query. */
  static final class Query {
    String project = "";
    Outcome outcome = Outcome.OPEN;
    double submittedAt;
    double startedAt = Double.NaN;
    double endedAt;
    private double remainingWork;
    private QueryQueue.@Nullable Entry entry;
    private CompletableFuture<Void> slot = new CompletableFuture<>();
  }

  final SplittableRandom random;
  private final QueryQueue queue;
  private final List<Query> queries = new ArrayList<>();
  private final List<Query> openQueries = new ArrayList<>();
  private final double queriesPerSecond;
  private final double costSigma;
  private int tripleCount = 2;
  private double now;

  QueueSimulation(long seed) {
    this(seed, QUERIES_PER_SECOND, 0.5);
  }

  /** {@code costSigma} is the standard deviation of the logarithm of the random cost factor. */
  QueueSimulation(long seed, double queriesPerSecond, double costSigma) {
    this.queriesPerSecond = queriesPerSecond;
    this.costSigma = costSigma;
    random = new SplittableRandom(seed);
    queue = new QueryQueue(() -> tripleCount, this);
  }

  @Override
  public long read() {
    return (long) (now * 1e9);
  }

  /** Changes the number of triples. A lost one fails its part of the running attempts. */
  void setTripleCount(int count) {
    double failedShare = 1 - (double) count / tripleCount;
    tripleCount = count;
    for (Query query : listRunningQueries()) {
      if (query.entry != null && random.nextDouble() < failedShare) {
        query.entry.releaseSlot(false);
        query.slot = query.entry.requestSlot();
      }
    }
  }

  /** Advances by {@code seconds}, with Poisson arrivals at {@code rate} from {@code projects}. */
  void runLoad(double seconds, double rate, Supplier<String> projects) {
    double nextArrival = now + random.nextExponential() / rate;
    for (double end = now + seconds; now < end; now += STEP_SECONDS) {
      for (; nextArrival < now; nextArrival += random.nextExponential() / rate) {
        submitQuery(projects.get());
      }
      List<Query> running = listRunningQueries();
      running.stream().filter(x -> Double.isNaN(x.startedAt)).forEach(x -> x.startedAt = now);
      double speed = Math.min(1 / 3.0, tripleCount / 2.0 / running.size());
      running.forEach(query -> query.remainingWork -= speed * STEP_SECONDS);
      for (Query query : List.copyOf(openQueries)) {
        if (query.remainingWork <= 0) {
          endQuery(query, Outcome.ANSWERED);
        } else if (!query.slot.isDone() && now - query.submittedAt > TIMEOUT.toSeconds()) {
          endQuery(query, Outcome.EXPIRED);
        }
      }
    }
  }

  void submitQuery(String project) {
    Query query = new Query();
    query.project = project;
    query.submittedAt = now;
    queries.add(query);
    double price = 1 + random.nextExponential() * (MEAN_PRICE - 1);
    query.remainingWork =
        price
            / MEAN_PRICE
            / queriesPerSecond
            * Math.exp(random.nextGaussian(-costSigma * costSigma / 2, costSigma));
    try {
      query.entry = queue.reserveEntry(project, price, TIMEOUT);
      query.slot = query.entry.requestSlot();
      openQueries.add(query);
    } catch (OverloadedException e) {
      query.outcome = Outcome.REFUSED;
    }
  }

  List<Query> listQueries(Predicate<Query> condition) {
    return queries.stream().filter(condition).toList();
  }

  private List<Query> listRunningQueries() {
    return openQueries.stream().filter(query -> query.slot.isDone()).toList();
  }

  private void endQuery(Query query, Outcome outcome) {
    query.outcome = outcome;
    query.endedAt = now;
    openQueries.remove(query);
    if (query.entry != null) {
      query.entry.releaseSlot(outcome == Outcome.ANSWERED);
      query.entry.close();
    }
  }
}
