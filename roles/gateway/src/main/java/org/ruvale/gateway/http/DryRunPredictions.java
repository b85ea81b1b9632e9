package org.ruvale.gateway.http;

import com.google.common.util.concurrent.Uninterruptibles;
import io.javalin.http.BadRequestResponse;
import java.time.Duration;
import java.util.concurrent.Semaphore;
import org.ruvale.query.CompiledQuery;
import org.ruvale.query.measure.Assumptions;
import org.ruvale.query.result.ReleasePredictions;
import org.ruvale.scheduling.OverloadedException;
import tools.jackson.databind.JsonNode;

/** Runs one dry run's predictions at a time, so that they cannot delay the real queries. */
final class DryRunPredictions {
  /** A prediction takes about a second at most. */
  private static final Duration MAX_WAIT = Duration.ofSeconds(5);

  private final Semaphore permit = new Semaphore(1, true);

  static Assumptions parseAssumptions(String text) {
    try {
      return Assumptions.parseText(text);
    } catch (IllegalArgumentException e) {
      throw new BadRequestResponse("Parameter " + e.getMessage());
    }
  }

  JsonNode predictReleases(CompiledQuery query, Assumptions assumptions) {
    if (!Uninterruptibles.tryAcquireUninterruptibly(permit, MAX_WAIT)) {
      throw new OverloadedException("This gateway is predicting other dry runs", MAX_WAIT);
    }
    try {
      return ReleasePredictions.predictReleases(query, assumptions);
    } finally {
      permit.release();
    }
  }
}
