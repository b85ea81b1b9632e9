package org.ruvale.query.compiler;

import static org.ruvale.query.plan.QueryLimits.MAX_GATES_PER_RECORD;
import static org.ruvale.query.plan.QueryLimits.MAX_GROUPS;
import static org.ruvale.query.plan.QueryLimits.MAX_SHARED_PLANES;
import static org.ruvale.query.plan.QueryLimits.MAX_STATISTICS;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.TreeMap;
import org.ruvale.accounting.QueryCost;
import org.ruvale.query.CompiledQuery;
import org.ruvale.query.Pricing;
import org.ruvale.query.QuerySettings;
import org.ruvale.query.disclosure.CapacityBudget;
import org.ruvale.query.disclosure.DisclosureControl;
import org.ruvale.query.disclosure.Mechanism;
import org.ruvale.query.disclosure.PeriodDifferences;
import org.ruvale.query.expression.Expression;
import org.ruvale.query.expression.RecordExpression;
import org.ruvale.query.measure.Dimension;
import org.ruvale.query.measure.Study;
import org.ruvale.query.plan.CostModel;
import org.ruvale.query.plan.Plan;
import org.ruvale.query.plan.Tabulation;
import org.ruvale.query.plan.Tabulation.Factor;
import org.ruvale.query.syntax.DocumentNode;
import org.ruvale.query.syntax.Suggestions;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.JsonNodeFactory;

/** The passes from a query document to its plan: bind, protect, plan, check the limits. */
public final class QueryReader {
  private static final JsonNodeFactory JSON = JsonNodeFactory.instance;
  private static final long MIN_SUPPORTED_POPULATION = 1_000_000;
  private static final int MAX_DIMENSIONS = 16;

  private final QuerySettings settings;
  private final DocumentNode root;

  public QueryReader(QuerySettings settings, DocumentNode root) {
    this.settings = settings;
    this.root =
        root.checkFields(
            "title",
            "code_lists",
            "episodes",
            "index",
            "periods",
            "variables",
            "cohort",
            "group_by",
            "attrition",
            "measure",
            "measures",
            "epsilon",
            "budget_share",
            "sites",
            "epoch");
  }

  public CompiledQuery compileQuery(Pricing pricing) {
    var codeLists = new CodeLists(settings.dictionary(), root.findField("code_lists"));
    var records = new RecordScope(settings, codeLists);
    var episodes = new EpisodeDefinitions(records, root.findField("episodes"));
    SqlValue startDate = records.resolveImplicitName("start_date");
    CalendarDates calendar = CalendarDates.read(root);
    Optional<IndexDefinition> index =
        root.findField("index")
            .filter(_ -> calendar.indexDate().isEmpty())
            .map(node -> IndexDefinition.read(node, episodes));
    if (calendar.hasPeriods()) {
      checkPeriodsApply(index);
    }
    List<String> sites = readSites();
    var variables = new Variables(episodes, index, calendar, records, sites);
    PersonScope persons = variables.readScope(root.findField("variables"));
    root.findNonNullField("title").ifPresent(DocumentNode::readString);
    List<Dimension> dimensions = readDimensions(persons, calendar);
    List<Factor> groups = dimensions.stream().map(Dimension::factor).toList();
    var studyReader = new StudyReader(root, persons, index, Tabulation.countCells(groups));
    Study study = studyReader.readStudy(variables);
    DocumentNode measureNode = studyReader.getMeasureNode();
    QueryCost cost = new CostReader(settings, pricing).readCost(root);
    OptionalLong epoch =
        root.findNonNullField("epoch").stream()
            .mapToLong(x -> x.readInteger(0, Long.MAX_VALUE))
            .findAny();

    Expression filter = studyReader.getFilter();
    List<List<Expression>> selection =
        new SelectionReader(episodes, index, variables)
            .listConditions(filter, Tabulation.countCells(groups));
    CapacityBudget capacityBudget =
        selection.isEmpty()
            ? CapacityBudget.NONE
            : CapacityBudget.allocate(
                cost.epsilon().doubleValue(), cost.getDebitedDelta().doubleValue());
    var parameters =
        new DisclosureControl.Parameters(
            cost.epsilon().doubleValue() - capacityBudget.epsilon(),
            cost.getDebitedDelta().doubleValue() - capacityBudget.delta(),
            cost.usesRho() ? cost.rho().doubleValue() - capacityBudget.getRho() : 0,
            settings.minCellSize(),
            index.map(IndexDefinition::limit).orElse(1),
            Tabulation.countCells(groups),
            calendar.getPeriodCount());
    Mechanism mechanism =
        Errors.locate(measureNode, () -> DisclosureControl.protectStudy(study, parameters));
    checkResultSize(mechanism, measureNode);
    if (calendar.hasPeriods()) {
      checkPeriodNoise(mechanism);
    }

    var planner = new Planner(episodes, index, variables.getReductions(), startDate.value());
    var tabulation = new Tabulation(filter, groups, mechanism.tallies(), mechanism.fits());
    Planner.Dataflow dataflow =
        Errors.locate(
            root,
            () ->
                planner.planDataflow(
                    calendar.hasPeriods()
                        ? new PeriodExpansion(tabulation, variables.getReductions()).expandPeriods()
                        : tabulation,
                    selection));
    String canonicalText = formatCanonical(codeLists, sites);
    Plan plan = assemblePlan(canonicalText, sites, dataflow, capacityBudget, mechanism);
    return new CompiledQuery(
        canonicalText,
        epoch,
        cost,
        capacityBudget,
        plan,
        checkCost(plan),
        dimensions,
        study,
        mechanism);
  }

