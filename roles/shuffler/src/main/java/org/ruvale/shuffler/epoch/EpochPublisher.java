package org.ruvale.shuffler.epoch;

import java.io.IOException;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.ruvale.config.NodeDescriptor;
import org.ruvale.config.Role;
import org.ruvale.controlclient.ControlClient;
import org.ruvale.controlclient.ControlException;
import org.ruvale.controlclient.NetworkState;
import org.ruvale.error.ErrorCode;
import org.ruvale.node.Failpoints;
import org.ruvale.shuffler.epoch.EpochBuilder.Draft;
import org.ruvale.shuffler.ledger.Generation;
import org.ruvale.shuffler.ledger.UndisclosedWithdrawals;
import org.ruvale.shuffler.linkers.LinkerClient;
import org.ruvale.shuffler.linkers.ShardRepairer;
import org.ruvale.shuffler.linkers.Shards;
import org.ruvale.shuffler.mix.Mixer;
import org.ruvale.shuffler.mix.RowRange;
import org.ruvale.shuffler.mix.SiteClient;
import org.ruvale.shuffler.mix.SiteUnavailableException;
import org.ruvale.wire.ControlRegister;
import org.ruvale.wire.ShufflerGeneration;
import org.ruvale.wire.ShufflerPlan;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The lease holder's loop: it turns committed batches into epochs, and keeps the linkers repaired.
 * Only the publication changes anything that others rely on, so any step can fail and be repeated.
 */
public final class EpochPublisher {
  private static final Logger LOGGER = LoggerFactory.getLogger(EpochPublisher.class);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(250);
  private static final Duration TRANSFER_POLL_INTERVAL = Duration.ofMillis(20);
  private static final Duration REPAIR_INTERVAL = Duration.ofSeconds(1);
  private static final Duration RELOAD_INTERVAL = Duration.ofSeconds(5);

  /** After failing for so many leases the holder resigns: its own links or disk may be at fault. */
  private static final long MAX_FAILING_LEASE_COUNT = 5;

  private final ShufflerContext context;
  private final ControlClient control;
  private final long leaseToken;
  private final SiteClient sites;
  private final Acknowledger acknowledger;
  private final EpochBuilder builder;
  private final EpochCommitter committer;
  private final ShardRepairer repairer;
  private final BackgroundLinkage background;
  private final PeerReports peers;

  private @Nullable PublishedState published;
  private long previousPlanMillis;
  private long loadedAtNanos;
  private boolean resigning;
  private boolean clustersInconsistent;
  private boolean shardsAvailable = true;
  private long shardsSeenNanos = System.nanoTime();
  private long lastRepairNanos = System.nanoTime() - REPAIR_INTERVAL.toNanos();

  public EpochPublisher(ShufflerContext context, long leaseToken) {
    this.context = context;
    this.leaseToken = leaseToken;
    control = context.control();
    sites = context.sites();
    previousPlanMillis = context.node().clock().millis();
    acknowledger = new Acknowledger(context, leaseToken);
    LinkerClient linkers =
        new LinkerClient(() -> context.listNodes(Role.LINKER), context.health(), leaseToken);
    builder =
        new EpochBuilder(
            new Mixer(
                sites, linkers, context.files().getPool(), Mixer.DEFAULT_MAX_MIX_ROWS, () -> {}),
            linkers,
            new ModelSelector(linkers),
            context.status());
    committer = new EpochCommitter(context, leaseToken);
    repairer =
        new ShardRepairer(linkers, Duration.ofSeconds(context.getSettings().linkerGraceSeconds()));
    background = new BackgroundLinkage(context, builder);
    peers = new PeerReports(context);
  }

