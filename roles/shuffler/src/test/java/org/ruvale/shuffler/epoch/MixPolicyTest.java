package org.ruvale.shuffler.epoch;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Joiner;
import com.google.common.base.Splitter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.ruvale.shuffler.epoch.MixPolicy.Candidate;

class MixPolicyTest {
  private static final long[] PUBLISHED = {600_000, 380_000, 20_000};

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          # published records   | one batch of each site | acknowledged
          600000 380000 20000   | 600 380 20             | 600 380 20
          600000 380000 20000   | 600 380 49             | 600 380 49
          600000 380000 20000   | 600 380 51             | 600 380 0
          # No site is alone, at any volume.
          600000 380000 20000   | 0 0 1                  | 0 0 0
          600000 380000 20000   | 5000 0 0               | 0 0 0
          # A batch that is not covered is no cover either.
          600000 380000 20000   | 600 0 200              | 0 0 0
          # Small sites do not hide each other, but the backfills of all sites do.
          960000 20000 20000    | 0 100 100              | 0 0 0
          600000 380000 20000   | 310000 180000 11000    | 310000 180000 11000
          # A late first load holds nobody else.
          3000 3000 0           | 100 100 4500           | 100 100 0
          3000 3000 0           | 100 100 1              | 100 100 0
          3000 3000 0           | 2000 2000 4500         | 2000 2000 4500
          # Two very unequal sites.
          990000 10000          | 99000 1000             | 99000 1000
          990000 10000          | 99000 100              | 0 0
          # First loads.
          0 0 0                 | 950000 30000 20000     | 950000 30000 20000
          0 0 0                 | 750000 100 100         | 0 100 100
          """)
  void acknowledgesTheBatchesThatCoverEachOther(String published, String batches, String expected) {
    long[] publishedCounts = parseNumbers(published);
    long[] sizes = parseNumbers(batches);

    List<List<Candidate>> selection =
        new MixPolicy(publishedCounts, List.of())
            .selectCoveredBatches(
                Collections.nCopies(sizes.length, MixCounts.ZERO),
                Arrays.stream(sizes).mapToObj(size -> List.of(createBatch(0, size))).toList());

    assertThat(
            Joiner.on(' ')
                .join(
                    selection.stream()
                        .map(selected -> MixPolicy.sumBatches(selected).recordCount())
                        .toList()))
        .isEqualTo(expected);
  }

  @Test
  void backfillHoldsOnlyTheBatchesThatRequireIt() {
    var withdrawals = new Candidate(3, new MixCounts(0, 0, 90_000), List.of(), false);
    List<Candidate> batches =
        List.of(
            createBatch(0, 10_000),
            new Candidate(1, createCounts(5), List.of(0L), false),
            createBatch(2, 20),
            withdrawals);
    assertThat(selectThirdSite(createMix(600, 380, 0), batches))
        .containsExactly(batches.get(2), withdrawals);
    assertThat(selectThirdSite(createMix(0, 0, 0), batches)).containsExactly(withdrawals);
  }

  @Test
  void waitingBackfillDoesNotRaiseTheLimitOfItsSitesOtherBatches() {
    List<Candidate> batches = List.of(createBatch(0, 400_000), createBatch(1, 1000));
    assertThat(selectThirdSite(createMix(3000, 2000, 0), batches)).isEmpty();
  }

  @Test
  void backfillInSmallFilesJoinsAMixOnlyUpToTheLimit() {
    List<Candidate> files = IntStream.range(0, 100).mapToObj(n -> createBatch(n, 20)).toList();
    assertThat(selectThirdSite(createMix(600, 380, 0), files)).isEqualTo(files.subList(0, 2));
    assertThat(selectThirdSite(createMix(600, 380, 40), files)).isEmpty();
  }

  @Test
  void mixDelayAcknowledgesOnlyTheBatchWhoseWaitIsOver() {
    var exempt = new Candidate(0, createCounts(10_000), List.of(), true);
    assertThat(selectThirdSite(createMix(0, 0, 0), List.of(exempt, createBatch(1, 1))))
        .containsExactly(exempt);
  }

  /** The third site may have 2.5 * 20,000 * 9,800 / (980,000 + 9,800) = 495 records. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          # added records | withdrawals | disclosable
          0 0 0           | 0 0 1       | 0 0 0
          0 0 0           | 90000 0 0   | 0 0 0
          6000 3800 200   | 0 0 0       | 8851 5605 295
          6000 3800 200   | 0 0 5000    | 8115 5305 295
          6000 3800 200   | 6000 0 0    | 8851 0 0
          """)
  void disclosesWithdrawalsOnlyUpToTheLimit(String added, String withdrawn, String expected) {
    long[] addedCounts = parseNumbers(added);
    long[] withdrawalCounts = parseNumbers(withdrawn);
    List<MixCounts> mix =
        IntStream.range(0, 3)
            .mapToObj(
                site -> new MixCounts(addedCounts[site], addedCounts[site], withdrawalCounts[site]))
            .toList();
    assertThat(createPolicy(List.of()).countDisclosableWithdrawals(mix))
        .isEqualTo(parseNumbers(expected));
  }

  @Test
  void correctionsAndWithdrawalsAreNoCover() {
    List<MixCounts> mix =
        List.of(new MixCounts(6000, 0, 0), new MixCounts(0, 0, 3800), MixCounts.ZERO);
    assertThat(selectThirdSite(mix, List.of(createBatch(0, 1)))).isEmpty();
  }

  @Test
  void everySiteStaysWithinTheLimitOnItsUsualOddsWhateverTheOrderOfUploads() {
    Random random = new Random(40);
    int coveredCount = 0;
    for (int run = 0; run < 300; run++) {
      long[] published = random.longs(random.nextInt(2, 8), 1_000_000, 50_000_000).toArray();
      var policy = new MixPolicy(published, List.of());
      List<MixCounts> mix = new ArrayList<>(Collections.nCopies(published.length, MixCounts.ZERO));
      List<List<Candidate>> waiting = new ArrayList<>();
      mix.forEach(_ -> waiting.add(new ArrayList<>()));
      for (int sequence = 0; sequence < 20; sequence++) {
        waiting
            .get(random.nextInt(published.length))
            .add(createBatch(sequence, 1L << random.nextInt(12)));
        List<List<Candidate>> selection = policy.selectCoveredBatches(mix, waiting);
        for (int site = 0; site < published.length; site++) {
          waiting.get(site).removeAll(selection.get(site));
          mix.set(site, mix.get(site).addCounts(MixPolicy.sumBatches(selection.get(site))));
          coveredCount += selection.get(site).size();
        }
        long mixSize = MixCounts.sumCounts(mix).recordCount();
        for (int site = 0; site < published.length; site++) {
          long ownCount = mix.get(site).recordCount();
          long otherPublishedCount = Arrays.stream(published).sum() - published[site];
          assertThat(2 * ownCount * otherPublishedCount)
              .isLessThanOrEqualTo(5 * published[site] * (mixSize - ownCount));
        }
      }
    }
    assertThat(coveredCount).isGreaterThan(3000);
  }

  @Test
  void learnsALastingRiseOfASitesVolumeButNeitherABackfillNorALoneMix() {
    List<MixCounts> usual = createMix(600, 380, 20);
    List<Double> recent = createPolicy(List.of()).addMix(usual);
    long usualLimit = createPolicy(recent).computeLimits(usual)[2];

    assertThat(createPolicy(recent).addMix(createMix(0, 0, 500))).isEqualTo(recent);
    List<Double> afterBackfill = createPolicy(recent).addMix(createMix(600, 380, 10_000));
    assertThat(createPolicy(afterBackfill).computeLimits(usual)[2])
        .isLessThan(usualLimit * 11 / 10);

    for (int epoch = 0; epoch < 56; epoch++) {
      recent = createPolicy(recent).addMix(createMix(600, 380, 200));
    }
    assertThat(createPolicy(recent).computeLimits(usual)[2]).isGreaterThan(200);
  }

  private static List<Candidate> selectThirdSite(List<MixCounts> mix, List<Candidate> batches) {
    return createPolicy(List.of())
        .selectCoveredBatches(mix, List.of(List.of(), List.of(), batches))
        .getLast();
  }

  private static MixPolicy createPolicy(List<Double> recentCounts) {
    return new MixPolicy(PUBLISHED, recentCounts);
  }

  private static Candidate createBatch(long sequence, long addedCount) {
    return new Candidate(sequence, createCounts(addedCount), List.of(), false);
  }

  private static List<MixCounts> createMix(long... addedCounts) {
    return Arrays.stream(addedCounts).mapToObj(MixPolicyTest::createCounts).toList();
  }

  private static MixCounts createCounts(long addedCount) {
    return new MixCounts(addedCount, addedCount, 0);
  }

  private static long[] parseNumbers(String text) {
    return Splitter.on(' ').splitToStream(text).mapToLong(Long::parseLong).toArray();
  }

  @ParameterizedTest
  @CsvSource({"0, 5000", "1, 1", "2, 51", "2, 40000"})
  void missingCoverIsTheLeastThatAcknowledgesTheBatch(int site, long recordCount) {
    var policy = new MixPolicy(PUBLISHED, List.of());
    List<MixCounts> mix = new ArrayList<>(Collections.nCopies(3, new MixCounts(0, 0, 0)));
    long missingCount = policy.countMissingCover(mix, site, recordCount).orElseThrow();
    List<List<MixPolicy.Candidate>> candidates = new ArrayList<>(Collections.nCopies(3, List.of()));
    candidates.set(
        site,
        List.of(
            new MixPolicy.Candidate(
                0, new MixCounts(recordCount, recordCount, 0), List.of(), false)));

    for (long coverCount : List.of(missingCount - 1, missingCount)) {
      mix.set((site + 1) % 3, new MixCounts(coverCount, coverCount, 0));
      assertThat(policy.selectCoveredBatches(mix, candidates).get(site))
          .hasSize(coverCount == missingCount ? 1 : 0);
    }
  }

  @Test
  void noCoverIsEnoughForThreeTimesASitesPublishedRecords() {
    List<MixCounts> mix = Collections.nCopies(3, new MixCounts(0, 0, 0));
    assertThat(new MixPolicy(PUBLISHED, List.of()).countMissingCover(mix, 2, 60_000)).isEmpty();
  }

  @Test
  @ExpectedToFail(
      value = "A site's usual odds include the records of a site that is down",
      withExceptions = AssertionError.class)
  void usualBatchesAreAcknowledgedWhileTheLargestOfThreeSitesIsDown() {
    List<List<Candidate>> selection =
        new MixPolicy(new long[] {610_000, 290_000, 100_000}, List.of())
            .selectCoveredBatches(
                Collections.nCopies(3, MixCounts.ZERO),
                List.of(List.of(), List.of(createBatch(0, 290)), List.of(createBatch(0, 100))));
    assertThat(selection).map(List::size).containsExactly(0, 1, 1);
  }
}
