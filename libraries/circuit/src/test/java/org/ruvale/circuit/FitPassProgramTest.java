package org.ruvale.circuit;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.function.UnaryOperator;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.ruvale.circuit.compact.Route;
import org.ruvale.circuit.compact.Route.ShuffleStage;
import org.ruvale.circuit.tally.FitPassProgram;
import org.ruvale.circuit.tally.UnitFields;
import org.ruvale.circuit.tally.UnitPlanes;
import org.ruvale.mpc.check.SumChecksum;
import org.ruvale.mpc.compact.GroupSchedule;
import org.ruvale.mpc.party.InMemoryNetwork;
import org.ruvale.mpc.party.SharedPlane;
import org.ruvale.query.expression.Expression;
import org.ruvale.query.fit.FitBackend;
import org.ruvale.query.fit.PlanFits;
import org.ruvale.query.fit.WeightedRows;
import org.ruvale.query.plan.FitPass;
import org.ruvale.query.plan.Plan;
import org.ruvale.query.plan.Tabulation;
import org.ruvale.query.simulation.PlaintextRecord;
import org.ruvale.query.simulation.PlaintextRelease;
import org.ruvale.query.simulation.PlaintextTally;

/**
 * The steps of a large cohort have wider numbers and larger tables than any test cluster reaches.
 */
class FitPassProgramTest {
  static final String SELECTIVE_FIT =
      """
      index: {select: all, limit: 2, where: "age > 50 AND sex = 'male'"}
      variables:
        age: {aggregate: index, value: age}
        died: {aggregate: index, value: record_type = 'death'}
      measure:
        type: logistic_regression
        outcome: died
        covariates: {age: {value: age, min: 0, max: 90}}
      epsilon: 1
      """;

  private static final int WORD_COUNT = 8;
  private static final int UNIT_COUNT = WORD_COUNT * Long.SIZE;

