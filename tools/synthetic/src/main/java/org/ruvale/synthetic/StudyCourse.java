package org.ruvale.synthetic;

import static java.time.temporal.ChronoUnit.DAYS;
import static org.ruvale.synthetic.Population.FIRST_DAY;
import static org.ruvale.synthetic.Population.LAST_DAY;
import static org.ruvale.synthetic.Randomness.drawBernoulli;
import static org.ruvale.synthetic.Randomness.pickElement;

import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * One person's records in {@link PopulationProfile#STUDIES}: an observation period, and four
 * independent processes with known effects. docs/reference/benchmark.md lists their codes.
 */
final class StudyCourse {
  static final String TARGET_DRUG = "C09AA03";
  static final String COMPARATOR_DRUG = "C08CA01";
  static final double TARGET_HAZARD_RATIO = 0.75;
  static final List<String> NEGATIVE_CONTROLS =
      List.of("H25.9", "L03.1", "M17.1", "K80.2", "N20.0", "S52.5", "H61.2", "L60.0");
  static final LocalDate POLICY_DATE = LocalDate.of(2024, 7, 1);
  static final double POLICY_RATE_RATIO = 0.8;
  static final double SURGERY_HAZARD_RATIO = 0.5;

  /** The log odds ratios of readmission, which repeat along the network's sites. */
  static final List<Double> HOSPITAL_EFFECTS = List.of(-0.3, 0.0, 0.3);

  private static final String OTHER_CAUSE_OF_DEATH = "I25.10";
  private static final WeightedSampler STAGES = new WeightedSampler(45, 35, 20);
  private static final List<Double> STAGE_HAZARDS = List.of(0.1, 0.3, 1.0);
  private static final List<Double> SURGERY_SHARES = List.of(0.85, 0.7, 0.3);
  private static final double DAYS_PER_YEAR = 365.25;

  /** A record and the index of its site. */
  record Event(int siteIndex, Encounter encounter) {}

  private final Person person;
  private final SiteNetwork network;
  private final RandomGenerator random;
  private final List<Event> events = new ArrayList<>();
  private final int hospital;

  /** On {@link Population#FIRST_DAY}; 0 for a person who is born later. */
  private final int age;

  // Each comorbidity is 0 or 1.
  private final int diabetes;
  private final int kidneyDisease;
  private final int lungDisease;

  private final LocalDate entryDate;
  private final LocalDate exitDate;
  private LocalDate deathDate;
  private String causeOfDeath = OTHER_CAUSE_OF_DEATH;

  StudyCourse(Person person, SiteNetwork network, RandomGenerator random) {
    this.person = person;
    this.network = network;
    this.random = random;
    hospital = network.getNearestHospital(person.address());
    age = Math.max(0, person.getAgeOn(FIRST_DAY));
    diabetes = drawLogistic(-1.4 + 0.05 * (age - 60)) ? 1 : 0;
    kidneyDisease = drawLogistic(-2.2 + 0.06 * (age - 60) + 0.7 * diabetes) ? 1 : 0;
    lungDisease = drawLogistic(-2.0 + 0.05 * (age - 60)) ? 1 : 0;
    LocalDate registration =
        drawBernoulli(random, 0.85)
            ? sampleDate(FIRST_DAY.minusYears(3), FIRST_DAY.minusYears(1))
            : sampleDate(FIRST_DAY, LAST_DAY);
    entryDate = findLater(registration, person.birthDate());
    exitDate = drawBernoulli(random, 0.9) ? LAST_DAY : sampleDate(getFirstCareDate(), LAST_DAY);
    deathDate = sampleEventDate(getFirstCareDate(), 0.00003 * Math.exp(0.088 * age));
  }

