package org.ruvale.circuit;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Ints;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.DoubleSummaryStatistics;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.ruvale.mpc.check.SumChecksum;
import org.ruvale.mpc.party.InMemoryNetwork;
import org.ruvale.query.fit.FitBackend;
import org.ruvale.query.fit.PlanFits;
import org.ruvale.query.fit.WeightedRows;
import org.ruvale.query.plan.FitPass;
import org.ruvale.query.plan.Plan;
import org.ruvale.query.simulation.PlaintextRecord;
import org.ruvale.query.simulation.PlaintextRelease;

/**
 * Estimates the privacy loss of whole Newton fits for one added person, an outlier. The three
 * parties sample the noise and open each step's sums, from which the next step follows. The
 * estimate uses the planned noise only to tell the last pass from the others.
 */
@Tag("statistical")
class FitAuditTest {
  private static final int RUN_COUNT = 40;
  private static final int PERSON_COUNT = 2_500;

  /** For each pass and vector, the squares of {@link #projectNoise}. */
  private final Map<List<Object>, DoubleSummaryStatistics> squaredNoise = new HashMap<>();

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "type: logistic_regression, outcome: died | 0.4",
        "type: logistic_regression, outcome: died | 0.06",
        "type: poisson_regression, time: days, event: died, max: 730 | 0.4",
        "type: cox_regression, time: days, event: died, bins: [0, 200, 730] | 0.4"
      })
  void auditFindsPartOfThePlannedRhoAndNoMore(String model, double maxRisk) {
    Plan plan =
        SampleQuery.compilePlan(
            """
            index: {select: first}
            variables:
              age: {aggregate: index, value: age}
              male: {aggregate: index, value: sex = 'male'}
              days: {aggregate: index, value: end_date - start_date}
              died: {aggregate: index, value: record_type = 'death'}
            measure: {%s, covariates: {age: {value: age, min: 0, max: 90}, male: male}}
            epsilon: 6
            """
                .formatted(model));
    var random = new SplittableRandom(1);
    var records = new ArrayList<PlaintextRecord>();
    for (int person = 0; person < PERSON_COUNT; person++) {
      long age = random.nextLong(91);
      records.add(
          createRecord(
              age,
              random.nextLong(2),
              random.nextLong(1, 730),
              random.nextDouble(90) < maxRisk * age));
    }
    long[] totals = new long[plan.tabulation().getTotalCount()];
    WeightedRows units = tallyRecords(plan, records, totals);
    WeightedRows outlier = tallyRecords(plan, List.of(createRecord(0, 1, 1, true)), totals.clone());
    List<QueryCircuit> circuits =
        IntStream.range(0, 3).mapToObj(x -> new QueryCircuit(plan, x)).toList();

    for (int run = 0; run < RUN_COUNT; run++) {
      long[] start = PlaintextRelease.releaseTotals(plan, totals, random);
      byte[] epochDigest = Ints.toByteArray(run);
      PlanFits.fitModels(
          plan,
          new FitBackend() {
            @Override
            public long[] openReleasedWords(int[] indexes) {
              return IntStream.of(indexes).mapToLong(index -> start[index]).toArray();
            }

            @Override
            public long[] evaluateOnUnits(FitPass pass) {
              long[] passTotals = units.computeTotals(pass);
              long[] opened = openPass(circuits, pass, passTotals, epochDigest);
              long[] noise = pass.computeStatistics(passTotals);
              Arrays.setAll(noise, index -> opened[index] - noise[index]);
              projectNoise(pass, noise, pass.computeStatistics(outlier.computeTotals(pass)));
              return opened;
            }

            @Override
            public long[] evaluateOnTotals(FitPass pass, UnaryOperator<long[]> computeTotals) {
              throw new AssertionError("a model with a number has no table of patterns");
            }
          });
    }

    double rho = plan.tabulation().fits().getFirst().rho();
    System.out.printf("%s: %.3f of %.3f%n", model, estimateRho(), rho);
    // At a quarter of the noise, the estimate would be 16 times as large, and so above rho.
    assertThat(estimateRho()).isBetween(0.16 * rho, rho);
  }

  private static long[] openPass(
      List<QueryCircuit> circuits, FitPass pass, long[] totals, byte[] epochDigest) {
    return new InMemoryNetwork()
        .runParties(party -> {
          int index = party.getIndex();
          long[] noise =
              circuits
                  .get(index)
                  .sampleFitNoise(party, pass, TestRuns.createKeys(index), epochDigest);
          long[] shares = index == 0 ? totals : new long[totals.length];
          return QueryCircuit.openFitPass(party, pass, SumChecksum.appendChecksum(shares), noise);
        })
        .getFirst();
  }

  /** Records each vector's noise along the person's change, in multiples of that change. */
  private void projectNoise(FitPass pass, long[] noise, long[] change) {
    int start = 0;
    for (FitPass.StatisticVector vector : pass.vectors()) {
      double product = 0;
      double squares = 0;
      for (int index = start; index < start + vector.sums().size(); index++) {
        product += (double) noise[index] * change[index];
        squares += (double) change[index] * change[index];
      }
      // The last pass has no fixed position, but its score has the least noise.
      FitPass.StatisticVector first = pass.vectors().getFirst();
      long noiseClass = Math.round(Math.log(first.sigma() / first.sensitivity()));
      if (squares > 0) {
        squaredNoise
            .computeIfAbsent(
                List.of(noiseClass, start, vector.sums().size()),
                _ -> new DoubleSummaryStatistics())
            .accept(Math.pow(product / squares, 2));
      }
      start += vector.sums().size();
    }
  }

  /** Noise of variance v costs 1 / (2 v). Of n squares, (n - 2) / sum estimates 1 / v. */
  private double estimateRho() {
    return squaredNoise.values().stream()
        .filter(x -> x.getCount() >= 10)
        .mapToDouble(x -> (x.getCount() - 2) / x.getSum() / 2 * x.getCount() / RUN_COUNT)
        .sum();
  }

  private static WeightedRows tallyRecords(
      Plan plan, List<PlaintextRecord> records, long[] totals) {
    return PlaintextRelease.tallyPersons(
        plan,
        records.stream().map(record -> List.of(record.evaluateColumns(plan))).toList(),
        totals);
  }

  private static PlaintextRecord createRecord(long age, long sex, long days, boolean hasDied) {
    return new PlaintextRecord(
        Map.of(
            "age",
            age,
            "sex",
            sex,
            "record_type",
            hasDied ? 4L : 0L,
            "start_date",
            19_000L,
            "end_date",
            19_000 + days),
        Map.of());
  }
}
