package org.ruvale.shuffler.epoch;

import java.io.IOException;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.ruvale.protocol.config.Role;
import org.ruvale.protocol.control.ControlClient;
import org.ruvale.protocol.control.ControlException;
import org.ruvale.protocol.control.NetworkState;
import org.ruvale.protocol.node.Failpoints;
import org.ruvale.protocol.wire.ControlWatermark;
import org.ruvale.protocol.wire.ShufflerGeneration;
import org.ruvale.protocol.wire.ShufflerPlan;
import org.ruvale.shuffler.epoch.EpochBuilder.Draft;
import org.ruvale.shuffler.ledger.Generation;
import org.ruvale.shuffler.linkers.LinkerFleet;
import org.ruvale.shuffler.linkers.ShardRepairer;
import org.ruvale.shuffler.linkers.Shards;
import org.ruvale.shuffler.mix.Mixer;
import org.ruvale.shuffler.mix.SiteClient;
import org.ruvale.shuffler.mix.SiteUnavailableException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The lease holder's loop: it turns committed batches into epochs, and keeps the linkers repaired.
 * Only the publication changes anything that others rely on, so any step can fail and be repeated.
 */
public final class EpochPublisher {
  private static final Logger LOGGER = LoggerFactory.getLogger(EpochPublisher.class);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(250);
  private static final Duration REPAIR_INTERVAL = Duration.ofSeconds(1);

  /** After failing for so many leases the holder resigns: its own links or disk may be at fault. */
  private static final long MAX_FAILING_LEASE_COUNT = 5;

  private final ShufflerContext context;
  private final ControlClient control;
  private final long leaseToken;
  private final SiteClient sites;
  private final PendingRecords pendingRecords;
  private final EpochBuilder builder;
  private final EpochCommitter committer;
  private final ShardRepairer repairer;
  private final BackgroundLinkage background;

  private @Nullable PublishedState published;
  private boolean clustersInconsistent;
  private boolean shardsAvailable = true;
  private long shardsSeenNanos = System.nanoTime();
  private long lastRepairNanos = System.nanoTime() - REPAIR_INTERVAL.toNanos();

  public EpochPublisher(ShufflerContext context, long leaseToken) {
    this.context = context;
    this.leaseToken = leaseToken;
    control = context.control();
    sites = new SiteClient(context.node()::network, control::getState, context.health());
    pendingRecords = new PendingRecords(sites::pullTokens);
    LinkerFleet linkers =
        new LinkerFleet(() -> context.listNodes(Role.LINKER), context.health(), leaseToken);
    byte[] mixKey = context.node().keys().deriveKey("mix permutation");
    builder =
        new EpochBuilder(
            new Mixer(sites, linkers, mixKey, Mixer.DEFAULT_MAX_MIX_ROWS),
            linkers,
            new ModelSelector(linkers, context.status()),
            context.status());
    committer = new EpochCommitter(context, leaseToken);
    repairer =
        new ShardRepairer(linkers, Duration.ofSeconds(context.getSettings().linkerGraceSeconds()));
    background = new BackgroundLinkage(context, builder, sites);
  }

