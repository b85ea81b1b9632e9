package org.ruvale.verification.privacy;

import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.util.List;
import java.util.stream.IntStream;
import org.ruvale.encoding.Identity;
import org.ruvale.synthetic.Identifiers;
import org.ruvale.synthetic.Population;
import org.ruvale.synthetic.SyntheticRecord;
import org.ruvale.verification.linkage.LabelledRecords;

/**
 * Gives 5% of the households around the first site a family name that no name table lists. Other
 * sites see that name rarely, and may emit blocks that join its bearers into one class.
 */
final class UnlistedName {
  private static final String NAME = "Oyelaranti";
  private static final int HOUSEHOLD_STRIDE = 20;

  private UnlistedName() {}

  /**
   * The class of equal family names that has the most records with the name.
   *
   * @param share the percentage of all records that have the name
   * @param recovered the percentage of those that are in the class
   * @param classRank the rank of the class by size, from 1; 0 if it is too small to stand out
   */
  record Result(double share, double recovered, int classRank) {}

  static LabelledRecords generateRecords(Population population) {
    return new LabelledRecords(
        population.sites(),
        population.getChunkCount(),
        chunk -> renameHouseholds(population.generateChunk(chunk)));
  }

  static Result findClass(Plaintext truth, LinkerView view, int[] clusters) {
    ValueClasses classes = ValueClasses.joinPasses(view, clusters);
    var counts = new Int2IntOpenHashMap();
    IntStream.range(0, truth.getRecordCount())
        .filter(record -> truth.getValue(record, Field.FAMILY_NAME).equals(NAME))
        .forEach(record -> counts.addTo(classes.getRoot(record, Field.FAMILY_NAME), 1));
    int total = counts.values().intStream().sum();
    int largest = counts.values().intStream().max().orElse(0);
    int root =
        counts.keySet().intStream().filter(key -> counts.get(key) == largest).min().orElse(-1);
    return new Result(
        Recovery.toPercent(total, truth.getRecordCount()),
        Recovery.toPercent(largest, total),
        1 + classes.rankClasses(Field.FAMILY_NAME).indexOf(root));
  }

  private static List<LabelledRecords.Row> renameHouseholds(List<SyntheticRecord> records) {
    var firstSites = new Int2IntOpenHashMap();
    return records.stream()
        .map(record -> {
          int household = Math.toIntExact(record.truth().householdId());
          boolean renamed =
              firstSites.computeIfAbsent(household, _ -> record.siteIndex()) == 0
                  && household % HOUSEHOLD_STRIDE == 1;
          return new LabelledRecords.Row(
              record.siteIndex(),
              createIdentity(record, renamed),
              Math.toIntExact(record.truth().personId()));
        })
        .toList();
  }

  /** A mistyped or missing family name stays as it is. */
  private static Identity createIdentity(SyntheticRecord record, boolean renamed) {
    Identifiers typed = record.identifiers();
    boolean correct = typed.familyName().equals(record.truth().identifiers().familyName());
    return LabelledRecords.toIdentity(
        record.recordId(),
        record.patientId(),
        new Identifiers(
            typed.givenName(),
            renamed && correct ? NAME : typed.familyName(),
            typed.birthDate(),
            typed.sex(),
            typed.street(),
            typed.city(),
            typed.postalCode()));
  }
}
