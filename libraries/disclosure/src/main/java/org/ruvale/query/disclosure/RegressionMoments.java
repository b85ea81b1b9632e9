package org.ruvale.query.disclosure;

import static java.util.Objects.requireNonNull;
import static org.ruvale.query.expression.Expressions.TRUE;
import static org.ruvale.query.expression.Expressions.constant;
import static org.ruvale.query.expression.Expressions.equal;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.ruvale.query.disclosure.Section.Row;
import org.ruvale.query.disclosure.Section.StatisticVector;
import org.ruvale.query.disclosure.Section.ThresholdedCount;
import org.ruvale.query.expression.Expression;
import org.ruvale.query.measure.BoundedValue;
import org.ruvale.query.measure.Measure;
import org.ruvale.query.measure.RegressionTerm;
import org.ruvale.query.plan.Tabulation.Factor;

/**
 * The statistics of a linear regression: the sums of products of <i>contrasts</i>. The contrast of
 * the intercept is 1, that of a number or Boolean is its centred value, and a multilevel term has
 * one indicator for each level. Each pair of terms is one vector, whose sensitivity is the product
 * of the two radii. The count is thresholded, and one flag thresholds every cell of every table of
 * two discrete terms.
 */
public final class RegressionMoments {
  /** The weight of the vectors with the intercept or the outcome, on which the fit depends most. */
  private static final double MAIN_WEIGHT = 2;

  /** Term 0 is the intercept, then come the covariates, then the outcome. */
  public record Contrast(int term, int level) {}

  private static final Contrast INTERCEPT = new Contrast(0, 0);

  private final List<RegressionTerm> terms = new ArrayList<>();
  private final List<Row> rows = new ArrayList<>();
  private final Map<List<Contrast>, Integer> rowIndexes = new HashMap<>();

  public RegressionMoments(Measure.LinearRegression regression) {
    terms.add(new RegressionTerm("intercept", new BoundedValue(TRUE, 1, 0, 0), List.of()));
    terms.addAll(regression.covariates());
    terms.add(regression.outcome());
    for (int first = 0; first < terms.size(); first++) {
      for (int second = first; second < terms.size(); second++) {
        if (first != second || first == 0 || !terms.get(first).isDiscrete()) {
          addVector(first, second);
        }
      }
    }
  }

  /** Returns the intercept, the covariates and the outcome. */
  public List<RegressionTerm> getTerms() {
    return terms;
  }

  /** Returns the sum of {@code left * right} as coefficients of the statistics, by index. */
  public Map<Integer, Long> expressProduct(Contrast left, Contrast right) {
    RegressionTerm term = terms.get(left.term);
    if (left.term != right.term) {
      return Map.of(getRowIndex(left, right), 1L);
    }
    if (term.isMultilevel()) {
      return left.equals(right) ? Map.of(getRowIndex(INTERCEPT, left), 1L) : Map.of();
    }
    var coefficients = new LinkedHashMap<Integer, Long>();
    coefficients.put(0, term.isDiscrete() ? 1 : term.value().getSquareCentre());
    if (!term.isDiscrete()) {
      coefficients.put(getRowIndex(left, right), 1L);
    }
    return coefficients;
  }

  /** Returns the two contrasts of each statistic. */
  List<List<Contrast>> listRowContrasts() {
    return rowIndexes.entrySet().stream()
        .sorted(Map.Entry.comparingByValue())
        .map(Map.Entry::getKey)
        .toList();
  }

  Section toSection() {
    var discrete = new ArrayList<Integer>();
    for (int term = 1; term < terms.size(); term++) {
      if (terms.get(term).isDiscrete()) {
        discrete.add(term);
      }
    }
    var counts = new ArrayList<ThresholdedCount>();
    if (discrete.size() < 2) {
      thresholdTable(0, discrete.isEmpty() ? 0 : discrete.getFirst(), counts);
    }
    for (int i = 0; i < discrete.size(); i++) {
      for (int j = i + 1; j < discrete.size(); j++) {
        thresholdTable(discrete.get(i), discrete.get(j), counts);
      }
    }
    return new Section(rows, List.of(ThresholdedCount.ofRow(List.of(), 0, 0)), List.of(counts));
  }

