package org.ruvale.engine;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.hash.HashCode;
import java.io.IOException;
import java.util.BitSet;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.ruvale.config.Committee;
import org.ruvale.engine.column.Column;
import org.ruvale.engine.column.SliceShareCache;
import org.ruvale.engine.layout.Chunk;
import org.ruvale.engine.layout.PermutationTest;
import org.ruvale.engine.layout.Slice;
import org.ruvale.wire.ControlEpoch;
import org.ruvale.wire.ControlWatermark;

class ShareInventoryTest {
  private final SliceShareCache cache = new SliceShareCache(1 << 20);

  @Test
  void sharesOfAnEpochWithAnExcludedSiteAnswerOnlyEpochsWithoutThatSite() throws IOException {
    List<Chunk> chunks = PermutationTest.createLayoutChunks();
    Slice slice = chunks.getFirst().slices().getFirst();

    createInventory(chunks, 2, "west")
        .publishEntry(0, slice, new SliceShareCache.Entry(1, List.of()));

    assertThat(createInventory(chunks, 1, "").hasPlanes(0, slice)).isFalse();
    assertThat(createInventory(chunks, 3, "west").hasPlanes(0, slice)).isTrue();
    assertThat(createInventory(chunks, 4, "north").hasPlanes(0, slice)).isFalse();
  }

  private ShareInventory createInventory(
      List<Chunk> chunks, long epochNumber, String excludedSite) {
    var epoch = ControlEpoch.newBuilder().setNumber(epochNumber);
    for (String site : List.of("north", "west")) {
      epoch.addWatermarks(
          ControlWatermark.newBuilder()
              .setSite(site)
              .setRowCount(9)
              .setExcluded(site.equals(excludedSite)));
    }
    List<Column> columns = List.of(new Column(null, HashCode.fromInt(1), 0));
    return new ShareInventory(
        cache,
        new LeasedChunks(
            new LoadedQuery(
                null,
                new Committee(List.of("a", "b", "c"), List.of(0, 1, 2)),
                null,
                epoch.build(),
                null,
                null,
                columns,
                null,
                new BitSet(),
                null),
            chunks,
            1,
            64,
            null),
        List.of());
  }
}
