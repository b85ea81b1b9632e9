package org.ruvale.verification.privacy;

import java.util.ArrayList;
import java.util.List;
import org.ruvale.synthetic.Population;
import org.ruvale.synthetic.SyntheticRecord;
import org.ruvale.verification.linkage.LabelledRecords;

/** The adversary's list, such as a population register: one row without errors for each person. */
final class PopulationList {
  private PopulationList() {}

  /**
   * Lists as many persons as the population has, in the order of their consecutive ids. Each has
   * the true identifiers and the site of the last record: the adversary can then imitate the sites'
   * own name counts, as it could from the addresses.
   *
   * @param overlap the fraction of the population that is listed; the other rows are not patients
   */
  static LabelledRecords generateList(Population population, double overlap) {
    long firstPerson = Math.round((1 - overlap) * population.personCount());
    var extended =
        new Population(
            population.personCount() + firstPerson, population.seed(), population.sites());
    // All chunks but the last are equally large, so this one starts at or before firstPerson.
    int firstChunk = (int) ((extended.getChunkCount() - 1) * firstPerson / extended.personCount());
    return new LabelledRecords(
        population.sites(),
        extended.getChunkCount() - firstChunk,
        chunk -> listPersons(extended.generateChunk(firstChunk + chunk), firstPerson));
  }

  private static List<LabelledRecords.Row> listPersons(
      List<SyntheticRecord> records, long firstPerson) {
    var rows = new ArrayList<LabelledRecords.Row>();
    for (int index = 0; index < records.size(); index++) {
      SyntheticRecord record = records.get(index);
      long personId = record.truth().personId();
      boolean last =
          index == records.size() - 1 || records.get(index + 1).truth().personId() != personId;
      if (last && personId >= firstPerson) {
        rows.add(
            new LabelledRecords.Row(
                record.siteIndex(),
                LabelledRecords.toIdentity(record.recordId(), "", record.truth().identifiers()),
                Math.toIntExact(personId)));
      }
    }
    return rows;
  }
}
