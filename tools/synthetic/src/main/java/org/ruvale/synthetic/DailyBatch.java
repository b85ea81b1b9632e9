package org.ruvale.synthetic;

import static com.google.common.base.Preconditions.checkArgument;
import static org.ruvale.synthetic.Randomness.pickElement;

import java.time.LocalDate;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.random.RandomGenerator;

/**
 * One day's changes to the initial load. A batch does not depend on earlier batches, so any subset
 * can be applied in any order. It names each record at most once.
 */
final class DailyBatch {
  private static final int MAX_BATCH_NUMBER = 1_000_000;

  /** An EHR person has several rows on a day with any, and simulating a history takes 1 ms. */
  private static final int EHR_ROWS_PER_HISTORY = 8;

  private enum Change {
    NEW_RECORD,
    NEW_PERSON,
    CLINICAL_CORRECTION,
    /** The identifiers are typed again without errors, which merges a split person. */
    IDENTITY_CORRECTION,
    /** The record was filed under the wrong person: it leaves one person and joins another. */
    REASSIGNMENT,
    WITHDRAWAL
  }

  private static final WeightedSampler CHANGES = new WeightedSampler(62, 20, 6, 6, 2, 4);

  private final Population population;
  private final int batchNumber;
  private final SiteNetwork network;
  private final RandomGenerator random;
  private final LocalDate date;

  DailyBatch(Population population, int batchNumber) {
    checkArgument(
        batchNumber >= 1 && batchNumber <= MAX_BATCH_NUMBER,
        "batchNumber must be between 1 and %s, but is %s",
        MAX_BATCH_NUMBER,
        batchNumber);
    this.population = population;
    this.batchNumber = batchNumber;
    network = new SiteNetwork(population.sites());
    random =
        Randomness.createStream(population.seed(), Randomness.Purpose.DAILY_BATCH, batchNumber);
    date = Population.LAST_DAY.plusDays(batchNumber);
  }

  List<SyntheticRecord> generateRows(int rowCount, IntPredicate siteFilter) {
    checkArgument(rowCount >= 0, "rowCount must not be negative, but is %s", rowCount);
    List<SyntheticRecord> rows = new ArrayList<>();
    Set<String> recordIds = new HashSet<>();
    int rowsPerHistory = population.profile() == PopulationProfile.EHR ? EHR_ROWS_PER_HISTORY : 1;
    PersonHistory history = sampleHistory();
    for (long attempt = 0; rows.size() < rowCount; attempt++) {
      if (attempt > 0 && attempt % rowsPerHistory == 0) {
        history = sampleHistory();
      }
      checkArgument(
          attempt < 10_000L * (rows.size() + 10), "the selected site receives too few records");
      SyntheticRecord row = generateRow(history, rows.size());
      if (siteFilter.test(row.siteIndex()) && recordIds.add(row.recordId())) {
        rows.add(row);
      }
    }
    return rows;
  }

  private SyntheticRecord generateRow(PersonHistory history, int rowIndex) {
    String newRecordId = "b" + batchNumber + "-" + rowIndex;
    SyntheticRecord old = pickElement(random, history.getRecords());
    return switch (Change.values()[CHANGES.sampleIndex(random)]) {
      case NEW_RECORD ->
          (history.isDead() ? createNewPerson(rowIndex) : history)
              .addVisit(newRecordId, date, random);
      case NEW_PERSON -> createNewPerson(rowIndex).addVisit(newRecordId, date, random);
      case CLINICAL_CORRECTION -> {
        String diagnosis = pickElement(random, Condition.ALL).sampleDiagnosis(random);
        yield replaceRecord(
            old,
            false,
            old.patientId(),
            old.identifiers(),
            old.encounter().withDiagnoses(diagnosis),
            old.truth());
      }
      case IDENTITY_CORRECTION -> correctIdentity(old, old.patientId(), old.truth());
      case REASSIGNMENT ->
          correctIdentity(
              old, "m" + newRecordId.substring(1), sampleHistory().getRecords().getLast().truth());
      case WITHDRAWAL ->
          replaceRecord(old, true, "", Identifiers.EMPTY, old.encounter(), old.truth());
    };
  }

  private PersonHistory sampleHistory() {
    Person person = population.generatePerson(random.nextLong(population.personCount()));
    return PersonHistory.simulateHistory(person, network, population);
  }

  /** New persons have ids above those of every initial load, in a range for each batch. */
  private PersonHistory createNewPerson(int rowIndex) {
    Person person = population.generatePerson(((long) batchNumber << 32) + rowIndex);
    return PersonHistory.createEmpty(person, network, random);
  }

  private static SyntheticRecord correctIdentity(
      SyntheticRecord old, String patientId, SyntheticRecord.Truth owner) {
    SyntheticRecord.Truth truth =
        new SyntheticRecord.Truth(
            owner.personId(),
            owner.householdId(),
            owner.twin(),
            owner.namesake(),
            owner.identifiers(),
            Set.of());
    return replaceRecord(old, false, patientId, owner.identifiers(), old.encounter(), truth);
  }

  private static SyntheticRecord replaceRecord(
      SyntheticRecord old,
      boolean deleted,
      String patientId,
      Identifiers identifiers,
      Encounter encounter,
      SyntheticRecord.Truth truth) {
    return new SyntheticRecord(
        old.siteIndex(), old.recordId(), deleted, patientId, identifiers, encounter, truth);
  }
}
