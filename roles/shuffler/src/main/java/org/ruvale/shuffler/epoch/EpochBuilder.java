package org.ruvale.shuffler.epoch;

import java.io.IOException;
import java.security.SecureRandom;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import org.ruvale.node.Failpoints;
import org.ruvale.shuffler.ledger.Generation;
import org.ruvale.shuffler.linkers.ClusterSet;
import org.ruvale.shuffler.linkers.LinkJob;
import org.ruvale.shuffler.linkers.LinkerClient;
import org.ruvale.shuffler.linkers.View;
import org.ruvale.shuffler.mix.EncodingSource;
import org.ruvale.shuffler.mix.Mixer;
import org.ruvale.shuffler.mix.RowRange;
import org.ruvale.wire.ControlWatermark;
import org.ruvale.wire.ShufflerGeneration;

/** Computes the clusters of the next epoch: incrementally, or from scratch in the background. */
public record EpochBuilder(
    Mixer mixer, LinkerClient linkers, ModelSelector models, LinkageStatus status) {
  private static final SecureRandom RANDOM = new SecureRandom();

  /**
   * Clusters at a position of a generation.
   *
   * @param clusters those that may differ from the published persons
   * @param removedSerials the records to take out of the published persons
   * @param viewId the view that the next epoch's view can extend, or 0
   */
  public record Draft(
      Generation generation, ClusterSet clusters, int[] removedSerials, long viewId) {}

  public static long createGenerationId() {
    return RANDOM.nextLong();
  }

  /** Returns a builder that reads the rows from {@code source}. */
  public EpochBuilder withSource(EncodingSource source) {
    return new EpochBuilder(mixer.withSource(source, () -> {}), linkers, models, status);
  }

  /** Returns a builder whose jobs use only a fraction of the linkers' workers. */
  EpochBuilder withWorkerFraction(double fraction) {
    LinkerClient limited = linkers.withWorkerFraction(fraction);
    return new EpochBuilder(mixer, limited, new ModelSelector(limited), status);
  }

  /**
   * Mixes the rows of a small network again, as a new generation of a network that has grown to
   * {@code networkRowCount} rows. It has no model, so {@link #linkMixedRows} clusters all of it.
   */
  public Generation replaceEncodings(Generation small, long networkRowCount)
      throws IOException, InterruptedException {
    Generation empty =
        Generation.createEmpty(createGenerationId(), small.state().getKeyVersion())
            .withBlocks(small.state().getBlocks())
            .withSalt(small.state().getSalt());
    return mixer.remixRows(
        new RowRange(
            empty,
            small.state().getRowCountsList(),
            networkRowCount,
            small.state().getDeferredRowsList()));
  }

  /** Returns the base of {@code range}, with the blocks that a small network needs at its end. */
  static Generation selectBlocks(RowRange range, EncodingSource source)
      throws IOException, InterruptedException {
    Generation base = range.base();
    return base.usesCoarseBlocks() || ModelSelector.isRefitDue(base, range.networkRowCount())
        ? range.estimateCollisions(source).map(base::withBlocksFor).orElse(base)
        : base;
  }

  /** Links the records that the mixes from {@code base} up to {@code mixed} touch. */
  public Draft linkMixedRows(Generation base, long baseViewId, Generation mixed)
      throws IOException, InterruptedException {
    long startNanos = System.nanoTime();
    Generation next = mixed;
    View view = View.createIncremental(next, base.state(), baseViewId);
    if (ModelSelector.isRefitDue(next, next.getNetworkSize())) {
      View completeView = View.createComplete(next);
      next =
          next.withModelOf(models.selectModel(next, completeView, next.state().getModelRevision()));
      if (!next.state().getModel().equals(base.state().getModel())) {
        view = completeView.withModel(next.state().getModel());
      }
    }
    ClusterSet clusters = LinkJob.computeClusters(linkers, view);
    status.recordPhase("link", startNanos);
    Failpoints.hit("shuffler.linked");
    int[] removedSerials =
        next.ledger().getRemovals(base.state().getRemovalCount(), next.state().getRemovalCount());
    return new Draft(next, clusters, removedSerials, view.message().getViewId());
  }

  /**
   * Returns the draft of {@code mixed}, which only adds undisclosed withdrawals to {@code base}.
   */
  static Draft removeWithdrawnRows(Generation base, long baseViewId, Generation mixed) {
    int[] removedSerials =
        mixed.ledger().getRemovals(base.state().getRemovalCount(), mixed.state().getRemovalCount());
    return new Draft(mixed, new ClusterSet(), removedSerials, baseViewId);
  }

  /**
   * Links the rows of {@code range} from scratch, in its empty generation. That keeps its model
   * unless a refit is due, so recovering lost state changes no person. Only the sites' rows decide
   * which records are live, so it also repairs a wrong layout.
   */
  public Draft relinkRows(RowRange range) throws IOException, InterruptedException {
    Generation generation = mixer.remixRows(range);
    Failpoints.hit("shuffler.relink-mixed");
    if (ModelSelector.isRefitDue(generation, generation.getNetworkSize())) {
      generation =
          generation.withModelOf(
              models.selectModel(
                  generation,
                  View.createComplete(generation),
                  generation.state().getModelRevision()));
    }
    ClusterSet clusters = LinkJob.computeClusters(linkers, View.createComplete(generation));
    return new Draft(generation, clusters, new int[0], 0);
  }

  /** Returns a task that clusters all records under a new model. It does not use the ledger. */
  public Callable<Draft> prepareRefit(Generation generation, int modelRevision) {
    generation.rollBackLedger();
    View view = View.createComplete(generation);
    return () -> {
      ShufflerGeneration state = models.selectModel(generation, view, modelRevision);
      ClusterSet clusters = LinkJob.computeClusters(linkers, view.withModel(state.getModel()));
      return new Draft(generation.withModelOf(state), clusters, new int[0], 0);
    };
  }

  /**
   * Brings the result of a relink up to {@code watermarks}, or that of a refit up to {@code
   * published}.
   */
  public Draft catchUp(Draft result, Generation published, List<ControlWatermark> watermarks)
      throws IOException, InterruptedException {
    Generation base = result.generation();
    Generation withBlocks =
        published.state().getBlocks().getNarrow()
            ? base.withBlocks(published.state().getBlocks())
            : base;
    Generation next =
        base.getPosition().getGeneration() == published.getPosition().getGeneration()
            ? published.withModelOf(base.state())
            : mixer.remixRows(new RowRange(withBlocks, watermarks));
    if (published.getUndisclosedWithdrawals().isEmpty()) {
      next = next.discloseWithdrawals(Map.of());
    }
    next.rollBackLedger();
    View view = View.createIncremental(next, base.state(), 0);
    ClusterSet clusters = LinkJob.computeClusters(linkers, view);
    clusters.addUnchangedClusters(result.clusters(), view.removedSerials());
    return new Draft(next, clusters, new int[0], view.message().getViewId());
  }
}