  /** Returns the records by date. Only the registries see a person who is not observed. */
  List<Event> sampleEvents() {
    addComorbidities();
    if (age >= 40 && drawBernoulli(random, 0.25)) {
      addHypertensionTreatment();
    }
    if (age >= 60 && drawBernoulli(random, 0.25)) {
      addHeartFailureStays();
    }
    if (age >= 15 && drawBernoulli(random, 0.23)) {
      addOpioidPrescriptions();
    }
    if (age >= 15 && drawBernoulli(random, age >= 50 ? 0.08 : 0.005)) {
      addColorectalCancer();
    }
    LocalDate lastObservedDate = deathDate.isBefore(exitDate) ? deathDate : exitDate;
    events.removeIf(event ->
        event
            .encounter
            .startDate()
            .isAfter(
                event.encounter.recordType().equals("registry") ? deathDate : lastObservedDate));
    events.addFirst(createEvent(hospital, "observation_period", entryDate, lastObservedDate, ""));
    if (!deathDate.isAfter(LAST_DAY)) {
      int registry = network.getRegistry(SiteNetwork.DEATH_REGISTRY, person.address());
      events.add(createEvent(registry, "death", deathDate, null, causeOfDeath));
    }
    events.sort(Comparator.comparing(event -> event.encounter.startDate()));
    return events;
  }

  private void addComorbidities() {
    String codes =
        "|E11.9".repeat(diabetes) + "|N18.3".repeat(kidneyDisease) + "|J44.9".repeat(lungDisease);
    if (!codes.isEmpty()) {
      events.add(createEvent(hospital, "condition", entryDate, null, codes.substring(1)));
    }
  }

  /** Older and sicker persons get the target drug more often, and have more of each outcome. */
  private void addHypertensionTreatment() {
    LocalDate start = sampleDate(getFirstCareDate(), LAST_DAY);
    boolean isTarget =
        drawLogistic(-0.4 + 0.03 * (age - 60) + 0.9 * diabetes + 0.7 * kidneyDisease);
    if (entryDate.isBefore(FIRST_DAY) && drawBernoulli(random, 0.1)) {
      LocalDate earlier = sampleDate(entryDate, FIRST_DAY.minusDays(1));
      events.add(
          createEvent(
              hospital,
              "drug",
              earlier,
              earlier.plusDays(30),
              isTarget ? TARGET_DRUG : COMPARATOR_DRUG));
    }
    LocalDate stop = sampleEventDate(start, 0.7);
    events.add(
        createEvent(
            hospital,
            "drug",
            start,
            stop.isAfter(LAST_DAY) ? LAST_DAY : stop,
            isTarget ? TARGET_DRUG : COMPARATOR_DRUG));
    if (drawBernoulli(random, 0.25)) {
      events.add(
          createEvent(
              hospital, "drug", stop.plusDays(1), null, isTarget ? COMPARATOR_DRUG : TARGET_DRUG));
    }
    double hazard = 0.08 * Math.exp(0.04 * (age - 60) + 0.7 * diabetes + 0.6 * kidneyDisease);
    addStay(
        sampleHospital(),
        sampleEventDate(start, hazard * (isTarget ? TARGET_HAZARD_RATIO : 1)),
        "I21.9");
    for (String code : NEGATIVE_CONTROLS) {
      LocalDate date = sampleEventDate(start, 0.06 * Math.exp(0.02 * (age - 60) + 0.5 * diabetes));
      events.add(createEvent(hospital, "condition", date, null, code));
    }
  }

  private void addHeartFailureStays() {
    LocalDate admission = sampleDate(getFirstCareDate(), LAST_DAY);
    while (!admission.isAfter(LAST_DAY)) {
      int site = sampleHospital();
      LocalDate discharge = addStay(site, admission, "I50.9");
      if (drawBernoulli(random, 0.08)) {
        site = network.sampleOtherHospital(site, random);
        discharge = addStay(site, discharge, "I50.9");
      }
      if (drawBernoulli(random, 0.04)) {
        scheduleDeath(discharge, "I50.9");
      }
      double risk =
          -1.5 + 0.02 * (age - 75) + 0.4 * diabetes + 0.5 * kidneyDisease + 0.3 * lungDisease;
      if (drawLogistic(risk + HOSPITAL_EFFECTS.get(site % HOSPITAL_EFFECTS.size()))) {
        addStay(
            sampleHospital(),
            discharge.plusDays(random.nextInt(2, 31)),
            pickElement(random, List.of("I50.9", "J18.9", "N17.9")));
      }
      admission = sampleEventDate(discharge.plusDays(90), 0.25);
    }
  }

