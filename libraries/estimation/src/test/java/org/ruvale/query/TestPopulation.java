package org.ruvale.query;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.IntToLongFunction;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.ruvale.query.fit.WeightedRows;
import org.ruvale.query.plan.Plan;
import org.ruvale.query.simulation.PlaintextRecord;
import org.ruvale.query.simulation.PlaintextRelease;
import org.ruvale.query.simulation.PlaintextTally;
import tools.jackson.databind.JsonNode;

/**
 * Persons with one record each, on which estimators go wrong: diagnoses D1 to D7 that cluster and
 * whose effects do not add up, a falling hazard under heavy censoring, a long tail, and nulls.
 */
final class TestPopulation {
  static final int SIZE = 20_000;
  static final List<PlaintextRecord> RECORDS = createRecords();

  private static final int DIAGNOSIS_COUNT = 7;

  /** For each person, pairs of a total's index and the addend. */
  private final List<long[]> contributions = new ArrayList<>();

  /** For each person, the values for a model fit, or null without a counted unit. */
  private final long[][] fitRows;

  private final int totalCount;

  TestPopulation(Plan plan) {
    this(plan, RECORDS);
  }

  TestPopulation(Plan plan, List<PlaintextRecord> records) {
    fitRows = new long[records.size()][];
    var tally = new PlaintextTally(plan);
    totalCount = plan.tabulation().getGroupCount() * plan.tabulation().getTotalCount();
    for (PlaintextRecord record : records) {
      LongStream.Builder pairs = LongStream.builder();
      tally.addPerson(
          List.of(record.evaluateColumns(plan)),
          new PlaintextTally.Sink() {
            @Override
            public void addToTotal(int totalIndex, long addend) {
              pairs.add(totalIndex).add(addend);
            }

            @Override
            public void addUnit(long[] fitColumns) {
              fitRows[contributions.size()] = fitColumns;
            }
          });
      contributions.add(pairs.build().toArray());
    }
  }

  /** Returns the totals of a cohort that has each person as often as its weight says. */
  long[] sumTotals(IntToLongFunction weightOfPerson) {
    long[] totals = new long[totalCount];
    for (int person = 0; person < fitRows.length; person++) {
      long weight = weightOfPerson.applyAsLong(person);
      long[] pairs = contributions.get(person);
      for (int i = 0; weight > 0 && i < pairs.length; i += 2) {
        totals[(int) pairs[i]] += weight * pairs[i + 1];
      }
    }
    return totals;
  }

  WeightedRows listUnits(IntToLongFunction weightOfPerson) {
    int[] persons =
        IntStream.range(0, fitRows.length)
            .filter(x -> fitRows[x] != null && weightOfPerson.applyAsLong(x) > 0)
            .toArray();
    return new WeightedRows(
        IntStream.of(persons).mapToObj(x -> fitRows[x]).toList(),
        IntStream.of(persons).mapToLong(weightOfPerson).toArray());
  }

  JsonNode releaseCell(
      CompiledQuery query, IntToLongFunction weightOfPerson, RandomGenerator random) {
    long[] output =
        PlaintextRelease.releaseCohort(
            query.plan(), sumTotals(weightOfPerson), listUnits(weightOfPerson), random);
    return PlanSimulator.buildResult(query, output)
        .at(query.study().usesNames() ? "/measures/first/0" : "/cells/0");
  }

  /** Draws with replacement; a large cohort's weights are normal approximations. */
  static IntToLongFunction sampleWeights(int cohortSize, RandomGenerator random) {
    double mean = (double) cohortSize / SIZE;
    if (mean >= 25) {
      long[] weights =
          LongStream.generate(() -> Math.round(random.nextGaussian(mean, Math.sqrt(mean))))
              .limit(SIZE)
              .toArray();
      return person -> weights[person];
    }
    int[] weights = new int[SIZE];
    for (int draw = 0; draw < cohortSize; draw++) {
      weights[random.nextInt(SIZE)]++;
    }
    return person -> weights[person];
  }

  static void writeCsv(Path file) throws IOException {
    List<String> columns =
        List.of(
            "age",
            "sex",
            "bmi",
            "hba1c",
            "systolic_bp",
            "cost",
            "record_type",
            "start_date",
            "end_date");
    var lines = new ArrayList<>(List.of(String.join(",", columns) + ",d1,d2,d3,d4,d5,d6,d7"));
    for (PlaintextRecord record : RECORDS) {
      List<String> codes = record.codes().get("diagnoses");
      lines.add(
          Stream.concat(
                  columns.stream()
                      .map(record.values()::get)
                      .map(x -> x == null ? "NA" : x.toString()),
                  IntStream.rangeClosed(1, DIAGNOSIS_COUNT)
                      .mapToObj(x -> codes.contains("D" + x) ? "1" : "0"))
              .collect(Collectors.joining(",")));
    }
    Files.write(file, lines);
  }

  private static List<PlaintextRecord> createRecords() {
    var random = new SplittableRandom(1);
    return Stream.generate(() -> createRecord(random)).limit(SIZE).toList();
  }

  private static PlaintextRecord createRecord(RandomGenerator random) {
    long age = random.nextLong(20, 90);
    long sex = random.nextLong(2);
    long bmi = Math.round(260 * Math.exp(0.16 * random.nextGaussian()));
    double frailty = Math.exp(0.02 * (age - 55) + 0.6 * random.nextGaussian());
    List<String> diagnoses =
        IntStream.rangeClosed(1, DIAGNOSIS_COUNT)
            .filter(number -> random.nextDouble() < 0.25 * frailty / number)
            .mapToObj(number -> "D" + number)
            .toList();
    double risk = 0.02 * (age - 55) + 0.3 * sex + 0.6 * Math.sqrt(diagnoses.size());
    long deathDay = 1 + (long) Math.pow(900 * random.nextExponential() / Math.exp(risk), 1.25);
    long censoringDay = random.nextLong(1, 1096);
    Map<String, Long> values = new HashMap<>();
    values.put("age", age);
    values.put("sex", sex);
    values.put("systolic_bp", Math.round(random.nextGaussian(125 + 4 * sex + 12 * risk, 14)));
    values.put("record_type", deathDay <= censoringDay ? 4L : 0L);
    values.put("start_date", 19_000L);
    values.put("end_date", 19_000 + Math.min(deathDay, censoringDay));
    if (random.nextDouble() < 1 / (1 + Math.exp(2.2 - risk - (bmi >= 280 ? 0.4 : 0)))) {
      values.put("hba1c", 70L);
    } else if (random.nextInt(4) == 0) {
      values.put("hba1c", 55L);
    }
    if (random.nextInt(10) > 0) {
      values.put("bmi", bmi);
      values.put("cost", Math.round(5000 * Math.exp(random.nextGaussian())));
    }
    return new PlaintextRecord(values, Map.of("diagnoses", diagnoses));
  }
}
