package org.ruvale.controlclient;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.ruvale.wire.ControlEpoch;
import org.ruvale.wire.ControlWatermark;

class ControlDigestsTest {
  /** The digest keys the noise, so two epochs with different answers must not share it. */
  @Test
  void epochContentChangesWithTheLayoutAndWithEachSitesBatches() {
    assertThat(
            Stream.of(
                createEpoch("layout", "a", "b"),
                createEpoch("other", "a", "b"),
                createEpoch("layout", "c", "b"),
                createEpoch("layout", "a", "c"),
                createEpoch("layout", "b", "a")))
        .map(epoch -> ControlDigests.hashEpochContent(epoch).asReadOnlyByteBuffer())
        .doesNotHaveDuplicates();
  }

  private static ControlEpoch createEpoch(String layout, String northBatch, String southBatch) {
    return ControlEpoch.newBuilder()
        .setLayoutDigest(ControlDigests.hashLayout(ByteString.copyFromUtf8(layout)))
        .addWatermarks(createWatermark("north", northBatch))
        .addWatermarks(createWatermark("south", southBatch))
        .build();
  }

  private static ControlWatermark createWatermark(String site, String batch) {
    return ControlWatermark.newBuilder()
        .setSite(site)
        .setChainedDigest(
            ControlDigests.chainBatch(ByteString.EMPTY, ByteString.copyFromUtf8(batch), 1))
        .build();
  }
}