  /** Runs until the thread is interrupted, the lease is lost, or another shuffler may do better. */
  public void publishEpochs() throws InterruptedException {
    try (repairer;
        background;
        acknowledger) {
      Long failingSinceNanos = null;
      while (!resigning) {
        try {
          runStep();
          failingSinceNanos = null;
        } catch (SiteUnavailableException e) {
          LOGGER.warn("Continuing without a site: {}", e.getMessage());
        } catch (IOException | RuntimeException e) {
          failingSinceNanos = failingSinceNanos == null ? System.nanoTime() : failingSinceNanos;
          LOGGER.warn("Building an epoch failed", e);
          if ((e instanceof ControlException refusal && refusal.hasCode(ErrorCode.FENCED))
              || Duration.ofNanos(System.nanoTime() - failingSinceNanos).toSeconds()
                  >= MAX_FAILING_LEASE_COUNT * context.getSettings().leaseSeconds()) {
            return;
          }
          Thread.sleep(POLL_INTERVAL);
        }
      }
    } finally {
      context.status().clearValues();
    }
  }

  private void runStep() throws IOException, InterruptedException {
    PublishedState current = refreshPublished();
    if (background.getUnpublishedGenerations().isEmpty()) {
      current
          .editor()
          .listUnpublishedDigests()
          .ifPresent(context.unpublishedFiles()::releaseFilesExcept);
    }
    repairShards(current.generation());
    NetworkState state = control.getState();
    Optional<ControlRegister> floorWrite = LinkageRegisters.createRestoreFloorWrite(state);
    if (floorWrite.isPresent()) {
      control.writeRegisters(leaseToken, List.of(floorWrite.get()));
      // The next step must see this write in the watched state.
      control.readState();
      return;
    }
    Backlog backlog = context.createBacklog(state);
    boolean usable =
        current.hasLedger()
            && !clustersInconsistent
            && !backlog.isBelowRestoreFloor()
            && !backlog.changesExcludedRows()
            && !background.isPublishedKeyRefused()
            && (shardsAvailable || !context.isLost(Role.LINKER, shardsSeenNanos));
    context.status().setValue("relink_required", usable ? 0 : 1);
    resigning = peers.isHandoverDue(listAwaitedNodes(current, backlog, usable));
    if (resigning) {
      LOGGER.warn("Resigning: another shuffler reaches a site or a linker that this one needs");
      return;
    }
    Generation base =
        current.generation().withInitialKey(context.selectInitialKey(backlog.schedule()));
    EpochPlanner planner = new EpochPlanner(context, backlog, base);
    context.status().reportSchedule(backlog.schedule(), context.node().clock().instant());

    Optional<BackgroundLinkage.Result> result = background.takeResult(planner, usable);
    if (result.isPresent()) {
      publishRelink(current, result.get(), backlog);
      return;
    }
    if (!usable || (shardsAvailable && base.getPosition().getMixCount() > 0)) {
      background.startDueTask(current, backlog, usable);
    }
    EpochPlanner.Decision decision =
        usable && shardsAvailable ? planner.planEpoch(previousPlanMillis) : new EpochPlanner.Wait();
    previousPlanMillis = backlog.nowMillis();
    switch (decision) {
      case EpochPlanner.Cut cut -> buildEpoch(current, planner, cut);
      case EpochPlanner.Postpone postponement ->
          acknowledger.recordPostponement(backlog, postponement);
      case EpochPlanner.Wait _ -> {
        // Without linkers, an unfinished epoch is still the next one, and takes no more batches.
        // So is a running relink of lost state, but not one that waits for a site.
        if (backlog.isScheduled()
            && (usable || !background.hasTask())
            && base.state().getKeyVersion() > 0
            && ((usable && shardsAvailable) || !planner.hasUnfinishedPlan())) {
          acknowledger.acknowledgeBatches(backlog, base.state());
        }
        control.awaitState(
            newer -> newer.index() > state.index(),
            acknowledger.isTransferring() ? TRANSFER_POLL_INTERVAL : POLL_INTERVAL);
        if (Thread.interrupted()) {
          throw new InterruptedException();
        }
      }
    }
  }

