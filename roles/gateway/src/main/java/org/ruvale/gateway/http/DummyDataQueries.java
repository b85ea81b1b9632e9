package org.ruvale.gateway.http;

import static java.util.Objects.requireNonNull;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.util.concurrent.Uninterruptibles;
import io.javalin.http.BadRequestResponse;
import io.javalin.http.Context;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeoutException;
import org.ruvale.accounting.QueryCost;
import org.ruvale.dummy.DummyData;
import org.ruvale.query.CompiledQuery;
import org.ruvale.query.Pricing;
import org.ruvale.query.QueryCompiler;
import org.ruvale.query.QuerySettings;
import org.ruvale.query.ReleasedModels;
import org.ruvale.scheduling.OverloadedException;
import tools.jackson.databind.JsonNode;

/**
 * Answers queries on generated records. They get one thread and bounded memory, so that they cannot
 * delay the gateway's real queries.
 */
final class DummyDataQueries {
  private static final int MAX_PERSON_COUNT = 200_000;

  /** A model fit keeps this many values of the persons in memory, for each index record. */
  private static final int MAX_FIT_VALUE_COUNT = 4_000_000;

  private static final Duration TIMEOUT = Duration.ofSeconds(60);
  private static final Duration RETRY_DELAY = Duration.ofSeconds(5);

  private final Semaphore permit = new Semaphore(1);

  /** A run is deterministic, and its export follows it. */
  private final Cache<Run, byte[]> results =
      CacheBuilder.newBuilder().concurrencyLevel(1).maximumSize(8).softValues().build();

  private record Run(
      String canonicalText, QueryCost cost, QuerySettings settings, long personCount) {}

  void answerQuery(
      Context http,
      String text,
      QuerySettings network,
      Pricing pricing,
      ReleasedModels.Source models)
      throws IOException {
    Requests.checkParameters(http, List.of("dummy_data", "people", "timeout", "format"));
    ResultFormat format = ResultFormat.readFrom(http);
    var settings =
        new QuerySettings(
            network.dictionary(),
            network.sites(),
            DummyData.MAX_EPSILON,
            network.delta(),
            network.minCellSize());
    CompiledQuery query = new QueryCompiler(settings).compile(text, pricing, models);
    int columnCount = Math.max(1, query.plan().tabulation().listFitColumns().size());
    int maxCount = Math.min(MAX_PERSON_COUNT, MAX_FIT_VALUE_COUNT / columnCount);
    long personCount =
        Requests.readNumber(
            http, "people", Math.min(maxCount, DummyData.DEFAULT_PERSON_COUNT), maxCount);
    Duration timeout =
        Duration.ofSeconds(
            Requests.readNumber(http, "timeout", TIMEOUT.toSeconds(), TIMEOUT.toSeconds()));
    var run = new Run(query.canonicalText(), query.cost(), settings, personCount);
    byte[] result = results.getIfPresent(run);
    if (result == null) {
      result = Documents.toBytes(runQuery(query, settings, personCount, timeout));
      results.put(run, result);
    }
    format.sendResult(http, result, query.canonicalText());
  }

  private JsonNode runQuery(
      CompiledQuery query, QuerySettings settings, long personCount, Duration timeout) {
    if (!permit.tryAcquire()) {
      throw new OverloadedException(
          "This gateway is running another query on dummy data", RETRY_DELAY);
    }
    try (var executor = Executors.newSingleThreadExecutor(Thread.ofPlatform().daemon().factory())) {
      Future<JsonNode> result =
          executor.submit(() -> DummyData.runQuery(query, settings, personCount));
      try {
        return requireNonNull(Uninterruptibles.getUninterruptibly(result, timeout));
      } finally {
        result.cancel(true);
      }
    } catch (TimeoutException e) {
      throw new BadRequestResponse(
          "The query takes over %d s on %d generated persons; lower the parameter people, or use `ruvale query --dummy-data`"
              .formatted(timeout.toSeconds(), personCount));
    } catch (ExecutionException e) {
      throw new IllegalStateException("The query on dummy data failed", e);
    } finally {
      permit.release();
    }
  }
}
