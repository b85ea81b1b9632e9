package org.ruvale.shuffler.epoch;

import io.grpc.StatusRuntimeException;
import java.io.IOException;
import java.util.List;
import org.ruvale.protocol.wire.LinkerFitRequest;
import org.ruvale.protocol.wire.LinkerFitResponse;
import org.ruvale.protocol.wire.ShufflerGeneration;
import org.ruvale.shuffler.ledger.Generation;
import org.ruvale.shuffler.linkers.LinkJob;
import org.ruvale.shuffler.linkers.LinkerFleet;
import org.ruvale.shuffler.linkers.View;

/**
 * Selects the linkage model and estimates the quality of the links, without labels. A small network
 * gets a model fitted to its data. A large one gets the default model until an operator asks for a
 * refit, since each new model means clustering all records again.
 */
public record ModelSelector(LinkerFleet linkers, LinkageStatus status) {
  private static final int MAX_SURVEYED_RECORD_COUNT = 300_000;

  /** Returns whether the records have grown enough since {@code earlierCount} to look again. */
  static boolean hasGrown(int recordCount, int earlierCount) {
    return recordCount > earlierCount && recordCount >= 1.25 * earlierCount;
  }

  /** Returns whether an epoch must select the model anew. That is cheap: few records are old. */
  static boolean isModelOutgrown(Generation generation, long rowCount) {
    long maxRowCount = generation.state().getModelMaxRowCount();
    return generation.state().getModel().isEmpty() || (maxRowCount > 0 && rowCount > maxRowCount);
  }

  /** Returns the state of {@code generation} with the model for its complete {@code view}. */
  ShufflerGeneration selectModel(Generation generation, View view, int modelRevision)
      throws IOException, InterruptedException {
    LinkerFitResponse response = fitModel(generation, List.of());
    if (response.getMaxRowCount() > 0 || modelRevision > 0) {
      response = fitModel(generation, collectStatistics(view.withModel(response.getModel())));
    }
    // The estimates describe the previous model, so the next background task is a survey.
    status.setValue("surveyed_records", 0);
    return generation.state().toBuilder()
        .setModel(response.getModel())
        .setModelMaxRowCount(response.getMaxRowCount())
        .setMaxSmallRowCount(
            Math.max(generation.state().getMaxSmallRowCount(), response.getMaxSmallRowCount()))
        .setModelRevision(modelRevision)
        .build();
  }

  /** Reports the estimated quality for a complete view. */
  void surveyRecords(Generation generation, View view) throws IOException, InterruptedException {
    status.reportQuality(fitModel(generation, collectStatistics(view)).getQualityMap());
    status.setValue("surveyed_records", view.countLiveRecords());
  }

  private List<Long> collectStatistics(View view) throws IOException, InterruptedException {
    int samplingInterval =
        Math.max(1, Math.ceilDiv(view.countLiveRecords(), MAX_SURVEYED_RECORD_COUNT));
    return LinkJob.collectStatistics(linkers, view, samplingInterval);
  }

  private LinkerFitResponse fitModel(Generation generation, List<Long> statistics)
      throws IOException {
    LinkerFitRequest request =
        LinkerFitRequest.newBuilder()
            .addAllStatistics(statistics)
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