  /** Loads the latest epoch if it is new or its files have returned, and notices their loss. */
  private PublishedState refreshPublished() throws IOException, InterruptedException {
    PublishedState current = published;

    if (current != null
        && control.getState().latestEpoch().getNumber() <= current.epoch().getNumber()) {
      peers.pollReports(current);
      if (current.hasLedger() && peers.areFilesLost()) {
        LOGGER.warn("No live shuffler has some files of epoch {}", current.epoch().getNumber());
        current = current.discardLostState(context, peers.hasLayoutFiles());
        setPublished(current);
      }
      if (current.hasLedger()
          || !peers.hasAllFiles()
          || System.nanoTime() - loadedAtNanos < RELOAD_INTERVAL.toNanos()) {
        return current;
      }
    }
    published = null;
    current = PublishedState.loadLatest(context);
    loadedAtNanos = System.nanoTime();
    setPublished(current);
    return current;
  }

  /** Returns the linkers and site replicas that are down for this node, and hold up its work. */
  private List<String> listAwaitedNodes(PublishedState current, Backlog backlog, boolean usable) {
    boolean needsAllSites =
        !usable || sites.getNewestKeyVersion() > current.generation().state().getKeyVersion();
    Stream<String> replicas =
        backlog.listIncludedSites().stream()
            .filter(site ->
                !sites.isLive(site)
                    && (needsAllSites
                        || backlog.getState().countUnpublishedBatches(site)
                            > backlog.schedule().countWaitingBatches(site)))
            .flatMap(site -> context.node().network().getNodes(Role.SITE, site).stream())
            .map(NodeDescriptor::name);
    Stream<String> linkers =
        context.listNodes(Role.LINKER).stream()
            .filter(linker -> !shardsAvailable && !context.health().isLive(linker));
    return Stream.concat(replicas, linkers).toList();
  }

  /** Runs the steps after the plan: mix, link, layout and publish. */
  private void buildEpoch(PublishedState current, EpochPlanner planner, EpochPlanner.Cut cut)
      throws IOException, InterruptedException {
    long startNanos = System.nanoTime();
    Generation base = prepareEncodings(current, planner, cut);
    ShufflerPlan plan = cut.plan().toBuilder().setBlocks(base.state().getBlocks()).build();

    long mixStartNanos = System.nanoTime();
    Mixer mixer =
        builder
            .mixer()
            .withSource(cut.source(), () -> recordPlan(plan, planner.backlog().getState()));
    RowRange range = new RowRange(base, plan.getWatermarksList());
    Generation mixed =
        (plan.getShufflesAllRows() ? mixer.remixRows(range) : mixer.mixRows(range, plan.getNonce()))
            .discloseWithdrawals(plan.getMaxDisclosedCountsMap());
    context.status().recordPhase("mix", mixStartNanos);

    Draft draft = builder.linkMixedRows(base, current.viewId(), mixed);

    publishDraft(current, draft, plan, planner.backlog());
    LOGGER.info(
        "Published epoch {} with {} new records in {} ms",
        current.epoch().getNumber() + 1,
        mixed.getPosition().getSerialCount() - base.getPosition().getSerialCount(),
        context.status().recordPhase("epoch", startNanos));
  }

  /** Returns the generation to continue, with the blocks that the network's new size needs. */
  private Generation prepareEncodings(
      PublishedState current, EpochPlanner planner, EpochPlanner.Cut cut)
      throws IOException, InterruptedException {
    RowRange range = new RowRange(planner.base(), cut.plan().getWatermarksList());
    Generation base =
        cut.plan().hasBlocks()
            ? planner.base().withBlocks(cut.plan().getBlocks())
            : EpochBuilder.selectBlocks(range, cut.source());
    // Encodings become obsolete only in a small network, so this epoch can replace them all.
    // If a site is unavailable, a background relink replaces them later.
    if (base.hasObsoleteEncodings(range.networkRowCount())
        && !planner.base().hasObsoleteEncodings(base.getNetworkSize())
        && current.epoch().getWatermarksList().stream()
            .allMatch(end ->
                end.getRowCount() == 0 || end.getExcluded() || sites.isAvailable(end.getSite()))) {
      return builder.replaceEncodings(base, range.networkRowCount());
    }
    return base;
  }