  /** Returns the largest L1 norm of a term's contrasts on one unit. */
  private long getRadius(int term) {
    return terms.get(term).isMultilevel() ? 1 : terms.get(term).value().getRadius();
  }

  private void addVector(int first, int second) {
    long product = Math.multiplyExact(getRadius(first), getRadius(second));
    // A square is never negative, so centring it halves its sensitivity.
    long centre = first == second && first > 0 ? terms.get(first).value().getSquareCentre() : 0;
    boolean main = first == 0 || (second == terms.size() - 1 && first != second);
    var vector =
        new StatisticVector(
            terms.get(first).name() + " * " + terms.get(second).name(),
            product - centre,
            main ? MAIN_WEIGHT : 1);
    for (Contrast left : listContrasts(first)) {
      for (Contrast right : listContrasts(second)) {
        LinearForm sum = LinearForm.UNIT_COUNT.times(-centre);
        Map<Expression, Long> rightFeatures = expandContrast(right);
        for (var a : expandContrast(left).entrySet()) {
          for (var b : rightFeatures.entrySet()) {
            long coefficient = Math.multiplyExact(a.getValue(), b.getValue());
            sum = sum.plus(LinearForm.sumProducts(a.getKey(), b.getKey()), coefficient);
          }
        }
        rowIndexes.put(List.of(left, right), rows.size());
        rows.add(new Row(vector, sum));
      }
    }
  }

  private List<Contrast> listContrasts(int term) {
    var contrasts = new ArrayList<>(List.of(new Contrast(term, 0)));
    while (terms.get(term).isMultilevel() && contrasts.size() < terms.get(term).levels().size()) {
      contrasts.add(new Contrast(term, contrasts.size()));
    }
    return contrasts;
  }

  /** Writes a contrast over the non-negative values whose products the aggregators sum. */
  private Map<Expression, Long> expandContrast(Contrast contrast) {
    RegressionTerm term = terms.get(contrast.term);
    Expression steps = term.value().steps();
    var features = new LinkedHashMap<Expression, Long>();
    if (!term.isMultilevel()) {
      features.put(TRUE, -term.value().getRadius());
      features.merge(steps, term.value().getSlope(), Long::sum);
    } else if (contrast.level > 0) {
      features.put(equal(steps, constant(contrast.level)), 1L);
    } else {
      features.put(TRUE, 1L);
      for (int level = 1; level < term.levels().size(); level++) {
        features.merge(equal(steps, constant(level)), -1L, Long::sum);
      }
    }
    return features;
  }

  private void thresholdTable(int first, int second, List<ThresholdedCount> counts) {
    var table = new ArrayList<Factor>();
    for (int term : List.of(first, second)) {
      if (term > 0) {
        table.add(terms.get(term).toFactor());
      }
    }
    int cell = 0;
    for (Map<Contrast, Integer> left : listLevelIndicators(first)) {
      for (Map<Contrast, Integer> right : listLevelIndicators(second)) {
        var added = new ArrayList<Integer>();
        var subtracted = new ArrayList<Integer>();
        left.forEach((a, leftSign) ->
            right.forEach((b, rightSign) ->
                (leftSign * rightSign > 0 ? added : subtracted).add(getRowIndex(a, b))));
        long multiple = (long) left.size() * right.size();
        counts.add(new ThresholdedCount(table, cell++, added, subtracted, multiple));
      }
    }
  }

  /** Returns each level's indicator as the mean of signed contrasts: (1 - s) / 2 for false. */
  private List<Map<Contrast, Integer>> listLevelIndicators(int term) {
    if (term == 0 || terms.get(term).isMultilevel()) {
      return listContrasts(term).stream().map(contrast -> Map.of(contrast, 1)).toList();
    }
    var indicators = new ArrayList<Map<Contrast, Integer>>();
    for (int sign : List.of(-1, 1)) {
      var indicator = new LinkedHashMap<>(Map.of(INTERCEPT, 1));
      indicator.put(new Contrast(term, 0), sign);
      indicators.add(indicator);
    }
    return indicators;
  }

  /** Returns the index of the statistic that sums {@code left * right}. */
  public int getRowIndex(Contrast left, Contrast right) {
    return requireNonNull(
        rowIndexes.get(left.term <= right.term ? List.of(left, right) : List.of(right, left)));
  }
}
