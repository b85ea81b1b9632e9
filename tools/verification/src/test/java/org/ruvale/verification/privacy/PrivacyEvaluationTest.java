package org.ruvale.verification.privacy;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.io.IOException;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.ruvale.encoding.EncodingSettings;
import org.ruvale.encoding.NameTable;
import org.ruvale.synthetic.Population;
import org.ruvale.verification.privacy.PrivacyReport.Disclosure;

class PrivacyEvaluationTest {
  /** Just too many for the blocks of a small network, which SmallNetworkTest attacks. */
  private static final int PERSON_COUNT = 66_000;

  private static PrivacyReport report;
  private static Disclosure control;

  @BeforeAll
  static void evaluatePopulation() throws IOException {
    var options =
        new PrivacyEvaluation.Options(
            new Population(PERSON_COUNT, 7, Population.DEFAULT_SITES),
            new EncodingSettings(PERSON_COUNT, List.of(), NameTable.getBuiltIn()),
            List.of(1.0, 0.0),
            null,
            true,
            true,
            _ -> {});
    report = new PrivacyEvaluation(options).evaluate();
    control = requireNonNull(report.bloomFilters());
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"frequency_alignment", "pattern_mining", "joining_passes", "known_patients"})
  void attackWithoutListSucceedsOnlyAgainstBloomFilters(String attack) {
    double baseline = report.topValueGuess().givenNames();
    assertThat(getRecovery(control, attack).givenNames()).isGreaterThan(baseline + 4);
    // The known patients are themselves 0.15% of the persons.
    assertThat(getRecovery(report.blockScoped(), attack).givenNames()).isLessThan(baseline + 2);
  }

  @Test
  void graphMatchingNeedsAListThatHasThePatients() {
    Recovery complete = getRecovery(control, "graph_matching_overlap_100");
    assertThat(complete.identities()).isGreaterThan(10);
    assertThat(complete.identityPrecision()).isGreaterThan(80);
    assertThat(getRecovery(control, "graph_matching_overlap_0").identities()).isZero();
    assertThat(getRecovery(report.blockScoped(), "graph_matching_overlap_0").identities()).isZero();
  }

  @Test
  void graphMatchingWithACompleteListIdentifiesAlmostNobody() {
    assertThat(report.blockScoped().meanDegree()).isLessThan(0.1);
    assertThat(getRecovery(report.blockScoped(), "graph_matching_overlap_100").identities())
        .isLessThan(0.2);
  }

  @ExpectedToFail(
      value = "Blocks that tolerate errors hold some different persons",
      withExceptions = AssertionError.class)
  @Test
  void graphMatchingWithACompleteListIdentifiesNobody() {
    assertThat(getRecovery(report.blockScoped(), "graph_matching_overlap_100").identities())
        .isZero();
  }

  @ExpectedToFail(
      value = "Missing fields and cluster sizes differ between sites",
      withExceptions = AssertionError.class)
  @Test
  void traitsAttributeARegistrysRecordsWithinOneAndAHalfTimesGuessing() {
    var result = requireNonNull(report.blockScoped().registries().get("registry-death"));
    assertThat(result.precision()).isLessThan(1.5 * result.share());
  }

  @Test
  void unlistedNameFormsOneClassOnlyInBloomFilters() {
    Map<String, UnlistedName.Result> results = requireNonNull(report.unlistedName());
    assertThat(requireNonNull(results.get("bloom_filters")).recovered()).isEqualTo(100);
    assertThat(requireNonNull(results.get("block_scoped")).recovered()).isLessThan(25);
  }

  @Test
  void sharedMixLeavesMostGuessesOfTheRegistryWrong() {
    var result = requireNonNull(report.blockScoped().registries().get("registry-death"));
    assertThat(result.areaUnderCurve()).isBetween(0.5, 0.9);
    assertThat(result.precision()).isLessThan(15);
  }

  @ParameterizedTest
  @CsvSource({"17, 250000", "17, 2500", "200, 2941176"})
  void everyDailyEpochIsCutWithAlmostAllOrdinaryBatches(int siteCount, long dailyRowCount) {
    MixEvaluation.YearReport daily = getDailyEpochs(siteCount, dailyRowCount);
    assertThat(daily.epochCount()).isEqualTo(365);
    assertThat(daily.ordinaryPromptPercent()).isGreaterThanOrEqualTo(99);
    assertThat(daily.maxDeferredDays()).isLessThanOrEqualTo(28);
    assertThat(daily.registries())
        .hasSize(3)
        .allSatisfy((_, result) -> {
          assertThat(result.meanRatio()).isBetween(1.0, 1.5);
          assertThat(result.nearlyCertain()).isZero();
        });
  }

  @ParameterizedTest
  @ValueSource(longs = {250_000, 2_500})
  void yearOfMixesStaysWithinThreeTimesGuessing(long dailyRowCount) {
    assertThat(getDailyEpochs(17, dailyRowCount).registries())
        .allSatisfy((_, result) -> assertThat(result.ratio()).isBetween(1.0, 3.0));
  }

  @Test
  @ExpectedToFail(
      value = "A smaller site's top guesses lie further in the tail of the same likelihood ratios",
      withExceptions = AssertionError.class)
  void yearOfMixesOf200SitesStaysWithinThreeTimesGuessing() {
    assertThat(getDailyEpochs(200, 2_941_176).registries())
        .allSatisfy((_, result) -> assertThat(result.ratio()).isBetween(1.0, 3.0));
  }

  private static MixEvaluation.YearReport getDailyEpochs(int siteCount, long dailyRowCount) {
    var scenario = new MixSimulation.Scenario(siteCount, dailyRowCount, 1);
    return report.mixes().years().stream()
        .filter(year -> year.scenario().equals(scenario))
        .findFirst()
        .orElseThrow();
  }

  @Test
  void lateFirstLoadIsNotAttributedWithoutConsent() {
    assertThat(report.mixes().lateFirstLoads())
        .hasSize(3)
        .allSatisfy((_, load) -> {
          MixInference.Result result = requireNonNull(load.methods().get("covered"));
          assertThat(result.ratio()).isBetween(1.0, 3.0);
          assertThat(result.nearlyCertain()).isZero();
        });
  }

  @Test
  void lateFirstLoadIsHiddenNeitherInOneMixNorInARelink() {
    assertThat(report.mixes().lateFirstLoads())
        .hasSize(3)
        .allSatisfy((_, load) -> {
          assertThat(requireNonNull(load.methods().get("mix_delay")).ratio()).isGreaterThan(5);
          assertThat(requireNonNull(load.methods().get("relink")).ratio()).isGreaterThan(5);
        });
  }

  @Test
  void attackAcrossMixesSucceedsIfEachHasOnlySomeSites() {
    // Each pair of three sites shares one mix, so a block with records in two mixes has one
    // candidate.
    var inference = new MixInference(Collections.nCopies(3, IntArrayList.of(30)));
    List<long[]> pairs = List.of(new long[] {1, 1, 0}, new long[] {0, 1, 1}, new long[] {1, 0, 1});
    assertThat(inference.inferSite(pairs, 0, 1).nearlyCertain()).isGreaterThan(90);
    assertThat(inference.inferSite(List.of(new long[] {1, 1, 1}), 0, 1).ratio())
        .isBetween(0.99, 1.01);
  }

  private static Recovery getRecovery(Disclosure disclosure, String attack) {
    return requireNonNull(disclosure.recovery().get(attack));
  }
}