  /** Each month of 2022 to 2025 has at most one prescription. The first year is for washouts. */
  private void addOpioidPrescriptions() {
    double probability =
        0.09 * Math.exp(0.012 * (age - 50)) * (person.sex().equals("female") ? 1.25 : 1);
    for (LocalDate month = FIRST_DAY.minusYears(1);
        month.isBefore(LAST_DAY);
        month = month.plusMonths(1)) {
      LocalDate date = month.plusDays(random.nextInt(month.lengthOfMonth()));
      if (drawBernoulli(random, probability * (month.isBefore(POLICY_DATE) ? 1 : POLICY_RATE_RATIO))
          && !date.isBefore(entryDate)) {
        events.add(createEvent(hospital, "drug", date, null, "N02AA05"));
      }
    }
  }

  /** Surgery lowers the hazard from its date on, and only survivors reach it. */
  private void addColorectalCancer() {
    LocalDate diagnosis = sampleDate(getFirstCareDate(), LAST_DAY);
    int stage = STAGES.sampleIndex(random);
    String code = pickElement(random, List.of("C18.9", "C18.9", "C19", "C20"));
    int registry = network.getRegistry(SiteNetwork.CANCER_REGISTRY, person.address());
    events.add(
        createEvent(
            registry, "registry", diagnosis, null, code + CancerCourse.STAGE_CODES.get(stage)));
    double hazard = STAGE_HAZARDS.get(stage) * Math.exp(0.02 * (age - 70));
    LocalDate death = sampleEventDate(diagnosis, hazard);
    LocalDate surgery = sampleEventDate(diagnosis, 4);
    if (drawBernoulli(random, SURGERY_SHARES.get(stage))
        && surgery.isBefore(death)
        && !surgery.isAfter(exitDate)) {
      events.add(createEvent(sampleHospital(), "procedure", surgery, null, "44140"));
      death = sampleEventDate(surgery, hazard * SURGERY_HAZARD_RATIO);
    }
    scheduleDeath(death, code);
  }

  /** Returns the day of discharge. */
  private LocalDate addStay(int site, LocalDate admission, String diagnosis) {
    LocalDate discharge = admission.plusDays(random.nextInt(1, 10));
    events.add(createEvent(site, "inpatient", admission, discharge, diagnosis));
    return discharge;
  }

  private void scheduleDeath(LocalDate date, String cause) {
    if (date.isBefore(deathDate)) {
      deathDate = date;
      causeOfDeath = cause;
    }
  }

  /** The record's type decides the column of {@code codes}. */
  private static Event createEvent(
      int site, String type, LocalDate start, @Nullable LocalDate end, String codes) {
    String procedures = type.equals("procedure") ? codes : "";
    String medications = type.equals("drug") ? codes : "";
    String diagnoses = procedures.isEmpty() && medications.isEmpty() ? codes : "";
    return new Event(
        site, new Encounter(type, start, end, diagnoses, procedures, medications, "", "", "", ""));
  }

  private int sampleHospital() {
    return drawBernoulli(random, 0.2) ? network.sampleOtherHospital(hospital, random) : hospital;
  }

  private LocalDate getFirstCareDate() {
    return findLater(entryDate, FIRST_DAY);
  }

  private boolean drawLogistic(double logOdds) {
    return drawBernoulli(random, 1 / (1 + Math.exp(-logOdds)));
  }

  private LocalDate sampleDate(LocalDate first, LocalDate last) {
    return first.plusDays(random.nextLong(DAYS.between(first, last) + 1));
  }

  /** Returns the first event after {@code start} at a constant hazard, within a century. */
  private LocalDate sampleEventDate(LocalDate start, double yearlyHazard) {
    return start.plusDays(
        1 + (long) (DAYS_PER_YEAR * Math.min(100, random.nextExponential() / yearlyHazard)));
  }

  private static LocalDate findLater(LocalDate left, LocalDate right) {
    return left.isAfter(right) ? left : right;
  }
}
