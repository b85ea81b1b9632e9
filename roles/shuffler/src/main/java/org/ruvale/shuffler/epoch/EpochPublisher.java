package org.ruvale.shuffler.epoch;

import java.io.IOException;
import java.time.Duration;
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
import org.ruvale.node.TaskGroup;
import org.ruvale.shuffler.epoch.EpochBuilder.Draft;
import org.ruvale.shuffler.ledger.Generation;
import org.ruvale.shuffler.linkers.LinkJob;
import org.ruvale.shuffler.linkers.LinkerClient;
import org.ruvale.shuffler.mix.Mixer;
import org.ruvale.shuffler.mix.RowRange;
import org.ruvale.shuffler.mix.SiteClient;
import org.ruvale.shuffler.mix.SiteUnavailableException;
import org.ruvale.wire.ControlRegister;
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
  private final ShardMonitor shards;
  private final BackgroundLinkage background;
  private final QualityMonitor quality;
  private final EpochMaintenance maintenance;
  private final PeerReports peers;

  private @Nullable PublishedState published;
  private long loadedAtNanos;

  /** The next attempt at an epoch whose ciphertexts no shuffler or site has supplied. */
  private long nextCutNanos = System.nanoTime();

  private boolean resigning;
  private boolean clustersInconsistent;

  public EpochPublisher(ShufflerContext context, long leaseToken) {
    this.context = context;
    this.leaseToken = leaseToken;
    control = context.control();
    sites = context.sites();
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
    shards = new ShardMonitor(context, linkers);
    background = new BackgroundLinkage(context, builder);
    quality =
        new QualityMonitor(builder.withWorkerFraction(BackgroundLinkage.WORKER_FRACTION).models());
    maintenance =
        new EpochMaintenance(
            linkers,
            quality,
            context.status(),
            new EncodingErasure(context, linkers)::prepareCompaction);
    peers = new PeerReports(context);
  }

  /** Runs until the thread is interrupted, the lease is lost, or another shuffler may do better. */
  public void publishEpochs() throws InterruptedException {
    try (shards;
        background;
        maintenance;
        acknowledger) {
      Long failingSinceNanos = null;
      while (!resigning) {
        try {
          runStep();
          failingSinceNanos = null;
        } catch (SiteUnavailableException e) {
          LOGGER.warn("Continuing without a site: {}", e.getMessage());
        } catch (IOException | RuntimeException e) {
          clustersInconsistent |= e instanceof LinkJob.ErasedRecordException;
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
    shards.repairShards(current.generation(), background.getUnpublishedGenerations());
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
            && !shards.areLost();
    context.status().setValue("relink_required", usable ? 0 : 1);
    resigning = peers.isHandoverDue(listAwaitedNodes(current, backlog, usable));
    if (resigning) {
      LOGGER.warn("Resigning: another shuffler reaches a site or a linker that this one needs");
      return;
    }
    Generation base =
        current.generation().withInitialKey(context.selectInitialKey(backlog.schedule()));
    EpochPlanner planner = new EpochPlanner(context, backlog, base);
    context.status().reportSchedule(backlog.schedule());
    context.status().setValue("uncovered_sites", planner.listUncoveredSites().size());

    Optional<BackgroundLinkage.Result> result = background.takeResult(planner, usable);
    if (result.isPresent()) {
      publishRelink(current, result.get(), backlog);
      return;
    }
    if (!usable || (shards.areAvailable() && base.getPosition().getMixCount() > 0)) {
      background.startDueTask(current, backlog, usable);
    }
    if (usable && shards.areAvailable()) {
      maintenance.advanceTasks(current, !background.hasTask());
    }
    Optional<EpochPlanner.Cut> cut = usable ? planner.planEpoch() : Optional.empty();
    if (cut.isPresent()
        && (shards.areAvailable() || hasOnlyWithdrawals(planner, cut.get()))
        && System.nanoTime() - nextCutNanos >= 0) {
      buildEpoch(current, planner, cut.get());
      return;
    }
    // A running relink of lost state is the next epoch, and takes no more batches. So is a plan
    // with
    // unacknowledged batches, unless only its sites are missing.
    boolean canReplacePlan = usable && cut.isEmpty();
    if (backlog.isScheduled()
        && (usable || !background.hasTask())
        && (canReplacePlan
            || !backlog.hasUnfinishedPlan()
            || !backlog.listCutWatermarks().isEmpty())) {
      acknowledger.acknowledgeBatches(backlog);
    }
    acknowledger.awaitChange(state);
  }

  /** Returns whether {@code cut} only takes records out of the layout, which needs no linker. */
  private static boolean hasOnlyWithdrawals(EpochPlanner planner, EpochPlanner.Cut cut) {
    List<MixCounts> mix =
        new PendingMix(planner.backlog(), List.of()).countRecords(cut.plan().getWatermarksList());
    return MixCounts.sumCounts(mix).recordCount() == 0;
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
        shards.restartWait();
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
    shards.restartWait();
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
                            > backlog.schedule().countAcknowledgedBatches(site)))
            .flatMap(site -> context.node().network().getNodes(Role.SITE, site).stream())
            .map(NodeDescriptor::name);
    Stream<String> linkers =
        context.listNodes(Role.LINKER).stream()
            .filter(linker -> !shards.areAvailable() && !context.health().isLive(linker));
    return Stream.concat(replicas, linkers).toList();
  }

  /** Builds an epoch. If its batches are acknowledged, it is cut first, and later ones go on. */
  private void buildEpoch(PublishedState current, EpochPlanner planner, EpochPlanner.Cut cut)
      throws IOException, InterruptedException {
    if (!cut.isAcknowledged()) {
      runPlan(current, planner, cut);
      return;
    }
    recordPlan(cut.plan(), planner.backlog().getState());
    try (TaskGroup tasks = new TaskGroup()) {
      // A relink or refit can be published only while no batch is acknowledged.
      if (planner.backlog().isScheduled() && !background.hasTask()) {
        var _ = tasks.startTask(acknowledger::acknowledgeDuringEpoch);
      }
      runPlan(current, planner, cut);
      context.status().setValue("ciphertexts_unavailable", 0);
    } catch (SiteUnavailableException e) {
      context.status().setValue("ciphertexts_unavailable", 1);
      nextCutNanos = System.nanoTime() + RELOAD_INTERVAL.toNanos();
      throw e;
    }
    // The next step must see the last acknowledgement in the watched state.
    control.readState();
  }

  /** Runs the steps after the plan: mix, link, layout and publish. */
  private void runPlan(PublishedState current, EpochPlanner planner, EpochPlanner.Cut cut)
      throws IOException, InterruptedException {
    long startNanos = System.nanoTime();
    Generation base =
        shards.areAvailable() ? prepareEncodings(current, planner, cut) : planner.base();
    ShufflerPlan plan = cut.plan().toBuilder().setBlocks(base.state().getBlocks()).build();

    long mixStartNanos = System.nanoTime();
    Mixer mixer =
        builder
            .mixer()
            .withSource(
                cut.source(),
                () -> {
                  recordPlan(plan, control.getState());
                  Failpoints.hit("shuffler.plan-recorded");
                });
    RowRange range = new RowRange(base, plan.getWatermarksList());
    Generation mixed =
        plan.getShufflesAllRows()
            ? mixer.remixRows(range, plan.getMixesWithdrawnRecords())
            : mixer.mixRows(range, context.deriveMixSeed(plan.getNonce()));
    context.status().recordPhase("mix", mixStartNanos);
    Failpoints.blockThread("shuffler.epoch-mixed");

    Draft draft =
        shards.areAvailable()
            ? builder.linkMixedRows(
                base, current.viewId(), mixed.discloseWithdrawals(plan.getMaxDisclosedCountsMap()))
            : EpochBuilder.removeWithdrawnRows(base, current.viewId(), mixed);

    publishDraft(current, draft, plan, planner.backlog());
    // An epoch without linkers does not restart the wait for their shards.
    if (shards.areAvailable()) {
      shards.restartWait();
    }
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

  /** Records {@code plan}, which is then repeated until it is published. */
  private void recordPlan(ShufflerPlan plan, NetworkState state) {
    control.writeRegisters(
        leaseToken, List.of(LinkageRegisters.createWrite(state, LinkageRegisters.PLAN_KEY, plan)));
    // A repetition of this epoch must see the plan in the watched state.
    control.readState();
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
    shards.restartWait();
    shards.expireCheck();
  }

  private void publishDraft(PublishedState current, Draft draft, ShufflerPlan plan, Backlog backlog)
      throws IOException, InterruptedException {
    Draft assessed = quality.assessDraft(draft, current.generation().state());
    published = null;
    PendingMix mix = new PendingMix(backlog, List.of());
    List<Double> recentRowCounts =
        backlog.isScheduled()
            ? mix.createPolicy().addMix(mix.countRecords(plan.getWatermarksList()))
            : LinkageRegisters.parseState(backlog.getState()).getRecentRowCountsList();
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

    context.status().reportEpoch(state, quality.getQuality(state.generation().state()));
  }
}
