package org.ruvale.gateway.admission;

import java.util.List;
import org.ruvale.admission.AdmittedPlans;
import org.ruvale.admission.WarmUpQueries;
import org.ruvale.wire.ControlEpoch;
import org.ruvale.wire.ControlQuery;

/** Loads the compiler's and the results' classes, which would delay the first query by a second. */
public final class GatewayWarmUp {
  private GatewayWarmUp() {}

  /** Compiles typical queries, and returns their results with all cells suppressed. */
  public static List<byte[]> buildResults() {
    return WarmUpQueries.compileQueries().stream()
        .map(compiled ->
            ResultDocuments.buildResult(
                compiled,
                ControlQuery.newBuilder().setPlanDigest(AdmittedPlans.getDigest(compiled)).build(),
                ControlEpoch.getDefaultInstance(),
                new long[compiled.plan().getOutputLength()]))
        .toList();
  }
}
