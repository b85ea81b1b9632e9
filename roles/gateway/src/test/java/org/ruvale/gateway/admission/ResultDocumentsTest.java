package org.ruvale.gateway.admission;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.ruvale.wire.ControlEpoch;
import org.ruvale.wire.ControlLinkageEstimates;
import tools.jackson.databind.JsonNode;

class ResultDocumentsTest {
  /** The epochs of release 0.2.0 have estimates. */
  @Test
  void withholdsTheLinkageEstimatesOfAnEpoch() {
    ControlEpoch.Builder epoch =
        createEpoch(1).setLinkage(ControlLinkageEstimates.newBuilder().setRecallPermille(970));

    assertThat(describeEpoch(epoch).required("linkage").isNull()).isTrue();
  }

  @ExpectedToFail(value = "Batch times are public", withExceptions = AssertionError.class)
  @Test
  void freshnessDoesNotShowABatchOfOnePerson() {
    assertThat(describeEpoch(createEpoch(2)).required("freshness"))
        .isEqualTo(describeEpoch(createEpoch(1)).required("freshness"));
  }

  private static JsonNode describeEpoch(ControlEpoch.Builder epoch) {
    return ResultDocuments.describeEpoch(epoch.build(), List.of("registry"));
  }

  /** Returns an epoch in which each batch after the first has one row. */
  private static ControlEpoch.Builder createEpoch(int batchCount) {
    ControlEpoch.Builder epoch = ControlEpoch.newBuilder().setCutAtMillis(86_400_000);
    epoch
        .addWatermarksBuilder()
        .setSite("registry")
        .setBatchCount(batchCount)
        .setRowCount(1000 + batchCount)
        .setCommittedAtMillis(60_000L * batchCount);
    return epoch;
  }
}
