package org.ruvale.shuffler.epoch;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.security.SecureRandom;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.function.LongPredicate;
import org.ruvale.protocol.node.Failpoints;
import org.ruvale.protocol.wire.ShufflerGeneration;
import org.ruvale.shuffler.ledger.Generation;
import org.ruvale.shuffler.linkers.ClusterSet;
import org.ruvale.shuffler.linkers.LinkJob;
import org.ruvale.shuffler.linkers.LinkerFleet;
import org.ruvale.shuffler.linkers.View;
import org.ruvale.shuffler.mix.MixBoundaries;
import org.ruvale.shuffler.mix.Mixer;

/** Computes the clusters of the next epoch: incrementally, or from scratch in the background. */
public record EpochBuilder(
    Mixer mixer, LinkerFleet linkers, ModelSelector models, LinkageStatus status) {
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

  public static ByteString createNonce() {
    byte[] nonce = new byte[16];
    RANDOM.nextBytes(nonce);
    return ByteString.copyFrom(nonce);
  }

  public static long createGenerationId() {
    return RANDOM.nextLong();
  }

  EpochBuilder withFirstMixCallback(Runnable callback) {
    return new EpochBuilder(mixer.withFirstMixCallback(callback), linkers, models, status);
  }

  /** Returns a builder whose jobs use only a fraction of the linkers' workers. */
  EpochBuilder withWorkerFraction(double fraction) {
    LinkerFleet limited = linkers.withWorkerFraction(fraction);
    return new EpochBuilder(mixer, limited, new ModelSelector(limited, status), status);
  }

  /**
   * Mixes the rows of a small network again, as a new generation of a network that has grown to
   * {@code networkRowCount} rows. It has no model, so {@link #linkNewRows} clusters all of it.
   */
  public Generation replaceEncodings(
      Generation small, LongPredicate isIncluded, long networkRowCount)
      throws IOException, InterruptedException {
    Generation empty =
        Generation.createEmpty(createGenerationId(), small.state().getKeyVersion())
            .withBlocks(small.state().getBlocks());
    MixBoundaries boundaries = mixer.planReplay(empty, small).withNetworkRowCount(networkRowCount);
    return mixer.sendMixes(empty, boundaries, createNonce(), isIncluded);
  }

  /** Mixes the rows up to {@code rowCounts}, and links the records that they touch. */
  public Draft linkNewRows(
      Generation base, long baseViewId, List<Integer> rowCounts, ByteString nonce)
      throws IOException, InterruptedException {
    long startNanos = System.nanoTime();
    Generation next = mixer.mixRows(base, rowCounts, nonce, _ -> true);
    status.recordPhase("mix", startNanos);
    startNanos = System.nanoTime();
    View view = View.createIncremental(next, base.state(), baseViewId);
    if (ModelSelector.isModelOutgrown(next, next.countRows())) {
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
   * Returns a task that links the rows of {@code published} from scratch in an empty generation. It
   * keeps the model, so recovering lost state changes no person.
   *
   * @param isIncluded can leave out the rows that are known to be replaced or withdrawn
   */
  public Callable<Draft> prepareRelink(
      Generation empty, Generation published, LongPredicate isIncluded) {
    MixBoundaries boundaries = mixer.planReplay(empty, published);
    return () -> {
      Generation generation = mixer.sendMixes(empty, boundaries, createNonce(), isIncluded);
      Failpoints.hit("shuffler.relink-mixed");
      ClusterSet clusters = LinkJob.computeClusters(linkers, View.createComplete(generation));
      return new Draft(generation, clusters, new int[0], 0);
    };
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

  /** Brings the result of a relink or refit up to the rows of the {@code published} generation. */
  public Draft catchUp(Draft result, Generation published)
      throws IOException, InterruptedException {
    Generation base = result.generation();
    Generation next =
        base.getPosition().getGeneration() == published.getPosition().getGeneration()
            ? published.withModelOf(base.state())
            : mixer.sendMixes(
                base.withBlocks(published.state().getBlocks()),
                mixer.planReplay(base, published),
                createNonce(),
                _ -> true);
    next.rollBackLedger();
    View view = View.createIncremental(next, base.state(), 0);
    ClusterSet clusters = LinkJob.computeClusters(linkers, view);
    clusters.addUnchangedClusters(result.clusters(), view.removedSerials());
    return new Draft(next, clusters, new int[0], view.message().getViewId());
  }
}
