package org.ruvale.linker.search;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.ruvale.linkage.LinkageModel;
import org.ruvale.wire.LinkerPosition;
import org.ruvale.wire.LinkerView;

class LargeViewTest {
  private static final int SERIAL_COUNT = 600_000_000;

  @Test
  void removalsOfOver536MillionSerialsReachALinkerInMessagesOfUnder64Megabytes() {
    List<Integer> earlierSerials = List.of(0, (1 << 28) - 1, 1 << 28, 1 << 29, SERIAL_COUNT - 1);
    BitSet removedSerials = new BitSet();
    earlierSerials.forEach(removedSerials::set);
    removedSerials.set(7);
    LinkerView message =
        LinkerView.newBuilder()
            .setViewId(1)
            .setBaseViewId(3)
            .setPosition(LinkerPosition.newBuilder().setSerialCount(SERIAL_COUNT))
            .setFirstNewSerial(SERIAL_COUNT)
            .setModel(ByteString.copyFrom(LinkageModel.createDefault(1000).toBytes()))
            .addNewRemovals(7)
            .build();

    Map<Long, View> views = new HashMap<>();
    for (LinkerView request :
        new org.ruvale.shuffler.linkers.View(message, removedSerials).listOpeningRequests()) {
      assertThat(request.getSerializedSize()).isLessThan(64 << 20);
      views.put(request.getViewId(), new View(request, views.get(request.getBaseViewId())));
    }

    View view = requireNonNull(views.get(1L));
    assertThat(earlierSerials).noneMatch(view::isLive).noneMatch(view::wasLive);
    assertThat(List.of(1, (1 << 28) + 1, SERIAL_COUNT - 2)).allMatch(view::isLive);
    assertThat(view.wasLive(7)).isTrue();
    assertThat(view.isLive(7)).isFalse();
  }
}
