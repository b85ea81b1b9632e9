package org.ruvale.site.log;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Longs;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.ruvale.site.log.RecordIndex.IndexedRowGroup;

class RecordIndexTest {
  @Test
  void findsEveryRowOfRepeatedKeysInSortedAndUnsortedGroups() {
    var random = new Random(1);
    for (int trial = 0; trial < 5_000; trial++) {
      long[] keys = random.longs(1 + random.nextInt(12), -8, 8).toArray();
      long[] fileKeys = random.longs(random.nextInt(25), -12, 12).sorted().toArray();
      boolean isSorted = random.nextBoolean();
      if (isSorted) {
        Arrays.sort(keys);
      }
      var group =
          new IndexedRowGroup(
              null, keys, new BitSet(), new BitSet(), new BitSet(), new BitSet(), isSorted);

      assertThat(group.findRows(fileKeys).stream().toArray())
          .isEqualTo(
              IntStream.range(0, keys.length)
                  .filter(row -> Longs.contains(fileKeys, keys[row]))
                  .toArray());
    }
  }
}
