package org.ruvale.verification.bench;

import static java.util.Objects.requireNonNullElse;

import java.math.BigDecimal;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.ruvale.synthetic.WeightedSampler;

/** Draws the requests of the standard load: Poisson arrivals with bursts, from Zipf projects. */
final class Traffic {
  private static final int PROJECT_COUNT = 300;
  static final int SWEEP_PROJECT_INDEX = PROJECT_COUNT;
  private static final double SWEEP_SECONDS = 10;

  private static final double BURST_SHARE = 0.03;
  private static final int BURST_SIZE = 5;
  private static final WeightedSampler PROJECTS = WeightedSampler.createZipf(PROJECT_COUNT);

  private final RandomGenerator random;
  private final QueryFactory denseQueries;
  private final CohortQueryFactory cohortQueries;

  /**
   * One query to submit.
   *
   * @param offset the time of submission after the start of the phase
   */
  record Request(
      Duration offset, int projectIndex, QueryKind queryClass, BigDecimal epsilon, String query) {}

  Traffic(long seed, int siteCount) {
    random = new SplittableRandom(seed);
    denseQueries = new QueryFactory(random.nextLong());
    cohortQueries = new CohortQueryFactory(random.nextLong(), siteCount);
  }

  /** Returns a phase's requests in order. Their number is fixed, so that runs are comparable. */
  List<Request> createSchedule(Phase phase, @Nullable BigDecimal epsilon) {
    int count =
        phase.sequentialCount > 0
            ? phase.sequentialCount
            : (int) Math.ceil(phase.rate * phase.durationSeconds);
    // Given their number, the arrival times of a Poisson process are independent and uniform.
    List<Double> times = new ArrayList<>();
    while (times.size() < count) {
      int size = random.nextDouble() < BURST_SHARE ? BURST_SIZE : 1;
      times.addAll(
          Collections.nCopies(
              Math.min(size, count - times.size()), random.nextDouble(phase.durationSeconds)));
    }
    times.addAll(Collections.nCopies(phase.burstSize, phase.durationSeconds / 2));
    List<QueryKind> classes = new ArrayList<>(phase.listQueryClasses());
    List<Request> requests = new ArrayList<>();
    for (double time : times) {
      int position = requests.size() % classes.size();
      if (position == 0) {
        Collections.shuffle(classes, random);
      }
      requests.add(
          createRequest(Duration.ofNanos((long) (time * 1e9)), classes.get(position), epsilon));
    }
    List<QueryKind> sweepClasses = phase.listSweepClasses();
    for (int index = 0; index < phase.sweepSize; index++) {
      double time = phase.durationSeconds / 3 + SWEEP_SECONDS * index / phase.sweepSize;
      requests.add(
          createRequest(
              Duration.ofNanos((long) (time * 1e9)),
              SWEEP_PROJECT_INDEX,
              sweepClasses.get(random.nextInt(sweepClasses.size())),
              epsilon));
    }
    requests.sort(Comparator.comparing(Request::offset));
    return requests;
  }

  Request createRequest(Duration offset, QueryKind queryClass, @Nullable BigDecimal fixedEpsilon) {
    return createRequest(offset, PROJECTS.sampleIndex(random), queryClass, fixedEpsilon);
  }

  /** Without {@code fixedEpsilon}, a dense query has epsilon 1, and another one 0.1 to 1. */
  private Request createRequest(
      Duration offset, int projectIndex, QueryKind queryClass, @Nullable BigDecimal fixedEpsilon) {
    BigDecimal epsilon =
        requireNonNullElse(
            fixedEpsilon,
            queryClass instanceof QueryClass
                ? BigDecimal.ONE
                : BigDecimal.valueOf(random.nextInt(1, 11), 1));
    String query =
        switch (queryClass) {
          case QueryClass dense -> denseQueries.createQuery(dense, epsilon);
          case CohortQueryClass cohort -> cohortQueries.createQuery(cohort, epsilon);
        };
    return new Request(offset, projectIndex, queryClass, epsilon, query);
  }
}
