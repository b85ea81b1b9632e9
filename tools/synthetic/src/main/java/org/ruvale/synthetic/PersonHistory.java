package org.ruvale.synthetic;

import static java.time.temporal.ChronoUnit.DAYS;
import static org.ruvale.synthetic.Randomness.drawBernoulli;

import java.time.LocalDate;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntSupplier;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/** Simulates one person's records in date order, with moves, name changes and readmissions. */
final class PersonHistory {
  private static final double OTHER_HOSPITAL_RATE = 0.2;

  /** Of the cancer patients with two or more records. */
  private static final double CANCER_COURSE_SHARE = 0.5;

  /**
   * An EHR history has as many stays, emergencies, registry entries, moves, name changes and new
   * patient numbers as this many standard records: more records do not make a life more eventful.
   */
  private static final double EHR_EVENTFUL_RECORD_COUNT = 5;

  /** The share of EHR records for which a site types the chart's identifiers again. */
  private static final double EHR_RETYPING_RATE = 0.1;

  /** A person's identifiers as one site has typed them. */
  private record Chart(Identifiers trueIdentifiers, Identifiers typed, Set<ErrorKind> errors) {}

  private final PopulationProfile populationProfile;
  private final SiteNetwork network;
  private final HealthProfile health;
  private final IdentityVariants variants;
  private final List<SyntheticRecord> records = new ArrayList<>();
  private final Map<Integer, String> patientIds = new HashMap<>();
  private final Map<Integer, Chart> charts = new HashMap<>();
  private Person person;
  private int lastInpatientSite = -1;
  private int secondHospital = -1;

  /** Scales the rates of the events of {@link #EHR_EVENTFUL_RECORD_COUNT}. */
  private double eventFactor = 1;

  private PersonHistory(
      Person person,
      SiteNetwork network,
      PopulationProfile populationProfile,
      RandomGenerator random) {
    this.populationProfile = populationProfile;
    this.person = person;
    this.network = network;
    variants = new IdentityVariants(person);
    health = HealthProfile.sampleProfile(person.getAgeOn(Population.LAST_DAY), random);
  }

  /** Returns a history without records, for a person whom no site has seen yet. */
  static PersonHistory createEmpty(Person person, SiteNetwork network, RandomGenerator random) {
    return new PersonHistory(person, network, PopulationProfile.STANDARD, random);
  }

  /** Returns the person's records in the initial load. */
  static PersonHistory simulateHistory(Person person, SiteNetwork network, Population population) {
    long seed = population.seed();
    RandomGenerator random = Randomness.createStream(seed, Randomness.Purpose.HISTORY, person.id());
    PersonHistory history = new PersonHistory(person, network, population.profile(), random);
    if (population.profile() == PopulationProfile.STUDIES) {
      for (StudyCourse.Event event : new StudyCourse(person, network, random).sampleEvents()) {
        Encounter encounter = event.encounter();
        history.addRecord(
            history.formatRecordId(history.records.size() + 1),
            encounter.startDate(),
            event::siteIndex,
            () -> encounter,
            random);
      }
      return history;
    }
    int recordCount = population.profile().sampleRecordCount(person.id(), random);
    if (history.isEhr()) {
      history.eventFactor = EHR_EVENTFUL_RECORD_COUNT / recordCount;
    }
    RandomGenerator courseRandom =
        Randomness.createStream(seed, Randomness.Purpose.CANCER_COURSE, person.id());
    if (recordCount > 1
        && history.health.condition().equals(Condition.CANCER)
        && drawBernoulli(courseRandom, CANCER_COURSE_SHARE)) {
      history.addCancerRecords(recordCount, CancerCourse.sampleCourse(courseRandom), random);
    } else {
      history.addInitialRecords(recordCount, random);
    }
    return history;
  }

  List<SyntheticRecord> getRecords() {
    return records;
  }

  boolean isDead() {
    return !records.isEmpty() && records.getLast().encounter().recordType().equals("death");
  }

