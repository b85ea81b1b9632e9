package org.ruvale.readers;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LookupTableTest {
  @Test
  void equalsAHashMapWhileItGrowsAndLeavesNoFile(@TempDir Path directory) {
    var random = new SplittableRandom(1);
    Map<String, String> expected = new HashMap<>();
    try (var table = new LookupTable(directory)) {
      for (int step = 0; step < 200_000; step++) {
        String key = "é" + random.nextInt(60_000);
        if (random.nextBoolean()) {
          String value = "ü".repeat(random.nextInt(step % 1000 == 0 ? 100_000 : 20));
          assertThat(table.putValue(key, value)).isEqualTo(expected.put(key, value));
        } else {
          assertThat(table.findValue(key)).isEqualTo(expected.get(key));
        }
      }
      assertThat(directory).isEmptyDirectory();
    }
  }
}
