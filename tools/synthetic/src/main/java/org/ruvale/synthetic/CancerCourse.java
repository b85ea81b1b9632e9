package org.ruvale.synthetic;

import static org.ruvale.synthetic.Randomness.drawBernoulli;

import java.time.LocalDate;
import java.util.List;
import java.util.random.RandomGenerator;

/**
 * The course of a rectal cancer, whose patient starts {@link #TREATMENT} or {@link #COMPARATOR}.
 * Later stages get the former more often and die sooner, so only an estimator that adjusts for the
 * stage finds {@link #HAZARD_RATIO}.
 *
 * @param stage 0 for local, 1 for regional and 2 for distant disease
 * @param survivalDays from the diagnosis to death; exponential for each stage and treatment
 */
record CancerCourse(int stage, boolean treated, long survivalDays) {
  static final String DIAGNOSIS = "C20";
  static final String TREATMENT = "L01FG01";
  static final String COMPARATOR = "L01FE01";
  static final double HAZARD_RATIO = 0.7;
  static final List<String> STAGE_CODES = List.of("", "|C77.5", "|C78.7");

  private static final WeightedSampler STAGES = new WeightedSampler(45, 35, 20);
  private static final List<Double> TREATED_SHARES = List.of(0.15, 0.45, 0.8);
  private static final List<Double> YEARLY_HAZARDS = List.of(0.06, 0.2, 0.9);

  static CancerCourse sampleCourse(RandomGenerator random) {
    int stage = STAGES.sampleIndex(random);
    boolean treated = drawBernoulli(random, TREATED_SHARES.get(stage));
    double hazard = YEARLY_HAZARDS.get(stage) * (treated ? HAZARD_RATIO : 1);
    return new CancerCourse(
        stage, treated, 1 + (long) (365.25 * random.nextExponential() / hazard));
  }

  /** Returns the registry entry, which alone has the stage and the treatment. */
  Encounter createDiagnosis(LocalDate date) {
    String diagnoses = DIAGNOSIS + STAGE_CODES.get(stage);
    return new Encounter(
        "registry", date, null, diagnoses, "", treated ? TREATMENT : COMPARATOR, "", "", "", "");
  }
}
