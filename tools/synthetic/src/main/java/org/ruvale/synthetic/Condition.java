package org.ruvale.synthetic;

import java.util.List;
import java.util.random.RandomGenerator;

/**
 * A disease with its typical care.
 *
 * @param readmissionRisk the probability that the record after a stay, if any, is a readmission
 */
public record Condition(
    double weight,
    int minimumAge,
    double inpatientShare,
    double readmissionRisk,
    int medianCost,
    List<String> diagnoses,
    List<String> procedures,
    List<String> medications) {

  /** Every condition that the generator uses. */
  public static final List<Condition> ALL =
      ResourceLines.readLines("conditions.txt").stream().map(Condition::parseLine).toList();

  static final Condition DIABETES = findByDiagnosis("E11.9");
  static final Condition CANCER = findByDiagnosis("C50.9");

  private static final WeightedSampler SAMPLER =
      new WeightedSampler(ALL.stream().mapToDouble(Condition::weight).toArray());

  static Condition sampleForAge(int age, RandomGenerator random) {
    Condition condition;
    do {
      condition = ALL.get(SAMPLER.sampleIndex(random));
    } while (condition.minimumAge() > age);
    return condition;
  }

  /** Returns a principal diagnosis; earlier codes of the list are more frequent. */
  String sampleDiagnosis(RandomGenerator random) {
    return diagnoses.get((int) (diagnoses.size() * random.nextDouble() * random.nextDouble()));
  }

  private static Condition findByDiagnosis(String code) {
    return ALL.stream().filter(entry -> entry.diagnoses().contains(code)).findFirst().orElseThrow();
  }

  private static Condition parseLine(String line) {
    List<String> fields = ResourceLines.splitFields(line);
    return new Condition(
        Double.parseDouble(fields.get(0)),
        Integer.parseInt(fields.get(1)),
        Double.parseDouble(fields.get(2)),
        Double.parseDouble(fields.get(3)),
        Integer.parseInt(fields.get(4)),
        ResourceLines.splitWords(fields.get(5)),
        ResourceLines.splitWords(fields.get(6)),
        ResourceLines.splitWords(fields.get(7)));
  }
}