  /** Runs until the thread is interrupted, the lease is lost, or failures persist. */
  public void publishEpochs() throws InterruptedException {
    try (repairer;
        background) {
      Long failingSinceNanos = null;
      while (true) {
        try {
          runStep();
          failingSinceNanos = null;
        } catch (SiteUnavailableException e) {
          LOGGER.warn("Continuing without a site: {}", e.getMessage());
        } catch (IOException | RuntimeException e) {
          failingSinceNanos = failingSinceNanos == null ? System.nanoTime() : failingSinceNanos;
          LOGGER.warn("Building an epoch failed", e);
          if ((e instanceof ControlException refusal && refusal.hasCode(ControlException.FENCED))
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
    PublishedState current = published;
    if (current == null
        || control.getState().latestEpoch().getNumber() > current.epoch().getNumber()) {
      published = null;
      current = PublishedState.loadLatest(context);
      setPublished(current);
    }
    Optional<Draft> result = background.takeResult();
    if (result.isPresent()) {
      Draft draft = builder.catchUp(result.get(), current.generation());
      publishDraft(current, draft, current.epoch().getWatermarksList());
      clustersInconsistent = false;
      lastRepairNanos -= REPAIR_INTERVAL.toNanos();
      return;
    }
    repairShards(current.generation());
    boolean usable =
        current.hasLedger()
            && !clustersInconsistent
            && (shardsAvailable || !context.isLost(Role.LINKER, shardsSeenNanos));
    if (!usable || (shardsAvailable && current.generation().getPosition().getMixCount() > 0)) {
      background.startDueTask(current, usable);
    }
    NetworkState state = control.getState();
    Optional<ShufflerPlan> plan =
        usable && shardsAvailable ? planEpoch(current, state) : Optional.empty();
    if (plan.isPresent()) {
      publishPlan(current, plan.get(), state);
    } else {
      control.awaitState(newer -> !newer.heads().equals(state.heads()), POLL_INTERVAL);
      if (Thread.interrupted()) {
        throw new InterruptedException();
      }
    }
  }

  private Optional<ShufflerPlan> planEpoch(PublishedState current, NetworkState state)
      throws IOException, InterruptedException {
    Generation base = current.generation().withInitialKey(sites.getNewestKeyVersion());
    EpochPlanner planner =
        new EpochPlanner(
            context.node().network(),
            state,
            sites::isAvailable,
            context.getSettings().abandonedSites(),
            context.node().clock().millis());
    context.status().reportBlockingSites(planner.listBlockingSites());
    return planner.planEpoch(
        (siteIndex, endRow) -> pendingRecords.countRecords(base, siteIndex, endRow),
        control::listBatches);
  }

  /** Records that linkers may know the mixes of {@code plan}; until then it is freely replaced. */
  private void recordPlan(ShufflerPlan plan, NetworkState state, ShufflerPlan recordedPlan) {
    if (!plan.equals(recordedPlan)) {
      control.writeRegisters(
          leaseToken,
          List.of(LinkageRegisters.createWrite(state, LinkageRegisters.PLAN_KEY, plan)));
    }
    Failpoints.hit("shuffler.plan-recorded");
  }

  private void publishPlan(PublishedState current, ShufflerPlan plan, NetworkState state)
      throws IOException, InterruptedException {
    long startNanos = System.nanoTime();
    ShufflerPlan recordedPlan = LinkageRegisters.parsePlan(state);
    Generation base = current.generation().withInitialKey(sites.getNewestKeyVersion());
    List<Integer> rowCounts =
        plan.getWatermarksList().stream()
            .map(watermark -> Math.toIntExact(watermark.getRowCount()))
            .toList();
    long rowCount = Generation.sumRowCounts(rowCounts);
    boolean isRelinkDue = base.hasOutgrownEncodings(base.countRows());
    if (plan.hasBlocks()) {
      base = base.withBlocks(plan.getBlocks());
    } else if (base.usesCoarseBlocks() || ModelSelector.isModelOutgrown(base, rowCount)) {
      base = sites.estimateStrangers(base, rowCounts).map(base::withBlocksFor).orElse(base);
    }
    ShufflerPlan surveyedPlan = plan.toBuilder().setBlocks(base.state().getBlocks()).build();
    // While the old rows are few. Without all sites, a background relink does this later.
    if (base.hasOutgrownEncodings(rowCount)
        && !isRelinkDue
        && sites.areAvailable(base.state().getRowCountsList())) {
      base = builder.replaceEncodings(base, current.editor().createLiveRowFilter(), rowCount);
    }
    Draft draft =
        builder
            .withFirstMixCallback(() -> recordPlan(surveyedPlan, state, recordedPlan))
            .linkNewRows(base, current.viewId(), rowCounts, plan.getNonce());
    publishDraft(current, draft, plan.getWatermarksList());
    LOGGER.info(
        "Published epoch {} with {} new records in {} ms",
        plan.getEpochNumber(),
        draft.generation().getPosition().getSerialCount() - base.getPosition().getSerialCount(),
        context.status().recordPhase("epoch", startNanos));
  }

  private void publishDraft(PublishedState current, Draft draft, List<ControlWatermark> watermarks)
      throws IOException, InterruptedException {
    published = null;
    try (var _ = context.files().suspendExpiry()) {
      setPublished(committer.publishDraft(current, draft, watermarks));
    } catch (EpochCommitter.InconsistentClustersException e) {
      clustersInconsistent = true;
      throw e;
    }
    // The next step must see its own publication in the watched state.
    control.readState();
  }

  private void setPublished(PublishedState state) {
    published = state;
    pendingRecords.discardPublishedRows(state.generation());
    shardsSeenNanos = System.nanoTime();
    context.status().setValue("epoch", state.epoch().getNumber());
    ShufflerGeneration generation = state.generation().state();
    context.status().setValue("key_version", generation.getKeyVersion());
    context.status().setValue("narrow_blocks", generation.getBlocks().getNarrow() ? 1 : 0);
    context.status().setValue("stale_blocks", generation.getHasStaleBlocks() ? 1 : 0);
    context.status().setValue("model_version", state.epoch().getModelVersion());
    context.status().reportLayout(state.editor().listSegments());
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