  /** Appends an ordinary encounter or registry entry on {@code date}. */
  SyntheticRecord addVisit(String recordId, LocalDate date, RandomGenerator random) {
    Condition reason =
        drawBernoulli(random, 0.65)
            ? health.condition()
            : Condition.sampleForAge(person.getAgeOn(date), random);
    boolean registered =
        (reason.equals(Condition.CANCER) || reason.equals(Condition.DIABETES))
            && drawBernoulli(random, 0.42 * eventFactor);
    // Persons with very many records are mostly outpatients, as in dialysis.
    double inpatientShare =
        reason.inpatientShare() * (isEhr() ? eventFactor : Math.min(1, 6.0 / (1 + records.size())));
    String recordType =
        registered
            ? "registry"
            : drawBernoulli(random, inpatientShare)
                ? "inpatient"
                : drawBernoulli(random, 0.3 * eventFactor) ? "emergency" : "outpatient";
    return addRecord(recordId, recordType, date, reason, random);
  }

  /** Adds the diagnosis, visits, and the death if it occurs by {@link Population#LAST_DAY}. */
  private void addCancerRecords(int recordCount, CancerCourse course, RandomGenerator random) {
    long dayCount = DAYS.between(Population.FIRST_DAY, Population.LAST_DAY);
    LocalDate diagnosisDate = Population.FIRST_DAY.plusDays(random.nextLong(dayCount));
    long daysLeft = DAYS.between(diagnosisDate, Population.LAST_DAY);
    boolean dies = course.survivalDays() <= daysLeft;
    addRecord(
        formatRecordId(recordCount),
        diagnosisDate,
        () -> chooseSite("registry", Condition.CANCER, random),
        () -> course.createDiagnosis(diagnosisDate),
        random);
    long[] visitDays =
        random
            .longs(recordCount - (dies ? 2 : 1), 0, Math.min(daysLeft, course.survivalDays()))
            .sorted()
            .toArray();
    for (long day : visitDays) {
      addRecord(
          formatRecordId(recordCount - records.size()),
          "outpatient",
          diagnosisDate.plusDays(day),
          Condition.CANCER,
          random);
    }
    if (dies) {
      addRecord(
          formatRecordId(1),
          "death",
          diagnosisDate.plusDays(course.survivalDays()),
          Condition.CANCER,
          random);
    }
  }

  private String formatRecordId(int remainingCount) {
    return Randomness.formatIdentifier(
        'r', person.id() * populationProfile.getSerialNumbersPerPerson() + remainingCount);
  }

  private void addInitialRecords(int recordCount, RandomGenerator random) {
    int age = person.getAgeOn(Population.LAST_DAY);
    double deathRisk =
        Math.min(
            0.6,
            0.00068
                * Math.exp(0.07 * age)
                * Math.min(2.5, 0.4 + 0.3 * (recordCount * eventFactor)));
    boolean dies = drawBernoulli(random, deathRisk);
    LocalDate date =
        person.birthDate().isAfter(Population.FIRST_DAY)
            ? person.birthDate()
            : Population.FIRST_DAY;
    boolean discharged = false;
    for (int remaining = recordCount; remaining > 0; remaining--) {
      String recordId = formatRecordId(remaining);
      long daysLeft = DAYS.between(date, Population.LAST_DAY);
      // The earliest of the remaining records, if their dates are uniform.
      double exactGap = (daysLeft + 1) * (1 - Math.pow(1 - random.nextDouble(), 1.0 / remaining));
      // Truncating the short gaps of a dense history would move its records to its first days.
      long gap = Math.min(daysLeft, (long) (isEhr() ? exactGap + random.nextDouble() : exactGap));
      long readmissionGap = 1 + (long) (30 * Math.pow(random.nextDouble(), 1.5));
      double readmissionRisk = health.condition().readmissionRisk() * (0.6 + age / 150.0);
      SyntheticRecord record;
      if (dies && remaining == 1) {
        boolean inHospital = discharged && drawBernoulli(random, 0.4);
        record =
            addRecord(
                recordId, "death", date.plusDays(inHospital ? 0 : gap), health.condition(), random);
      } else if (discharged
          && readmissionGap <= daysLeft
          && drawBernoulli(random, readmissionRisk)) {
        record =
            addRecord(
                recordId, "inpatient", date.plusDays(readmissionGap), health.condition(), random);
      } else {
        record = addVisit(recordId, date.plusDays(gap), random);
      }
      discharged = record.encounter().recordType().equals("inpatient");
      LocalDate lastDay = record.encounter().getLastDay();
      date = lastDay.isAfter(Population.LAST_DAY) ? Population.LAST_DAY : lastDay;
    }
  }

  private SyntheticRecord addRecord(
      String recordId,
      String recordType,
      LocalDate date,
      Condition reason,
      RandomGenerator random) {
    return addRecord(
        recordId,
        date,
        () -> chooseSite(recordType, reason, random),
        () -> health.createEncounter(recordType, date, reason, random),
        random);
  }