  private static Plan assemblePlan(
      String canonicalText,
      List<String> sites,
      Planner.Dataflow dataflow,
      CapacityBudget capacityBudget,
      Mechanism mechanism) {
    Optional<Plan.Selection> selection =
        Optional.of(dataflow.selection())
            .filter(conditions -> !conditions.isEmpty())
            .map(conditions -> new Plan.Selection(conditions, capacityBudget.createNoise()));
    return Plan.create(
        canonicalText,
        sites,
        dataflow.columns(),
        selection.orElse(null),
        dataflow.episodes(),
        dataflow.index().orElse(null),
        dataflow.variables(),
        dataflow.tabulation(),
        mechanism.releases(),
        mechanism.maxPersonCount());
  }

  /** Each statistic must be of one period, in which a person has at most one unit. */
  private void checkPeriodsApply(Optional<IndexDefinition> index) {
    if (index.filter(IndexDefinition::all).isPresent()) {
      throw root.getField("index")
          .createError(
              "with periods a person has one unit in each period; use select: first or last, or no index");
    }
    if (root.findField("attrition").isPresent()) {
      throw root.getField("attrition")
          .createError(
              "attrition would add up the periods; move its conditions to cohort, or count them in a query without periods");
    }
  }

  private void checkPeriodNoise(Mechanism mechanism) {
    try {
      PeriodDifferences.checkNoise(mechanism, settings.maxEpsilon().doubleValue());
    } catch (IllegalArgumentException e) {
      throw root.getField("periods").createError(String.valueOf(e.getMessage()));
    }
  }

  private List<Dimension> readDimensions(PersonScope persons, CalendarDates calendar) {
    var dimensions = new ArrayList<Dimension>();
    if (calendar.hasPeriods()) {
      dimensions.add(calendar.createDimension());
    }
    long groupCount = calendar.getPeriodCount();
    for (var entry :
        root.findField("group_by")
            .map(DocumentNode::readOrderedFields)
            .orElse(Map.of())
            .entrySet()) {
      if (calendar.hasPeriods() && entry.getKey().equals(CalendarDates.PERIOD)) {
        throw entry
            .getValue()
            .createError("periods adds the group period; remove or rename this entry");
      }
      dimensions.add(Categorical.read(entry.getValue(), persons).toDimension(entry.getKey()));
      groupCount *= dimensions.getLast().labels().size();
      if (groupCount > MAX_GROUPS || dimensions.size() > MAX_DIMENSIONS) {
        throw entry
            .getValue()
            .createError(
                "group_by has more than %d groups (null groups and periods included) or %d entries; use fewer"
                    .formatted(MAX_GROUPS, MAX_DIMENSIONS));
      }
    }
    return List.copyOf(dimensions);
  }

  private List<String> readSites() {
    if (root.findField("sites").isEmpty()) {
      return settings.sites();
    }
    var names = new HashSet<String>();
    for (DocumentNode item : root.getField("sites").readList(1, 10_000)) {
      String name = item.readString();
      if (!settings.sites().contains(name)) {
        throw item.createError(
            "unknown site " + name + "; " + Suggestions.suggestName(name, settings.sites()));
      }
      names.add(name);
    }
    return settings.sites().stream().filter(names::contains).toList();
  }

  private String formatCanonical(CodeLists codeLists, List<String> sites) {
    Map<String, JsonNode> fields = new TreeMap<>();
    root.toCanonicalJson().forEachEntry(fields::put);
    fields.remove("epoch");
    fields.remove("title");
    fields.remove("code_lists");
    JsonNode usedLists = codeLists.toCanonicalJson();
    if (!usedLists.isEmpty()) {
      fields.put("code_lists", usedLists);
    }
    ArrayNode siteNames = JSON.arrayNode();
    sites.forEach(siteNames::add);
    fields.replace("sites", siteNames);
    return DocumentNode.formatCanonical(JSON.objectNode().setAll(fields));
  }

  private void checkResultSize(Mechanism mechanism, DocumentNode measureNode) {
    long statisticCount =
        mechanism.releases().stream()
            .mapToLong(x ->
                (x.pooled() ? 1L : mechanism.parameters().groupCount()) * x.statistics().size())
            .sum();
    if (statisticCount > MAX_STATISTICS) {
      throw root.createError(
          "the result has %d statistics, more than %d; use fewer groups, bins or covariates"
              .formatted(statisticCount, MAX_STATISTICS));
    }
    if (mechanism.maxPersonCount() < MIN_SUPPORTED_POPULATION) {
      throw measureNode.createError(
          "the sums do not fit in 64 bits; narrow min and max, or use fewer decimals");
    }
  }

  private long checkCost(Plan plan) {
    for (RecordExpression column : plan.columns()) {
      if (column.text().length() > RecordExpression.MAX_TEXT_LENGTH
          || Expression.listNodes(List.of(column.expression())).size()
              > RecordExpression.MAX_NODE_COUNT) {
        throw root.createError(
            "a record expression is too large: it may have %d operations and %d characters"
                .formatted(RecordExpression.MAX_NODE_COUNT, RecordExpression.MAX_TEXT_LENGTH));
      }
    }
    int planeCount = CostModel.countSharedPlanes(plan);
    long gateCount = CostModel.estimateGatesPerRecord(plan);
    if (planeCount > MAX_SHARED_PLANES || gateCount > MAX_GATES_PER_RECORD) {
      throw root.createError(
          ("the query needs %d shared bits and about %d gates for each record, and the limits are"
                  + " %d and %d; use fewer variables, periods or groups, or a lower index limit")
              .formatted(planeCount, gateCount, MAX_SHARED_PLANES, MAX_GATES_PER_RECORD));
    }
    return gateCount;
  }
}