  /** Records that linkers may know the mixes of {@code plan}; until then it is freely replaced. */
  private void recordPlan(ShufflerPlan plan, NetworkState state) {
    control.writeRegisters(
        leaseToken, List.of(LinkageRegisters.createWrite(state, LinkageRegisters.PLAN_KEY, plan)));
    // A repetition of this epoch must see the plan in the watched state.
    control.readState();
    Failpoints.hit("shuffler.plan-recorded");
  }

  private void publishRelink(
      PublishedState current, BackgroundLinkage.Result result, Backlog backlog)
      throws IOException, InterruptedException {
    Draft draft = builder.catchUp(result.draft(), current.generation(), result.watermarks());
    publishDraft(
        current,
        draft,
        ShufflerPlan.newBuilder()
            .addAllWatermarks(result.watermarks())
            .setPlannedAtMillis(backlog.nowMillis())
            .build(),
        backlog);
    LOGGER.info(
        "Published epoch {}, which completes a refit or relink", current.epoch().getNumber() + 1);
    clustersInconsistent = false;
    lastRepairNanos -= REPAIR_INTERVAL.toNanos();
  }

  private void publishDraft(PublishedState current, Draft draft, ShufflerPlan plan, Backlog backlog)
      throws IOException, InterruptedException {
    Draft assessed =
        QualityMonitor.assessDraft(draft, current.generation().state(), builder.models());
    published = null;
    List<Double> recentRowCounts =
        backlog.computeRecentRowCounts(
            new RowRange(current.generation(), plan.getWatermarksList()), plan);
    try {
      setPublished(committer.publishDraft(current, assessed, plan, recentRowCounts));
    } catch (EpochCommitter.InconsistentClustersException e) {
      clustersInconsistent = true;
      throw e;
    }
    // The next step must see its own publication in the watched state.
    control.readState();
  }

  private void setPublished(PublishedState state) {
    published = state;

    shardsSeenNanos = System.nanoTime();
    ShufflerGeneration generation = state.generation().state();
    context.status().setValue("key_version", generation.getKeyVersion());
    context.status().setValue("narrow_blocks", generation.getBlocks().getNarrow() ? 1 : 0);
    context.status().setValue("stale_blocks", generation.getHasStaleBlocks() ? 1 : 0);
    context
        .status()
        .setValue(
            "undisclosed_withdrawals",
            generation.getRemovalCount()
                - new UndisclosedWithdrawals(generation).listDisclosedRemovals().cardinality());
    context.status().setValue("model_version", state.epoch().getModelVersion());
    context.status().setValue("epoch", state.epoch().getNumber());
    context.status().reportClusters(state.editor().listSegments(), generation.getQuality());
  }

  private void repairShards(Generation generation) throws IOException, InterruptedException {
    if (generation.getPosition().getMixCount() == 0) {
      shardsAvailable = !builder.linkers().listLiveLinkers().isEmpty();
    } else if (System.nanoTime() - lastRepairNanos >= REPAIR_INTERVAL.toNanos()) {
      Collection<Long> masks =
          repairer
              .repairShards(generation.getPosition(), background.getUnpublishedGenerations())
              .values();
      lastRepairNanos = System.nanoTime();
      context.status().setValue("under_replicated_shards", Shards.countShardsBelow(2, masks));
      boolean wasAvailable = shardsAvailable;
      shardsAvailable = Shards.countShardsBelow(1, masks) == 0;
      if (wasAvailable) {
        shardsSeenNanos = lastRepairNanos;
      }
    }
  }
}
