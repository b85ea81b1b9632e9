package org.ruvale.circuit;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Ints;
import java.util.ArrayList;
import java.util.Arrays;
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
 * estimate reads no noise scale or sensitivity.
 */
@Tag("statistical")
class FitAuditTest {
  private static final int RUN_COUNT = 120;
  private static final int PERSON_COUNT = 2_500;

  /** For each step and vector, how often its event occurred: see {@link #countEvents}. */
  private final Map<List<Object>, int[]> eventCounts = new HashMap<>();

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "type: logistic_regression, outcome: died | 0.4",
        "type: logistic_regression, outcome: died | 0.06",
        "type: poisson_regression, time: days, event: died, max: 730 | 0.4",
        "type: cox_regression, time: days, event: died, bins: [0, 200, 730] | 0.4"
      })
  void auditPassesAtThePlannedNoiseAndFailsAtAQuarterOfIt(String model, double maxRisk) {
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
              countEvents(pass, noise, pass.computeStatistics(outlier.computeTotals(pass)));
              return opened;
            }

            @Override
            public long[] evaluateOnTotals(FitPass pass, UnaryOperator<long[]> computeTotals) {
              throw new AssertionError("a model with a number has no table of patterns");
            }
          });
    }

    double epsilon = plan.tabulation().fits().getFirst().epsilon();
    System.out.printf(
        "%s: %.2f and %.2f of %.2f%n", model, estimateLoss(0), estimateLoss(2), epsilon);
    assertThat(estimateLoss(0)).isBetween(0.4 * epsilon, epsilon);
    assertThat(estimateLoss(2)).isGreaterThan(epsilon);
  }

  private static long[] openPass(
      List<QueryCircuit> circuits, FitPass pass, long[] totals, byte[] epochDigest) {
    return new InMemoryNetwork()
        .runParties(party -> {
          int index = party.getIndex();
          long[] noise =
              circuits
                  .get(index)
                  .sampleFitNoise(party, pass, TestRuns.createKey((byte) index), epochDigest);
          long[] shares = index == 0 ? totals : new long[totals.length];
          return QueryCircuit.openFitPass(party, pass, SumChecksum.appendChecksum(shares), noise);
        })
        .getFirst();
  }

  /**
   * Counts the event that an opened vector is nearer, in the maximum norm, to its sums with the
   * person than without. The counts are without and with the person, then the same at a quarter of
   * the noise.
   */
  private void countEvents(FitPass pass, long[] noise, long[] change) {
    int start = 0;
    for (FitPass.StatisticVector vector : pass.vectors()) {
      int end = start + vector.statistics().size();
      int[] counts = eventCounts.computeIfAbsent(List.of(pass.position(), start), _ -> new int[4]);
      for (int variant = 0; variant < counts.length; variant++) {
        long distanceWithout = 0;
        long distanceWith = 0;
        for (int index = start; index < end; index++) {
          long deviation = noise[index] / (variant < 2 ? 1 : 4) + variant % 2 * change[index];
          distanceWithout = Math.max(distanceWithout, Math.abs(deviation));
          distanceWith = Math.max(distanceWith, Math.abs(deviation - change[index]));
        }
        counts[variant] += distanceWith < distanceWithout ? 1 : 0;
      }
      start = end;
    }
  }

  /** Given the earlier steps, the vectors' noise is independent, so their losses add up. */
  private double estimateLoss(int firstVariant) {
    return eventCounts.values().stream()
        .mapToDouble(x -> Math.log((x[firstVariant + 1] + 0.5) / (x[firstVariant] + 0.5)))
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
