package org.ruvale.shuffler.epoch;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Joiner;
import com.google.common.base.Splitter;
import com.google.common.base.Strings;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class MixPolicyTest {
  /** 1,000 rows an interval, in the proportions 60, 38 and 2. */
  private static final List<Double> RECENT_ROW_COUNTS = List.of(16_800.0, 10_640.0, 560.0);

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          # all records         | records in the mix   | intervals | dead site | singled out
          600000 380000 20000   | 60000 38000 2300     | 1  | -1 |
          600000 380000 20000   | 60000 38000 2400     | 1  | -1 | 2
          600000 380000 20000   | 0 0 1                | 1  | -1 | 2
          600000 380000 20000   | 5000 0 0             | 1  | -1 | 0
          # The rule is the same at any volume.
          600000 380000 20000   | 60 38 2              | 1  | -1 |
          600000 380000 20000   | 60 38 4              | 1  | -1 | 2
          # A lasting composition becomes the usual one, unless a site is nearly alone.
          600000 380000 20000   | 60000 38000 4000     | 14 | -1 | 2
          600000 380000 20000   | 60000 38000 4000     | 22 | -1 |
          600000 380000 20000   | 1000 0 1000          | 28 | -1 |
          600000 380000 20000   | 100 0 1000           | 99 | -1 | 2
          # A dead site's share is not expected; an idle one's is.
          600000 380000 20000   | 0 38000 2100         | 1  | 0  |
          600000 380000 20000   | 0 38000 2100         | 1  | -1 | 1 2
          600000 380000 20000   | 10000 38000 2100     | 1  | 0  |
          600000 380000 20000   | 60000 38000 4000     | 1  | 0  | 2
          # Small sites do not hide each other.
          960000 20000 20000    | 0 100 100            | 1  | -1 | 1 2
          960000 20000 20000    | 0 100 100            | 1  | 0  | 1 2
          # Two very unequal sites.
          990000 10000          | 99000 1000           | 1  | -1 |
          990000 10000          | 99000 100            | 1  | -1 | 0
          990000 10000          | 99000 0              | 1  | 1  | 0
          # A first epoch.
          950000 30000 20000    | 950000 30000 20000   | 28 | -1 |
          750000 100 100        | 750000 100 100       | 28 | -1 | 0
          60000 40000 0         | 60000 40000 0        | 28 | -1 |
          """)
  void listsTheSitesThatAMixSinglesOut(
      String records, String mix, int intervalCount, int deadSite, @Nullable String expected) {
    MixPolicy policy = new MixPolicy(parseNumbers(records), List.of(), intervalCount);
    List<Integer> sites =
        policy.listSingledOutSites(parseNumbers(mix), parseNumbers(mix), site -> site != deadSite);
    assertThat(Joiner.on(' ').join(sites)).isEqualTo(Strings.nullToEmpty(expected));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          # all records             | acknowledged    | with the deferred     | mix
          # A backlog's limit follows the recent share; a backfill's or late site's, its final share.
          600000 380000 20000       | 6000 3800 200   | 6000 3800 2000        | 6000 3800 230
          600000 380000 40000       | 6000 3800 200   | 6000 3800 20200       | 6000 3800 343
          600000 380000 20000 50050 | 6000 3800 200 0 | 6000 3800 200 50050   | 6000 3800 200 428
          # Nothing is mixed alone, but the batches of all sites hide each other.
          600000 380000 40000       | 0 0 0           | 0 0 20000             | 0 0 0
          600000 380000 20000       | 0 0 0           | 310000 180000 11000   | 310000 180000 11000
          """)
  void fillsAMixWithDeferredRowsUpToTheLimit(
      String records, String required, String available, String expected) {
    MixPolicy policy = new MixPolicy(parseNumbers(records), RECENT_ROW_COUNTS, 1);
    assertThat(policy.fillMix(parseNumbers(required), parseNumbers(available)))
        .isEqualTo(parseNumbers(expected));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          # other records | withdrawals | disclosed
          0 0 0           | 0 0 1       | 0 0 0
          0 0 0           | 90000 0 0   | 0 0 0
          6000 3800 200   | 60 38 2     | 60 38 2
          6000 3800 200   | 0 0 5000    | 0 0 30
          """)
  void disclosesWithdrawalsOnlyUpToTheLimit(String mix, String withdrawn, String expected) {
    MixPolicy policy = new MixPolicy(parseNumbers("600000 380000 20000"), RECENT_ROW_COUNTS, 1);
    assertThat(policy.fitWithdrawals(parseNumbers(mix), parseNumbers(mix), parseNumbers(withdrawn)))
        .isEqualTo(parseNumbers(expected));
  }

  @Test
  @ExpectedToFail("A lone site's additions wait without bound, unless it sets a mix delay")
  void publishesALoneSitesBatchWithinAYear() {
    long[] mix = {0, 0, 1};
    MixPolicy policy = new MixPolicy(parseNumbers("600000 380000 20000"), RECENT_ROW_COUNTS, 365);
    assertThat(policy.listSingledOutSites(mix, mix, _ -> true)).isEmpty();
  }

  @Test
  @ExpectedToFail(
      value = "Small files are always acknowledged, so the next epoch must have them",
      withExceptions = AssertionError.class)
  void backfillInSmallFilesPostponesNoEpoch() {
    MixPolicy policy =
        new MixPolicy(parseNumbers("9000000 1000000"), List.of(2_520_000.0, 280_000.0), 1);
    long[] mix = {4 * 90_000, 0};
    for (int file = 0; file < 100 && policy.isUsualBatch(1, 2000, mix[1]); file++) {
      mix[1] += 2000;
    }
    assertThat(policy.listSingledOutSites(mix, mix, _ -> true)).doesNotContain(1);
  }

  @Test
  void deferredFirstLoadDoesNotDiluteTheOtherSitesShares() {
    MixPolicy policy =
        new MixPolicy(parseNumbers("3100 3100 4500"), parseNumbers("3000 3000 0"), List.of(), 1);
    long[] usual = {100, 100, 0};
    assertThat(policy.listSingledOutSites(usual, usual, _ -> true)).isEmpty();
    long[] uneven = {150, 100, 0};
    assertThat(policy.listSingledOutSites(uneven, uneven, _ -> true)).containsExactly(0);
    long[] withLateSite = {100, 100, 145};
    assertThat(policy.listSingledOutSites(withLateSite, withLateSite, _ -> true)).isEmpty();
    assertThat(policy.addMix(usual, usual).get(2)).isZero();
  }

  @Test
  void defersALateFirstLoadHoweverLateTheSecondEpochIs() {
    MixPolicy policy =
        new MixPolicy(parseNumbers("98000 5000"), parseNumbers("98000 0"), List.of(), 40);
    assertThat(policy.isUsualBatch(1, 5000, 0)).isFalse();
    assertThat(policy.isUsualBatch(0, 24_000, 0)).isTrue();
  }

  @Test
  void defersABacklogEvenInSeveralBatchesButNoSmallBatch() {
    MixPolicy policy =
        new MixPolicy(parseNumbers("9000000 1000000"), List.of(2_520_000.0, 280_000.0), 1);
    assertThat(policy.isUsualBatch(1, 25_000, 0)).isTrue();
    assertThat(policy.isUsualBatch(1, 70_000, 0)).isFalse();
    assertThat(policy.isUsualBatch(1, 10_000, 40_000)).isFalse();
    assertThat(policy.isUsualBatch(1, 2000, 40_000)).isTrue();
  }

  @Test
  void acknowledgesThreeDaysOfTheStandardNetworkAtItsLargestSiteAfterTheFirstEpoch() {
    MixPolicy policy = new MixPolicy(parseNumbers("7450000 750000 34550000"), List.of(), 1);
    assertThat(policy.isUsualBatch(0, 250_000, 510_000)).isTrue();
    assertThat(policy.isUsualBatch(1, 250_000, 0)).isFalse();
  }

  @Test
  void learnsALastingRiseOfASitesVolumeButNotOneBackfill() {
    long[] records = parseNumbers("9000000 1000000");
    List<Double> recent = List.of(2_520_000.0, 280_000.0);
    assertThat(addDeferredRows(records, recent, 900_000).get(1)).isLessThan(1.05 * recent.get(1));
    assertThat(new MixPolicy(records, recent, 1).isUsualBatch(1, 60_000, 0)).isFalse();
    for (int epoch = 0; epoch < 42; epoch++) {
      recent = addDeferredRows(records, recent, 60_000);
    }
    assertThat(new MixPolicy(records, recent, 1).isUsualBatch(1, 60_000, 0)).isTrue();
  }

  private static List<Double> addDeferredRows(long[] records, List<Double> recent, long rowCount) {
    MixPolicy policy = new MixPolicy(records, recent, 1);
    long[] committed = {90_000, rowCount};
    return policy.addMix(committed, policy.fillMix(new long[] {90_000, 0}, committed));
  }

  private static long[] parseNumbers(String text) {
    return Splitter.on(' ').splitToStream(text).mapToLong(Long::parseLong).toArray();
  }
}
