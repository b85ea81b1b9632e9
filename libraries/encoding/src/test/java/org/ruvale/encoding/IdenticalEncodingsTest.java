package org.ruvale.encoding;

import static org.assertj.core.api.Assertions.assertThat;
import static org.ruvale.encoding.TestIdentities.LARGE_NETWORK;
import static org.ruvale.encoding.TestIdentities.encodeLine;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.ruvale.linkage.ComponentLinker;
import org.ruvale.linkage.LinkageModel;
import org.ruvale.linkage.LinkageStatistics;

/** Omitting identical encodings from the comparisons changes no result. */
class IdenticalEncodingsTest {
  private final ComponentLinker linker =
      new ComponentLinker(LinkageModel.createDefault(18_000_000));
  private final Random random = new Random(1);

  @Test
  void clustersAndStatisticsEqualThoseOfComparingEveryRecord() {
    int sharedIdentityCount = 0;
    for (int trial = 0; trial < 200; trial++) {
      byte[][] encodings = createComponent(trial % 4 == 0);
      // A trailing zero byte is no entry, but makes a record differ from its neighbours.
      byte[][] padded = new byte[encodings.length][];
      Arrays.setAll(padded, row -> Arrays.copyOf(encodings[row], encodings[row].length + row % 2));

      ComponentLinker.Clusters clusters = linker.linkRecords(encodings);
      assertThat(clusters).usingRecursiveComparison().isEqualTo(linker.linkRecords(padded));
      assertThat(collectStatistics(encodings)).isEqualTo(collectStatistics(padded));
      sharedIdentityCount += clusters.sharedIdentityIndex() < 0 ? 0 : 1;
    }
    assertThat(sharedIdentityCount).isBetween(10, 50);
  }

  /** Returns runs of similar records: of one household, or of one name at many addresses. */
  private byte[][] createComponent(boolean hasSharedIdentity) {
    List<byte[]> encodings = new ArrayList<>();
    for (int run = hasSharedIdentity ? 30 : random.nextInt(1, 25); run > 0; run--) {
      String line =
          hasSharedIdentity
              ? "Vera|Lind|1975-05-19|F|%d High Street|Leeds|LS1 4AB|p%1$d"
                  .formatted(1 + random.nextInt(40))
              : String.join(
                  "|",
                  selectValue("Vera", "Vera", "Verra", "Nora", ""),
                  selectValue("Lind", "Lind", "Berg", ""),
                  selectValue("1975-05-19", "1975-05-19", "1975-05-18", "1948-02-03", ""),
                  selectValue("F", ""),
                  selectValue("1 High Street|Leeds|LS1 4AB", "7 Elm Road|York|YO1 2CD", "||"),
                  selectValue("p1", "p2", "p3", "p4"));
      encodings.addAll(
          Collections.nCopies(1 << random.nextInt(6), encodeLine(LARGE_NETWORK, "r", line)));
    }
    return encodings.toArray(byte[][]::new);
  }

  private String selectValue(String... values) {
    return values[random.nextInt(values.length)];
  }

  private long[] collectStatistics(byte[][] encodings) {
    long[] counts = new long[LinkageStatistics.SIZE];
    linker.accumulate(encodings, counts);
    return counts;
  }
}
