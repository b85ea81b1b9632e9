package org.ruvale.gateway.admission;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.ruvale.protocol.wire.ControlEpoch;
import org.ruvale.protocol.wire.ControlLinkageEstimates;
import tools.jackson.databind.JsonNode;

class LinkageReportTest {
  @Test
  void warnsAboveTwoPercentInEitherDirection() {
    assertThat(describeError(20).toString())
        .isEqualTo(
            "{\"estimated_precision\":0.99,\"estimated_recall\":0.97,\"estimated_person_count_error\":0.02}");
    assertThat(describeError(25).path("warning").asString()).contains("2.5% too many");
    assertThat(describeError(-30).path("warning").asString()).contains("3.0% too few");
  }

  @Test
  void isNullForAnEpochWithoutEstimates() {
    assertThat(LinkageReport.describeLinkage(ControlEpoch.getDefaultInstance()).isNull()).isTrue();
  }

  private static JsonNode describeError(int permille) {
    return LinkageReport.describeLinkage(
        ControlEpoch.newBuilder()
            .setLinkage(
                ControlLinkageEstimates.newBuilder()
                    .setPrecisionPermille(990)
                    .setRecallPermille(970)
                    .setPersonCountErrorPermille(permille))
            .build());
  }
}
