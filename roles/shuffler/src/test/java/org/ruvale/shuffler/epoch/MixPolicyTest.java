package org.ruvale.shuffler.epoch;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.ruvale.shuffler.epoch.MixPolicy.MixType;

class MixPolicyTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          # published rows      | records in the mix   | dead site | singled out
          600000 380000 20000   | 60000 38000 2400     | -1 |
          600000 380000 20000   | 60000 38000 2900     | -1 | 2
          600000 380000 20000   | 60000 38000 4000     | -1 | 2
          600000 380000 20000   | 0 0 1                | -1 | 2
          600000 380000 20000   | 5000 0 0             | -1 | 0
          600000 380000 20000   | 1000 0 1000          | -1 |
          600000 380000 20000   | 400 0 1000           | -1 | 2
          # A dead site's share is not expected; an idle one's is.
          600000 380000 20000   | 0 38000 2100         | 0  |
          600000 380000 20000   | 0 38000 2100         | -1 | 1 2
          # Small sites do not hide each other, whatever the volume.
          960000 20000 20000    | 0 100 100            | -1 | 1 2
          960000 20000 20000    | 0 100 100            | 0  | 1 2
          # Two very unequal sites.
          990000 10000          | 99000 1000           | -1 |
          990000 10000          | 99000 100            | -1 | 0
          990000 10000          | 99000 0              | 1  | 0
          # A first epoch.
          0 0 0                 | 950000 30000 20000   | -1 |
          0 0 0                 | 750000 100 100       | -1 | 0
          0 0 0                 | 60000 40000 0        | -1 |
          0 0 0                 | 90000 10000 0        | -1 | 0
          """)
  void listsTheSitesThatAMixSinglesOut(
      String published, String mix, int deadSite, @Nullable String expected) {
    MixPolicy policy = new MixPolicy(parseNumbers(published), List.of());
    List<Long> recordCounts = parseNumbers(mix).stream().map(Long::valueOf).toList();
    assertThat(
            policy.listSingledOutSites(MixType.SCHEDULED, recordCounts, site -> site != deadSite))
        .isEqualTo(expected == null ? List.of() : parseNumbers(expected));
  }

  @ParameterizedTest
  @CsvSource({
    "SCHEDULED, 12000",
    "WEEKLY, 15000",
    "AFTER_RELINK, 15000",
    "AFTER_BULK_RELINK, 20000"
  })
  void mixTypeSelectsTheLimitOfASitesShare(MixType type, long maxCount) {
    MixPolicy policy = new MixPolicy(List.of(9_000_000, 1_000_000), List.of());
    long otherCount = 100_000 - maxCount;
    assertThat(policy.listSingledOutSites(type, List.of(otherCount, maxCount - 1), _ -> true))
        .isEmpty();
    assertThat(policy.listSingledOutSites(type, List.of(otherCount, maxCount + 1), _ -> true))
        .containsExactly(1);
  }

  @ParameterizedTest
  @CsvSource({"PT5S, SCHEDULED", "P1D, SCHEDULED", "P7D, WEEKLY"})
  void epochIntervalSelectsTheMixType(Duration interval, MixType expected) {
    assertThat(MixType.selectScheduledType(interval)).isEqualTo(expected);
  }

  @Test
  void learnsAVolumeThatDiffersFromTheShareOfAllRows() {
    List<Integer> published = List.of(9_000_000, 1_000_000);
    List<Long> mix = List.of(30_000L, 20_000L);
    MixPolicy policy = new MixPolicy(published, List.of());
    assertThat(policy.listSingledOutSites(MixType.SCHEDULED, mix, _ -> true)).containsExactly(1);
    for (int epoch = 0; epoch < 14; epoch++) {
      policy = new MixPolicy(published, policy.addMix(mix));
    }
    assertThat(policy.listSingledOutSites(MixType.SCHEDULED, mix, _ -> true)).isEmpty();
  }

  @Test
  void lateSiteHasItsShareOfAllRowsAtOnce() {
    MixPolicy policy = new MixPolicy(List.of(4_000_000, 4_000_000, 2_000_000), List.of(9e5, 9e5));
    assertThat(
            policy.listSingledOutSites(
                MixType.SCHEDULED, List.of(40_000L, 40_000L, 25_000L), _ -> true))
        .isEmpty();
  }

  @Test
  void postponedMixOfSeveralSitesGetsARelinkInTenIntervals() {
    MixPolicy policy = new MixPolicy(List.of(9_000_000, 1_000_000), List.of());
    assertThat(policy.isRelinkDue(List.of(1L, 9000L), 9)).isFalse();
    assertThat(policy.isRelinkDue(List.of(1L, 9000L), 10)).isTrue();
    assertThat(policy.isRelinkDue(List.of(400_000L, 290_000L), 0)).isFalse();
    assertThat(policy.isRelinkDue(List.of(400_000L, 310_000L), 0)).isTrue();
    assertThat(policy.isRelinkDue(List.of(0L, 9000L), 100)).isFalse();
  }

  @Test
  void dayOfTheStandardNetworkIsNoBulkBatchAtItsLargestSite() {
    assertThat(MixPolicy.isBulkBatch(250_000, 6_700_000)).isFalse();
    assertThat(MixPolicy.isBulkBatch(250_000, 750_000)).isTrue();
    assertThat(MixPolicy.isBulkBatch(1000, 0)).isFalse();
    assertThat(MixPolicy.isBulkBatch(5000, 0)).isTrue();
  }

  private static List<Integer> parseNumbers(String text) {
    return Splitter.on(' ').splitToStream(text).map(Integer::valueOf).toList();
  }
}
