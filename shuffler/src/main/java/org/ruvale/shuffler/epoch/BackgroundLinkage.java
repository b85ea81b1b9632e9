package org.ruvale.shuffler.epoch;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;
import org.ruvale.shuffler.epoch.EpochBuilder.Draft;
import org.ruvale.shuffler.ledger.Generation;
import org.ruvale.shuffler.linkers.View;
import org.ruvale.shuffler.mix.SiteClient;
import org.ruvale.shuffler.runtime.TaskGroup;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The linkage work that runs beside epochs, one task at a time: a relink from the sites, a refit of
 * the model, or a survey of the quality. Only the publisher's thread calls it.
 */
final class BackgroundLinkage implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(BackgroundLinkage.class);
  private static final Duration RETRY_INTERVAL = Duration.ofSeconds(5);

  /** A relink also erases the encodings of removed records, once they are this many. */
  private static final int MIN_PURGED_RECORD_COUNT = 100_000;

  /** Leaves the other workers to epochs, while epochs do not wait for the task. */
  private static final double WORKER_FRACTION = 0.2;

  private final ShufflerContext context;
  private final EpochBuilder urgentBuilder;
  private final EpochBuilder builder;
  private final SiteClient sites;
  private final TaskGroup tasks = new TaskGroup();
  private @Nullable Future<Optional<Draft>> task;
  private Set<Long> unpublishedGenerations = Set.of();
  private long surveyedEpoch;
  private long nextStartNanos = System.nanoTime();

  BackgroundLinkage(ShufflerContext context, EpochBuilder builder, SiteClient sites) {
    this.context = context;
    this.urgentBuilder = builder;
    this.builder = builder.withWorkerFraction(WORKER_FRACTION);
    this.sites = sites;
  }

  /** Returns the generation of a relink that has not been published yet, if there is one. */
  Set<Long> getUnpublishedGenerations() {
    return unpublishedGenerations;
  }

  /** Returns the result of a task that has finished, once; or throws what the task threw. */
  Optional<Draft> takeResult() throws IOException, InterruptedException {
    Future<Optional<Draft>> finishedTask = task;
    if (finishedTask == null || !finishedTask.isDone()) {
      return Optional.empty();
    }
    task = null;
    unpublishedGenerations = Set.of();
    if (finishedTask.state() != Future.State.SUCCESS) {
      nextStartNanos = System.nanoTime() + RETRY_INTERVAL.toNanos();
    }
    context.status().setValue("relinking", 0);
    return TaskGroup.awaitResult(finishedTask);
  }

  /** Starts the most urgent task; {@code usable} is false if the generation cannot be continued. */
  void startDueTask(PublishedState published, boolean usable) {
    if (task != null || System.nanoTime() - nextStartNanos < 0) {
      return;
    }
    Generation generation = published.generation();
    int modelRevision = context.getSettings().modelRevision();
    int recordCount = generation.countLiveRecords();
    if (!usable) {
      startRelink(published, urgentBuilder, "the linkage state is lost");
    } else if (sites.getNewestKeyVersion() > generation.state().getKeyVersion()) {
      startRelink(published, builder, "a site has rotated the keys");
    } else if (generation.hasOutgrownEncodings(generation.countRows())) {
      startRelink(published, builder, "the network now uses other blocks");
    } else if (generation.state().getRemovalCount()
        > Math.max(MIN_PURGED_RECORD_COUNT, recordCount / 4)) {
      startRelink(published, builder, "a fifth of the stored encodings are removed");
    }
    if (task != null || !usable) {
      return;
    }
    if (modelRevision > generation.state().getModelRevision()) {
      LOGGER.info("Refitting the model for model_revision {}", modelRevision);
      startLinkage(builder.prepareRefit(generation, modelRevision));
    } else if (isSurveyDue(published)) {
      surveyedEpoch = published.epoch().getNumber();
      generation.rollBackLedger();
      View view = View.createComplete(generation);
      task =
          tasks.startTask(() -> {
            builder.models().surveyRecords(generation, view);
            return Optional.empty();
          });
    }
  }

  /** During an alarm each epoch is surveyed, because the correction need not add records. */
  private boolean isSurveyDue(PublishedState published) {
    LinkageStatus status = context.status();
    return ModelSelector.hasGrown(
            published.generation().countLiveRecords(), status.getCount("surveyed_records"))
        || (status.hasImplausibleClusters() && published.epoch().getNumber() > surveyedEpoch);
  }

  /** Starts a relink, if all sites that have rows are available. */
  private void startRelink(PublishedState published, EpochBuilder relinkBuilder, String reason) {
    List<Integer> rowCounts = published.generation().state().getRowCountsList();
    if (!sites.areAvailable(rowCounts)) {
      return;
    }
    LOGGER.info("Relinking all records from the sites, because {}", reason);
    long generationId = EpochBuilder.createGenerationId();
    unpublishedGenerations = Set.of(generationId);
    startLinkage(
        relinkBuilder.prepareRelink(
            published.generation().createSuccessor(generationId, sites.getNewestKeyVersion()),
            published.generation(),
            published.hasLayout() ? published.editor().createLiveRowFilter() : _ -> true));
  }

  private void startLinkage(Callable<Draft> linkage) {
    context.status().setValue("relinking", 1);
    task = tasks.startTask(() -> Optional.of(linkage.call()));
  }

  @Override
  public void close() {
    tasks.close();
  }
}