  @ParameterizedTest
  @ValueSource(
      strings = {
        "type: logistic_regression, outcome: died",
        "type: poisson_regression, time: days, event: died, max: 730",
        "type: cox_regression, time: days, event: died, bins: [0, 60, 730]"
      })
  void circuitOfEachStepEqualsPlaintext(String model) {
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
            epsilon: 1
            """
                .formatted(model));
    for (long cohortSize : List.of(20_000L, 180_000_000L)) {
      var rows = new ArrayList<long[]>();
      List<FitPass> passes = recordPasses(plan, cohortSize / UNIT_COUNT, rows);
      UnitPlanes units = createPlanes(plan.tabulation(), rows);

      assertThat(passes).hasSizeGreaterThanOrEqualTo(4);
      for (FitPass pass : passes) {
        List<long[]> shares =
            new InMemoryNetwork()
                .runParties(party ->
                    new FitPassProgram(plan.tabulation(), pass, party.getIndex())
                        .computeTotals(party, 0, List.of(units)));
        long[] totals = new long[shares.getFirst().length];
        Arrays.setAll(totals, index -> shares.stream().mapToLong(share -> share[index]).sum());
        assertThat(SumChecksum.removeChecksum(totals))
            .isEqualTo(WeightedRows.of(rows).computeTotals(pass));
      }
    }
  }

  @ParameterizedTest
  @CsvSource({
    "false, NONE",
    "false, RECORDS",
    "false, UNITS",
    "true, NONE",
    "true, RECORDS",
    "true, UNITS"
  })
  void recomputedUnitsOfEveryRouteGiveTheTotalsOfRetainedDenseUnits(
      boolean hasSchedule, ShuffleStage stage) {
    Plan plan = SampleQuery.compilePlan(SELECTIVE_FIT);
    FitPass pass = recordPasses(plan, 1_000, new ArrayList<>()).getLast();
    var random = new Random(1);
    TestBucket bucket =
        TestBucket.generate(random, 3, 64_000, _ -> createRecord(random).evaluateColumns(plan));

    List<List<long[]>> shares =
        new InMemoryNetwork()
            .runParties(party -> {
              var circuit = new QueryCircuit(plan, party.getIndex());
              var program = new FitPassProgram(plan.tabulation(), pass, party.getIndex());
              List<Chunk> chunks = List.of(bucket.createChunk(plan, party.getIndex(), 1));
              var dense =
                  circuit.evaluateJobs(party, TestRuns.planDenseJobs(party, circuit, chunks), 0);
              List<ChunkJob> jobs =
                  TestRuns.planJobs(
                      party,
                      circuit,
                      chunks,
                      (chunk, capacity) -> {
                        var schedule =
                            GroupSchedule.listSchedules(capacity.value(), 1e-11).getFirst();
                        return new ChunkJob(
                            chunk, new Route(hasSchedule ? schedule : null, stage), capacity, 1);
                      });
              assertThat(jobs.getFirst().capacity()).isNotNull();
              assertThat(
                      circuit.evaluateJobs(party, jobs, 0).units().stream()
                          .mapToLong(UnitPlanes::countBytes)
                          .sum())
                  .isEqualTo(circuit.countUnitBytes(jobs.getFirst()));
              var tallied = circuit.tallyJobs(party, jobs, 1);
              assertThat(tallied.units()).isEmpty();
              return List.of(
                  QueryCircuit.computeFitTotals(
                      party,
                      program,
                      0,
                      dense.units().stream().flatMap(x -> x.viewParts(300).stream()).toList()),
                  circuit.recomputeFitTotals(party, program, 2, jobs),
                  circuit.finishTotals(party, dense.totals()),
                  circuit.finishTotals(party, tallied.totals()));
            });

    assertThat(Arrays.stream(addShares(shares, 0)).max().orElseThrow()).isPositive();
    assertThat(addShares(shares, 1)).isEqualTo(addShares(shares, 0));
    assertThat(addShares(shares, 3)).isEqualTo(addShares(shares, 2));
  }

  private static long[] addShares(List<List<long[]>> sharesByParty, int arrayIndex) {
    long[] sums = new long[sharesByParty.getFirst().get(arrayIndex).length];
    Arrays.setAll(
        sums, index -> sharesByParty.stream().mapToLong(x -> x.get(arrayIndex)[index]).sum());
    return sums;
  }

  /** Fits random units that each occur {@code frequency} times, and adds them to {@code rows}. */
  static List<FitPass> recordPasses(Plan plan, long frequency, List<long[]> rows) {
    var random = new SplittableRandom(1);
    long[] totals = new long[plan.tabulation().getTotalCount()];
    var tally = new PlaintextTally(plan);
    for (int unit = 0; unit < UNIT_COUNT; unit++) {
      tally.addPerson(
          List.of(createRecord(random).evaluateColumns(plan)),
          new PlaintextTally.Sink() {
            @Override
            public void addToTotal(int totalIndex, long addend) {
              totals[totalIndex] += frequency * addend;
            }

            @Override
            public void addUnit(long[] fitColumns) {
              rows.add(fitColumns);
            }
          });
    }
    var backend =
        new PlaintextRelease.Backend(
            PlaintextRelease.releaseTotals(plan, totals, random),
            totals,
            new WeightedRows(rows, rows.stream().mapToLong(_ -> frequency).toArray()),
            random);
    var passes = new ArrayList<FitPass>();
    PlanFits.fitModels(
        plan,
        new FitBackend() {
          @Override
          public long[] openReleasedWords(int[] indexes) {
            return backend.openReleasedWords(indexes);
          }

          @Override
          public long[] evaluateOnUnits(FitPass pass) {
            passes.add(pass);
            return backend.evaluateOnUnits(pass);
          }

          @Override
          public long[] evaluateOnTotals(FitPass pass, UnaryOperator<long[]> computeTotals) {
            return backend.evaluateOnTotals(pass, computeTotals);
          }
        });
    return passes;
  }

  private static PlaintextRecord createRecord(RandomGenerator random) {
    long age = random.nextLong(91);
    boolean hasDied = random.nextDouble() < Math.exp(0.05 * (age - 95));
    return new PlaintextRecord(
        Map.of(
            "age",
            age,
            "sex",
            random.nextLong(2),
            "record_type",
            hasDied ? 4L : 0L,
            "start_date",
            19_000L,
            "end_date",
            random.nextLong(19_001, 19_800)),
        Map.of());
  }

  /** Returns the planes of {@link UnitFields}; those that the fit does not read are zero. */
  private static UnitPlanes createPlanes(Tabulation tabulation, List<long[]> rows) {
    var planes = new ArrayList<SharedPlane>();
    planes.add(SharedPlane.wrapPublic(LongStream.generate(() -> -1).limit(WORD_COUNT).toArray()));
    for (Expression field : new UnitFields(tabulation).listExpressions()) {
      int column = tabulation.listFitColumns().indexOf(field);
      for (int bit = 0; bit < field.getRange().getWidth(); bit++) {
        long[] words = new long[WORD_COUNT];
        for (int unit = 0; column >= 0 && unit < UNIT_COUNT; unit++) {
          long value = rows.get(unit)[column] - field.getRange().min();
          words[unit / Long.SIZE] |= ((value >>> bit) & 1) << (unit % Long.SIZE);
        }
        planes.add(SharedPlane.wrapPublic(words));
      }
    }
    return new UnitPlanes(planes, WORD_COUNT);
  }
}
