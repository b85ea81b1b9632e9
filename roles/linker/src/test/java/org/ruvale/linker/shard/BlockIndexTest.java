package org.ruvale.linker.shard;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BlockIndexTest {
  private record Entry(int key, int serial) {}

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void equalsAListUnderAppendsAndTruncations(long seed) {
    Random random = new Random(seed);
    int[] keys =
        IntStream.concat(
                IntStream.of(0, -1, Integer.MIN_VALUE, Integer.MAX_VALUE), random.ints(500))
            .toArray();
    BlockIndex index = new BlockIndex();
    List<Entry> expected = new ArrayList<>();
    int serialCount = 0;
    for (int step = 0; step < 100; step++) {
      if (random.nextInt(8) == 0) {
        int retainedCount = random.nextInt(serialCount / 2, serialCount + 1);
        index.truncateTo(retainedCount);
        expected.removeIf(entry -> entry.serial() >= retainedCount);
        serialCount = retainedCount;
      }
      long[] entries = new long[random.nextInt(1 << random.nextInt(12))];
      for (int i = 0; i < entries.length; i++) {
        // Skewed keys, and up to three entries for each serial, which can repeat a key.
        Entry entry =
            new Entry(keys[random.nextInt(1 + random.nextInt(keys.length))], serialCount + i / 3);
        expected.add(entry);
        entries[i] = SortedRun.packEntry(entry.key(), entry.serial());
      }
      index.addEntries(entries);
      serialCount += Math.ceilDiv(entries.length, 3);
      for (int read = random.nextInt(2) * 20; read > 0; read--) {
        int keyIndex = random.nextBoolean() ? random.nextInt(4) : random.nextInt(keys.length);
        int key = keys[keyIndex];
        int endSerial = random.nextInt(serialCount + 1);
        int limit = random.nextBoolean() ? 5 : Integer.MAX_VALUE;
        int[] members =
            expected.reversed().stream()
                .filter(entry -> entry.key() == key && entry.serial() < endSerial)
                .limit(limit)
                .mapToInt(Entry::serial)
                .toArray();
        assertThat(index.createSnapshot().findSerials(keys, endSerial, limit)[keyIndex])
            .isEqualTo(members.length == 1 ? new int[0] : members);
      }
    }
    assertThat(index.createSnapshot().runs()).hasSizeLessThan(5);
  }
}
