package org.ruvale.verification.oracle;

import static java.util.stream.Collectors.groupingBy;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.DoubleSummaryStatistics;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;

/** The exact answer to one query at one epoch. */
public final class ExpectedResult {
  private final JsonNode query;
  private final long epoch;
  private final Set<String> sites;
  private final List<Table> tables;
  private final AttritionCheck attrition;
  private final DifferenceCheck differences;

  /** One measure's strata, and the JSON pointer to its cells. */
  record Table(
      String pointer,
      Measure measure,
      Map<List<String>, List<Stratum>> groups,
      NullTimeCheck nullTimes) {
    Table(String pointer, Measure measure, List<Stratum> strata, NullTimeCheck nullTimes) {
      this(pointer, measure, strata.stream().collect(groupingBy(Stratum::group)), nullTimes);
    }
  }

  /**
   * The exact counts of one group.
   *
   * @param labels the group's labels, in the order of {@code group_by}
   * @param events the units with the event, for a rate; else 0
   */
  public record GroupCounts(List<String> labels, long count, long events) {}

  ExpectedResult(
      JsonNode query,
      long epoch,
      List<String> allSites,
      List<Table> tables,
      AttritionCheck attrition,
      DifferenceCheck differences) {
    this.query = query;
    this.epoch = epoch;
    this.tables = tables;
    this.attrition = attrition;
    this.differences = differences;
    sites = query.has("sites") ? readTexts(query.path("sites")) : Set.copyOf(allSites);
  }

  /** Returns the first measure's groups that have a unit, ordered by label. */
  public List<GroupCounts> listGroups() {
    Measure measure = tables.getFirst().measure;
    return tables.getFirst().groups.entrySet().stream()
        .map(group -> {
          Strata strata = new Strata(group.getValue());
          long events = measure instanceof RateMeasure ? strata.selectKey(0, true).countUnits() : 0;
          return new GroupCounts(group.getKey(), strata.countUnits(), events);
        })
        .sorted(Comparator.comparing(group -> group.labels().toString()))
        .toList();
  }

  /**
   * Compares a released result with this answer, within the noise that the query's epsilon allows.
   * From an epsilon of about 1e15 on, every statistic and every suppression must be exact.
   *
   * @return one line for each difference
   */
  public List<String> findMismatches(String resultJson) {
    return findMismatches(Documents.parseResult(resultJson));
  }

  List<String> findMismatches(JsonNode result) {
    CellCheck document =
        new CellCheck(result, "result", createNoiseBound(result), List.of(), new ArrayList<>());
    document.getField("epoch").expectRange((double) epoch, (double) epoch);
    if (!readTexts(result.path("sites")).equals(sites)) {
      document.reportMismatch("expected the sites " + sites + ", but has " + result.path("sites"));
    }
    attrition.checkAttrition(
        document.getField("attrition"),
        result.findValues("suppressed").stream().anyMatch(JsonNode::asBoolean));
    Map<List<String>, List<CellCheck>> cellsByGroup = new LinkedHashMap<>();
    tables.forEach(table -> checkTable(table, document, cellsByGroup));
    cellsByGroup.forEach((labels, cells) -> {
      if (cells.size() == tables.size()) {
        differences.checkGroup(
            labels,
            cells,
            tables.stream()
                .map(x -> new Strata(x.groups.getOrDefault(labels, List.of())))
                .toList());
      }
    });
    return document.mismatches();
  }

  /**
   * Returns a bound for the counts of each measure and of the attrition table: the lightest one's.
   */
  private NoiseBound createNoiseBound(JsonNode result) {
    int unitLimit = query.path("index").path("limit").asInt(1);
    double delta = result.path("delta").asDouble(1e-9);
    double queryEpsilon = (query.has("budget_share") ? result : query).path("epsilon").asDouble(1);
    double epsilon =
        queryEpsilon
            * (query.at("/index/select").asString("").equals("all") ? 0.9 : 1)
            * (tables.size() > 1 ? 0.9 : 1);
    DoubleSummaryStatistics weights =
        (query.has("measures")
                ? query.get("measures").valueStream()
                : Stream.of(query.path("measure")))
            .mapToDouble(measure -> measure.path("budget_weight").asDouble(1))
            .summaryStatistics();
    if (query.has("attrition")) {
      weights.accept(1);
    }
    // Each period gets an equal part of epsilon, or of rho.
    double share = weights.getMin() / weights.getSum() / query.at("/periods/count").asInt(1);
    if (result.has("rho")) {
      // The capacities cost up to a tenth of rho.
      double rho = 0.9 * result.get("rho").asDouble() * epsilon / queryEpsilon;
      return NoiseBound.createGaussianBound(share * rho, delta, unitLimit);
    }
    NoiseBound gaussian =
        NoiseBound.createGaussianBound(
            share * NoiseBound.convertToRho(0.95 * epsilon, delta), delta, unitLimit);
    // From a scale of 1 on, a discrete Laplace deviation is at least 1.35 scales. A model's steps
    // keep their epsilon out of the conversion.
    double laplaceScale = unitLimit / (share * queryEpsilon);
    boolean isGaussian =
        laplaceScale >= 1
            && weights.getMin() == weights.getMax()
            && gaussian.scale() < 1.35 * laplaceScale
            && query.findValuesAsString("type").stream().noneMatch(x -> x.endsWith("_regression"));
    return isGaussian ? gaussian : NoiseBound.createLaplaceBound(share * epsilon, delta, unitLimit);
  }

  private void checkTable(
      Table table, CellCheck document, Map<List<String>, List<CellCheck>> cellsByGroup) {
    Map<List<String>, List<Stratum>> groups = table.groups;
    String prefix = query.has("measures") ? table.pointer + " " : "";
    Set<List<String>> listedGroups = new HashSet<>();
    for (JsonNode cell : document.node().at(table.pointer)) {
      NoiseBound noise = document.noise().withMissing(cell.path("missing").isNull());
      List<String> labels =
          Documents.listGroupNames(query).stream()
              .map(name -> cell.path("group").path(name))
              .map(label -> Documents.normalizeLabel(label.isNull() ? null : label.asString()))
              .toList();
      CellCheck check =
          new CellCheck(
              cell,
              prefix + "cell " + labels,
              noise,
              DifferenceCheck.listWithheldFields(cell),
              document.mismatches());
      cellsByGroup.computeIfAbsent(labels, _ -> new ArrayList<>()).add(check);
      if (!listedGroups.add(labels)) {
        check.reportMismatch("is listed twice");
      }
      table.measure.checkCell(
          table.nullTimes.checkReason(check, labels),
          new Strata(groups.getOrDefault(labels, List.of())));
    }
    for (List<String> labels : groups.keySet()) {
      if (!listedGroups.contains(labels)) {
        document.reportMismatch(prefix + "has no cell for the non-empty group " + labels);
      }
    }
  }

  private static Set<String> readTexts(JsonNode array) {
    return array.valueStream().map(JsonNode::asString).collect(Collectors.toSet());
  }
}
