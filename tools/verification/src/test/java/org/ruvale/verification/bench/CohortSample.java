package org.ruvale.verification.bench;

import static java.util.stream.Collectors.averagingInt;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.mapping;
import static java.util.stream.Collectors.toList;
import static org.ruvale.verification.bench.BenchmarkChunks.IS_EHR;

import java.time.LocalDate;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.ruvale.layout.Bucket;
import org.ruvale.query.expression.ColumnEncoding;
import org.ruvale.query.expression.Expression;
import org.ruvale.query.expression.ExpressionInterpreter;
import org.ruvale.query.expression.Input;
import org.ruvale.query.plan.Plan;
import org.ruvale.query.schema.CodeRange;
import org.ruvale.query.schema.DataDictionary;
import org.ruvale.query.simulation.PlaintextRecord;
import org.ruvale.synthetic.Encounter;
import org.ruvale.synthetic.Population;
import org.ruvale.synthetic.PopulationProfile;
import org.ruvale.synthetic.SyntheticRecord;

/** Generated persons, from whom the size of a query's cohort in each bucket is estimated. */
final class CohortSample {
  private static final int PERSON_COUNT = IS_EHR ? 2_000 : 100_000;

  private final Collection<List<PlaintextRecord>> persons =
      new Population(
              PERSON_COUNT,
              31,
              Population.DEFAULT_SITES,
              IS_EHR ? PopulationProfile.EHR : PopulationProfile.STANDARD)
          .streamRecords()
          .collect(groupingBy(x -> x.truth().personId(), mapping(x -> encodeRecord(x), toList())))
          .values();

  /** Returns, by slot count, the share of the persons that the plan's selection keeps. */
  NavigableMap<Integer, Double> estimateSelectedShares(Plan plan) {
    List<Expression> conditions =
        plan.selection() == null ? List.of() : plan.selection().conditions();
    return persons.parallelStream()
        .collect(
            groupingBy(
                records -> Bucket.computeSlotCount(records.size()),
                TreeMap::new,
                averagingInt(records -> isSelected(plan, conditions, records) ? 1 : 0)));
  }

  private static boolean isSelected(
      Plan plan, List<Expression> conditions, List<PlaintextRecord> records) {
    List<ExpressionInterpreter> interpreters =
        records.stream()
            .map(record -> record.evaluateColumns(plan))
            .map(row -> new ExpressionInterpreter(x -> row[((Input.SharedColumn) x).index()]))
            .toList();
    return conditions.stream()
        .allMatch(
            condition -> interpreters.stream().anyMatch(x -> x.evaluateExpression(condition) != 0));
  }

  /** Has the columns that the load's selections read. */
  private static PlaintextRecord encodeRecord(SyntheticRecord record) {
    Encounter encounter = record.encounter();
    LocalDate birthDate = LocalDate.parse(record.truth().identifiers().birthDate());
    var typeColumn = DataDictionary.DEFAULT.findColumn("record_type").orElseThrow();
    List<String> codes =
        Arrays.stream(encounter.diagnoses().split("[;| ]", -1))
            .filter(code -> !code.isEmpty())
            .map(CodeRange::normalizeCode)
            .toList();
    return new PlaintextRecord(
        Map.of(
            "record_type",
            ColumnEncoding.encodeValue(typeColumn, encounter.recordType()),
            "start_date",
            encounter.startDate().toEpochDay(),
            ColumnEncoding.BIRTH_MONTH.name(),
            ColumnEncoding.computeBirthMonth(birthDate)),
        Map.of("diagnoses", codes, "principal_diagnosis", codes.stream().limit(1).toList()));
  }
}