  private SyntheticRecord addRecord(
      String recordId,
      LocalDate date,
      IntSupplier chooseSite,
      Supplier<Encounter> createEncounter,
      RandomGenerator random) {
    Set<ErrorKind> errors = EnumSet.noneOf(ErrorKind.class);
    ErrorProfile profile = new ErrorProfile(random, errors);
    if (!records.isEmpty()) {
      applyLifeEvents(date, profile, random);
    }
    int site = chooseSite.getAsInt();
    if (!patientIds.containsKey(site)
        || profile.drawError(
            ErrorKind.NEW_PATIENT_ID, ErrorProfile.NEW_PATIENT_ID_RATE * eventFactor)) {
      // Record ids are unique, so the id of the record that opens a chart gives a unique number.
      boolean isShared = variants.hasSharedPatientId() && !patientIds.containsKey(site);
      if (isShared) {
        errors.add(ErrorKind.SHARED_PATIENT_ID);
      }
      patientIds.put(
          site,
          isShared
              ? Randomness.formatIdentifier('h', person.householdId())
              : "m" + recordId.substring(1));
    }
    Chart chart = updateChart(site, random);
    errors.addAll(chart.errors());
    records.add(
        new SyntheticRecord(
            site,
            recordId,
            false,
            patientIds.getOrDefault(site, ""),
            chart.typed(),
            createEncounter.get(),
            new SyntheticRecord.Truth(
                person.id(),
                person.householdId(),
                person.twin(),
                person.namesake(),
                chart.trueIdentifiers(),
                errors)));
    return records.getLast();
  }

  private Chart updateChart(int site, RandomGenerator random) {
    Identifiers trueIdentifiers = Identifiers.copyFrom(person);
    Chart previous = charts.get(site);
    if (isEhr()
        && previous != null
        && previous.trueIdentifiers().equals(trueIdentifiers)
        && !drawBernoulli(random, EHR_RETYPING_RATE)) {
      return previous;
    }
    Set<ErrorKind> errors = EnumSet.noneOf(ErrorKind.class);
    boolean isBirthRecord = records.isEmpty() && person.birthDate().isAfter(Population.FIRST_DAY);
    Identifiers typed = new ErrorProfile(random, errors).corruptIdentifiers(trueIdentifiers);
    Chart chart =
        new Chart(
            trueIdentifiers, variants.applyVariants(typed, site, isBirthRecord, errors), errors);
    charts.put(site, chart);
    return chart;
  }

  private boolean isEhr() {
    return populationProfile == PopulationProfile.EHR;
  }

  private void applyLifeEvents(LocalDate date, ErrorProfile profile, RandomGenerator random) {
    boolean adultWoman = person.sex().equals("female") && person.getAgeOn(date) >= 18;
    double nameChangeRate =
        adultWoman
            ? ErrorProfile.ADULT_WOMAN_NAME_CHANGE_RATE
            : ErrorProfile.OTHER_NAME_CHANGE_RATE;
    person =
        person.withResidence(
            profile.drawError(ErrorKind.FAMILY_NAME_CHANGED, nameChangeRate * eventFactor)
                ? person.country().familyNames().sampleNameOtherThan(person.familyName(), random)
                : person.familyName(),
            profile.drawError(ErrorKind.MOVED, ErrorProfile.MOVE_RATE * eventFactor)
                ? person.address().sampleDestination(random)
                : person.address());
  }

  private int chooseSite(String recordType, Condition reason, RandomGenerator random) {
    if (recordType.equals("death")) {
      return network.getRegistry(SiteNetwork.DEATH_REGISTRY, person.address());
    }
    if (recordType.equals("registry")) {
      return network.getRegistry(
          reason.equals(Condition.CANCER)
              ? SiteNetwork.CANCER_REGISTRY
              : SiteNetwork.DIABETES_REGISTRY,
          person.address());
    }
    boolean inpatient = recordType.equals("inpatient");
    int site =
        inpatient && lastInpatientSite >= 0
            ? lastInpatientSite
            : network.getNearestHospital(person.address());
    if (drawBernoulli(random, OTHER_HOSPITAL_RATE)) {
      if (!isEhr() || secondHospital < 0 || secondHospital == site) {
        secondHospital = network.sampleOtherHospital(site, random);
      }
      site = secondHospital;
    }
    if (inpatient) {
      lastInpatientSite = site;
    }
    return site;
  }
}
