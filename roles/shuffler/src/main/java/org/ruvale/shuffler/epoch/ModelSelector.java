package org.ruvale.shuffler.epoch;

import io.grpc.StatusRuntimeException;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.ruvale.shuffler.ledger.Generation;
import org.ruvale.shuffler.linkers.LinkJob;
import org.ruvale.shuffler.linkers.LinkerClient;
import org.ruvale.shuffler.linkers.View;
import org.ruvale.wire.LinkerFitRequest;
import org.ruvale.wire.LinkerFitResponse;
import org.ruvale.wire.ShufflerGeneration;

/**
 * Selects the linkage model and estimates the quality of the links, without labels. A small network
 * gets a model fitted to its data. A large one gets the default model with its surnames' skew,
 * until an operator asks for a refit, since each new model means clustering all records again.
 */
public record ModelSelector(LinkerClient linkers) {
  private static final int MAX_SAMPLED_RECORD_COUNT = 300_000;

  /** Returns whether an epoch must select the model anew. That is cheap: few records are old. */
  static boolean isRefitDue(Generation generation, long rowCount) {
    long maxRowCount = generation.state().getModelMaxRowCount();
    return generation.state().getModel().isEmpty() || (maxRowCount > 0 && rowCount > maxRowCount);
  }

  /** Returns the state of {@code generation} with the model for its complete {@code view}. */
  ShufflerGeneration selectModel(Generation generation, View view, int modelRevision)
      throws IOException, InterruptedException {
    LinkerFitResponse response = fitModel(generation, List.of(), false);
    int stepCount = Math.max(response.getFitStepCount(), modelRevision > 0 ? 1 : 0);
    for (int step = 0; step < Math.max(1, stepCount); step++) {
      List<Long> statistics = collectStatistics(view.withModel(response.getModel()));
      response = fitModel(generation, statistics, stepCount == 0);
    }

    return generation.state().toBuilder()
        .setModel(response.getModel())
        .setModelMaxRowCount(response.getMaxRowCount())
        .setMaxSmallRowCount(
            Math.max(generation.state().getMaxSmallRowCount(), response.getMaxSmallRowCount()))
        // The limit is that of the oldest encodings, until a relink replaces them.
        .setMaxMidSizeRowCount(
            generation.state().getMaxMidSizeRowCount() > 0
                ? generation.state().getMaxMidSizeRowCount()
                : response.getMaxMidSizeRowCount())
        .setModelRevision(modelRevision)
        .build();
  }

  /** Returns the linkers' estimates for a generation and its complete {@code view}. */
  Map<String, Double> estimateQuality(Generation generation, View view)
      throws IOException, InterruptedException {
    return fitModel(generation, collectStatistics(view), false).getQualityMap();
  }

  private List<Long> collectStatistics(View view) throws IOException, InterruptedException {
    int samplingInterval =
        Math.max(1, Math.ceilDiv(view.countLiveRecords(), MAX_SAMPLED_RECORD_COUNT));
    return LinkJob.collectStatistics(linkers, view, samplingInterval);
  }

  private LinkerFitResponse fitModel(
      Generation generation, List<Long> statistics, boolean fitsOnlySurnameSkew)
      throws IOException {
    LinkerFitRequest request =
        LinkerFitRequest.newBuilder()
            .addAllStatistics(statistics)
            .setFitsOnlySurnameSkew(fitsOnlySurnameSkew)
            .setNetworkRowCount(generation.getNetworkSize())
            .setRecordCount(generation.countLiveRecords())
            .setHiddenRelativeShare(generation.state().getBlocks().getHiddenRelativeShare())
            .build();
    IOException failure = new IOException("No linker can fit the model");
    for (String linker : linkers.listLiveLinkers()) {
      try {
        return linkers.callLinker(linker, stub -> stub.fitModel(request));
      } catch (StatusRuntimeException e) {
        failure.addSuppressed(e);
      }
    }
    throw failure;
  }
}
