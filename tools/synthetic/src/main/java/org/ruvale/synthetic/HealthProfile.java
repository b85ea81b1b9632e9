package org.ruvale.synthetic;

import static org.ruvale.synthetic.Randomness.drawBernoulli;
import static org.ruvale.synthetic.Randomness.pickElement;

import java.time.LocalDate;
import java.util.List;
import java.util.random.RandomGenerator;

/** A person's chronic condition and baseline measurements, which correlate their encounters. */
record HealthProfile(Condition condition, double hba1c, double systolicBp, double bmi) {

  static HealthProfile sampleProfile(int age, RandomGenerator random) {
    Condition condition = Condition.sampleForAge(age, random);
    boolean diabetic = condition.equals(Condition.DIABETES);
    double bmi = (age < 16 ? 18 : diabetic ? 30 : 26) * Math.exp(0.16 * random.nextGaussian());
    return new HealthProfile(
        condition,
        diabetic ? random.nextGaussian(8, 1.3) : random.nextGaussian(4.9 + 0.02 * bmi, 0.35),
        random.nextGaussian(90 + 0.45 * age + 0.6 * bmi, 11),
        bmi);
  }

  /** Creates an encounter of {@code recordType} whose principal diagnosis is {@code reason}. */
  Encounter createEncounter(
      String recordType, LocalDate date, Condition reason, RandomGenerator random) {
    String diagnoses = sampleDiagnoses(reason, random);
    if (recordType.equals("death")) {
      return new Encounter(recordType, date, null, diagnoses, "", "", "", "", "", "");
    }
    boolean inpatient = recordType.equals("inpatient");
    int stayDays = inpatient ? (int) Math.min(120, Math.exp(random.nextGaussian(1.2, 0.8))) : 0;
    double medianCost =
        reason.medianCost()
            * (inpatient ? 0.6 + 0.1 * stayDays : recordType.equals("emergency") ? 0.12 : 0.04);
    long cost = Math.round(Math.min(1e6, medianCost * Math.exp(0.6 * random.nextGaussian())));
    boolean diabetesCare = reason.equals(Condition.DIABETES);
    return new Encounter(
        recordType,
        date,
        inpatient ? date.plusDays(stayDays) : null,
        diagnoses,
        sampleCodes(reason.procedures(), inpatient ? 0.35 : 0.12, random),
        sampleCodes(reason.medications(), 0.3, random),
        drawBernoulli(random, diabetesCare ? 0.9 : 0.08)
            ? formatTenths(Math.clamp(random.nextGaussian(hba1c, 0.05 * Math.abs(hba1c)), 3, 20))
            : "",
        drawBernoulli(random, 0.7)
            ? Long.toString(Math.round(Math.clamp(random.nextGaussian(systolicBp, 9), 50, 300)))
            : "",
        drawBernoulli(random, 0.45)
            ? formatTenths(Math.clamp(random.nextGaussian(bmi, 0.8), 10, 80))
            : "",
        recordType.equals("registry") ? "" : Long.toString(cost));
  }

  private String sampleDiagnoses(Condition reason, RandomGenerator random) {
    StringBuilder codes = new StringBuilder(reason.sampleDiagnosis(random));
    if (!reason.equals(condition) && drawBernoulli(random, 0.6)) {
      codes.append('|').append(condition.sampleDiagnosis(random));
    }
    while (drawBernoulli(random, 0.4)) {
      codes.append('|');
      if (drawBernoulli(random, 0.7)) {
        codes.append(pickElement(random, Condition.ALL).sampleDiagnosis(random));
      } else {
        // The long tail of the classification: any well-formed code.
        codes.append((char) ('A' + random.nextInt(20))).append(random.nextInt(10));
        codes.append(formatTenths(random.nextInt(100) / 10.0));
      }
    }
    return codes.toString();
  }

  private static String sampleCodes(List<String> codes, double rate, RandomGenerator random) {
    StringBuilder cell = new StringBuilder();
    for (String code : codes) {
      if (drawBernoulli(random, rate)) {
        cell.append(cell.isEmpty() ? "" : "|").append(code);
      }
    }
    return cell.toString();
  }

  private static String formatTenths(double value) {
    long tenths = Math.round(value * 10);
    return tenths / 10 + "." + tenths % 10;
  }
}
