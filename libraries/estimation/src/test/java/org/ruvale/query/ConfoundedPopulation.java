package org.ruvale.query;

import com.google.common.base.Joiner;
import com.google.common.primitives.Longs;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.ruvale.query.simulation.PlaintextRecord;

/**
 * Persons with one record each. Age and sex decide the treatment, the entry and the hazard, which
 * falls over time; there is a competing cause, and a surgery that halves the hazard.
 */
final class ConfoundedPopulation {
  static final String WEIGHT = "weight: {inverse_probability: score, treatment: treated}";
  static final List<PlaintextRecord> RECORDS;

  private static final long START_DAY = 19_000;

  /** The {@code record_type} of a censoring, a death and a competing event. */
  private static final List<Long> RECORD_TYPES = List.of(0L, 4L, 1L);

  /** A surgery on day d is a {@code systolic_bp} of this plus d / 2. */
  private static final long MIN_PRESSURE = 50;

  static {
    var random = new SplittableRandom(1);
    RECORDS = Stream.generate(() -> createRecord(random)).limit(TestPopulation.SIZE).toList();
  }

  private ConfoundedPopulation() {}

  /** {@code fields} has the measure, and any other top-level fields but epsilon. */
  static String formatQuery(String fields, double epsilon) {
    return """
    index: {select: first}
    variables:
      age: {aggregate: index, value: "LEAST(GREATEST(age, 20), 89)"}
      male: {aggregate: index, value: "COALESCE(sex = 'male', FALSE)"}
      treated: {aggregate: index, value: "has_code(diagnoses, 'D1')"}
      start_date: {aggregate: index, value: start_date}
      exit_date: {aggregate: index, value: end_date}
      died: {aggregate: index, value: record_type = 'death'}
      competed: {aggregate: index, value: record_type = 'emergency'}
      entry: {aggregate: index, value: cost}
      surgery_date: {aggregate: index, value: start_date + 2 * (systolic_bp - 50)}
      score:
        predict: the_id
        model:
          link: logit
          intercept: -3.2
          covariates: {age: {value: age, min: 20, max: 89}, male: male}
          coefficients: {age: 0.045, male: {'false': 0, 'true': 0.6}}
    %s
    epsilon: %s
    """
        .formatted(fields, epsilon);
  }

  static void writeCsv(Path file) throws IOException {
    var lines = new ArrayList<>(List.of("age,male,treated,days,cause,entry,surgery"));
    for (PlaintextRecord record : RECORDS) {
      Map<String, Long> values = record.values();
      Long pressure = values.get("systolic_bp");
      lines.add(
          Joiner.on(',')
              .join(
                  values.getOrDefault("age", 0L),
                  values.getOrDefault("sex", 0L),
                  record.codes().size(),
                  values.getOrDefault("end_date", 0L) - START_DAY,
                  RECORD_TYPES.indexOf(values.get("record_type")),
                  values.getOrDefault("cost", 0L),
                  pressure == null ? "NA" : 2 * (pressure - MIN_PRESSURE)));
    }
    Files.write(file, lines);
  }

  private static PlaintextRecord createRecord(RandomGenerator random) {
    long age = random.nextLong(20, 90);
    long sex = random.nextLong(2);
    boolean isTreated = random.nextDouble() < 1 / (1 + Math.exp(3.2 - 0.045 * age - 0.6 * sex));
    double risk = Math.exp(0.03 * (age - 55) + 0.4 * sex - (isTreated ? 0.5 : 0));
    long surgeryDay = random.nextInt(3) == 0 ? Long.MAX_VALUE : 2 * random.nextLong(1, age * 2);
    double deathTime = 2500 * Math.pow(random.nextExponential() / risk, 1.4);
    long deathDay = 1 + (long) (deathTime > surgeryDay ? 2 * deathTime - surgeryDay : deathTime);
    long competingDay = 1 + (long) (3000 * random.nextExponential() / Math.exp(0.04 * (age - 55)));
    long exitDay = Longs.min(deathDay, competingDay, random.nextLong(1, isTreated ? 1500 : 2500));
    Map<String, Long> values =
        new HashMap<>(Map.of("age", age, "sex", sex, "start_date", START_DAY));
    values.put("end_date", START_DAY + exitDay);
    values.put(
        "record_type", RECORD_TYPES.get(exitDay == deathDay ? 1 : exitDay == competingDay ? 2 : 0));
    values.put("cost", random.nextBoolean() ? 0 : random.nextLong(isTreated ? 600 : 200));
    if (surgeryDay < exitDay) {
      values.put("systolic_bp", MIN_PRESSURE + surgeryDay / 2);
    }
    return new PlaintextRecord(values, isTreated ? Map.of("diagnoses", List.of("D1")) : Map.of());
  }
}
