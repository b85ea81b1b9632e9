package org.ruvale.shuffler.epoch;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;
import org.ruvale.node.TaskGroup;
import org.ruvale.shuffler.epoch.EpochBuilder.Draft;
import org.ruvale.shuffler.ledger.Generation;
import org.ruvale.shuffler.mix.EncodingSource;
import org.ruvale.shuffler.mix.Mixer;
import org.ruvale.shuffler.mix.RowRange;
import org.ruvale.shuffler.mix.SiteClient;
import org.ruvale.wire.ControlWatermark;
import org.ruvale.wire.ShufflerGeneration;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The linkage work that runs beside epochs, one task at a time: a relink from the sites, or a refit
 * of the model. Only the publisher's thread calls it.
 */
final class BackgroundLinkage implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(BackgroundLinkage.class);
  private static final Duration RETRY_INTERVAL = Duration.ofSeconds(5);

  /** Only a relink frees the serials of removed records. It starts with a quarter of all left. */
  private static final int MAX_SERIAL_COUNT = Integer.MAX_VALUE / 4 * 3;

  /** Leaves the other workers to epochs, while epochs do not wait for the task. */
  static final double WORKER_FRACTION = 0.2;

  /** A finished task, which can catch up with {@code watermarks} and be published. */
  record Result(Draft draft, List<ControlWatermark> watermarks) {}

  private final ShufflerContext context;
  private final EpochBuilder urgentBuilder;
  private final EpochBuilder builder;
  private final SiteClient sites;
  private TaskGroup tasks = new TaskGroup();
  private @Nullable Future<Draft> task;

  /** Whether the published generation could be continued when the task started. */
  private boolean wasUsable;

  private boolean publishedKeyRefused;
  private Set<Long> unpublishedGenerations = Set.of();

  /** The rows of the current relink; empty for a refit. */
  private List<ControlWatermark> relinkedWatermarks = List.of();

  private long nextStartNanos = System.nanoTime();

  BackgroundLinkage(ShufflerContext context, EpochBuilder builder) {
    this.context = context;
    this.urgentBuilder = builder;
    this.builder = builder.withWorkerFraction(WORKER_FRACTION);
    sites = context.sites();
  }

  /** Returns the generation of a relink that has not been published yet, if there is one. */
  Set<Long> getUnpublishedGenerations() {
    return unpublishedGenerations;
  }

  boolean hasTask() {
    return task != null;
  }

  /**
   * Returns whether a relink has shown that all sites have a new encoder, while acknowledged
   * batches wait. No batch can join those under the published key, so a relink must take them.
   */
  boolean isPublishedKeyRefused() {
    return publishedKeyRefused;
  }

  /**
   * Returns the result of a finished relink or refit once it can be the next epoch, which must have
   * all acknowledged batches. Throws what the task threw.
   */
  Optional<Result> takeResult(EpochPlanner planner, boolean usable)
      throws IOException, InterruptedException {
    if (task != null && usable != wasUsable) {
      LOGGER.info(
          "Cancelling the relink or refit: the linkage state is {}", usable ? "back" : "lost");
      endTask();
    }
    if (!planner.backlog().hasCurrentExclusions(relinkedWatermarks)) {
      LOGGER.info("Cancelling the relink: excluded_sites has changed");
      endTask();
    }
    Future<Draft> finishedTask = task;
    if (finishedTask == null || !finishedTask.isDone()) {
      return Optional.empty();
    }
    if (finishedTask.state() != Future.State.SUCCESS) {
      endTask();
      publishedKeyRefused = false;
      nextStartNanos = System.nanoTime() + RETRY_INTERVAL.toNanos();
    }
    Draft draft = TaskGroup.awaitResult(finishedTask);
    Backlog backlog = planner.backlog();
    boolean hasNewBatches = backlog.addsBatches(relinkedWatermarks);
    List<ControlWatermark> watermarks =
        hasNewBatches ? relinkedWatermarks : backlog.listWatermarks(backlog::getPublished);
    boolean isNext = backlog.hasAllAcknowledged(watermarks);
    if (!isNext) {
      publishedKeyRefused =
          draft.generation().state().getKeyVersion() == sites.getNewestKeyVersion()
              && !sites.hasNewestEncoder(planner.base().state().getKeyVersion());
      if (!usable) {
        endTask();
      }
    } else if (canCatchUp(draft, planner, watermarks)) {
      endTask();
      publishedKeyRefused = false;
      return Optional.of(new Result(draft, watermarks));
    }
    return Optional.empty();
  }

  private boolean canCatchUp(Draft draft, EpochPlanner planner, List<ControlWatermark> watermarks) {
    return draft.generation().getPosition().getGeneration()
            == planner.base().getPosition().getGeneration()
        || new RowRange(draft.generation(), watermarks)
            .filterSites(planner.backlog().listSites()).stream().allMatch(sites::isAvailable);
  }

  private void endTask() {
    tasks.close();
    tasks = new TaskGroup();
    task = null;
    relinkedWatermarks = List.of();
    unpublishedGenerations = Set.of();
    context.status().setValue("relinking", 0);
  }

  /** Starts the most urgent task; {@code usable} is false if the generation cannot be continued. */
  void startDueTask(PublishedState published, Backlog backlog, boolean usable)
      throws IOException, InterruptedException {
    if (task != null || System.nanoTime() - nextStartNanos < 0) {
      return;
    }
    wasUsable = usable;
    Generation generation = published.generation();
    int modelRevision = context.getSettings().modelRevision();
    Optional<String> reason =
        usable ? findRelinkReason(generation) : Optional.of(explainUnusableState(backlog));
    if (reason.isPresent()) {
      startRelink(published, backlog, usable, reason.get());
    }
    if (task == null && usable && modelRevision > generation.state().getModelRevision()) {
      LOGGER.info("Refitting the model for model_revision {}", modelRevision);
      startLinkage(builder.prepareRefit(generation, modelRevision));
    }
  }

  private String explainUnusableState(Backlog backlog) {
    if (backlog.changesExcludedRows()) {
      return "excluded_sites has changed";
    }
    if (backlog.isBelowRestoreFloor()) {
      return "a restore has recovered batches, or a site has replaced its records";
    }
    return publishedKeyRefused ? "the sites have a new encoder" : "the linkage state is lost";
  }

  private Optional<String> findRelinkReason(Generation generation) {
    if (sites.getNewestKeyVersion() > generation.state().getKeyVersion()) {
      return Optional.of("a site has rotated the keys");
    }
    if (generation.hasObsoleteEncodings(generation.getNetworkSize())) {
      return Optional.of("the network now uses other blocks");
    }
    return findPurgeReason(generation);
  }

  static Optional<String> findPurgeReason(Generation generation) {
    int removalCount = generation.getUndisclosedWithdrawals().listDisclosedRemovals().cardinality();
    int serialCount = generation.getPosition().getSerialCount();
    if (serialCount > MAX_SERIAL_COUNT && removalCount > serialCount / 5) {
      return Optional.of("few serials are left, and a fifth belong to removed records");
    }
    return Optional.empty();
  }

  /**
   * Starts a relink of the published rows, if all their sites are live. After a loss it also has
   * the acknowledged and restored ones, which no other epoch can take. For those, a new key or
   * other excluded sites, it gets a new salt.
   */
  private void startRelink(PublishedState published, Backlog backlog, boolean usable, String reason)
      throws IOException, InterruptedException {
    List<ControlWatermark> watermarks =
        backlog.listWatermarks(usable ? backlog::getPublished : backlog::getRequired);
    Generation old = published.generation();
    boolean hasNewBatches = backlog.addsBatches(watermarks);
    int keyVersion = sites.getNewestKeyVersion();
    boolean isRotation = keyVersion > old.state().getKeyVersion();

    if (builder.linkers().listLiveLinkers().isEmpty()) {
      return;
    }
    if (!watermarks.stream().allMatch(end -> canSupply(backlog, end))) {
      if (!usable && canReplayArchive(backlog)) {
        startReplay(old, backlog, watermarks);
      }
      return;
    }
    LOGGER.info("Relinking all records from the sites, because {}", reason);
    Generation empty =
        old.createSuccessor(
                EpochBuilder.createGenerationId(),
                keyVersion,
                Generation.computeNetworkSize(watermarks))
            .withSalt(
                hasNewBatches || isRotation || backlog.changesExcludedRows()
                    ? Mixer.createNonce()
                    : old.state().getSalt());
    unpublishedGenerations = Set.of(empty.getPosition().getGeneration());
    relinkedWatermarks = watermarks;
    startLinkage(() -> {
      Generation base =
          hasNewBatches ? EpochBuilder.selectBlocks(new RowRange(empty, watermarks), sites) : empty;
      return (usable ? builder : urgentBuilder).relinkRows(new RowRange(base, watermarks));
    });
  }

  /**
   * Returns whether the relink may keep the key and the salt, so that it can use the archive. The
   * linkers can then tell its new records from the earlier ones, which the pending mix allows. It
   * does not cover the records of an excluded site, or those that a restore has recovered. A relink
   * omits withdrawn records, so no site's cover may need them: neither in all acknowledged batches,
   * nor in those after an unfinished epoch, whose tokens the linkers may have.
   */
  static boolean canReplayArchive(Backlog backlog) throws IOException {
    return backlog.isScheduled()
        && !backlog.isFirstEpoch()
        && !backlog.changesExcludedRows()
        && !backlog.isBelowRestoreFloor()
        && !new PendingMix(backlog, List.of()).needsWithdrawnRecords()
        && !new PendingMix(backlog, backlog.listCutWatermarks()).needsWithdrawnRecords();
  }

  private void startReplay(Generation old, Backlog backlog, List<ControlWatermark> watermarks)
      throws IOException {
    LOGGER.info("Relinking all records from the shufflers' ciphertexts, because a site is down");
    ShufflerGeneration published = context.getPublishedGeneration(backlog);
    Generation empty =
        old.createSuccessor(
                EpochBuilder.createGenerationId(),
                published.getKeyVersion(),
                Generation.computeNetworkSize(watermarks))
            .withSalt(published.getSalt());
    unpublishedGenerations = Set.of(empty.getPosition().getGeneration());
    relinkedWatermarks = watermarks;
    startLinkage(() -> {
      EncodingSource archive = CiphertextArchive.openForRelink(context, backlog, published);
      Generation base =
          backlog.addsBatches(watermarks)
              ? EpochBuilder.selectBlocks(new RowRange(empty, watermarks), archive)
              : empty;
      return urgentBuilder.withSource(archive).relinkRows(new RowRange(base, watermarks));
    });
  }

  /** Batches that a restore has recovered wait for their standby shares, as new ones do. */
  private boolean canSupply(Backlog backlog, ControlWatermark end) {
    String site = end.getSite();
    return end.getRowCount() == 0
        || end.getExcluded()
        || (sites.isLive(site)
            && backlog.getHead(site).getBatchCount()
                >= backlog.getRestoreFloor(site).getBatchCount());
  }

  private void startLinkage(Callable<Draft> linkage) {
    context.status().setValue("relinking", 1);
    task = tasks.startTask(linkage);
  }

  @Override
  public void close() {
    tasks.close();
  }
}
