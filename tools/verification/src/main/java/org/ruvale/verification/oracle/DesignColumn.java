package org.ruvale.verification.oracle;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * One column of a regression's design matrix: an indicator times a number.
 *
 * @param keyIndex the stratum key that must equal {@code level}, or -1 for none
 * @param numberIndex 0 for the constant 1, else 1 plus the index among the numeric terms
 */
record DesignColumn(int keyIndex, String level, int numberIndex, double magnitude) {
  static final DesignColumn INTERCEPT = new DesignColumn(-1, "", 0, 1);

  boolean isActive(Stratum stratum) {
    return keyIndex < 0 || stratum.keys().get(keyIndex).equals(level);
  }

  /**
   * Returns the column's value, if the keys of {@code stratum} are the factors, then the numbers.
   */
  double readValue(Stratum stratum, List<Term> terms) {
    if (numberIndex > 0) {
      return stratum.readNumber(
          (int) terms.stream().filter(term -> !term.numeric()).count() + numberIndex - 1);
    }
    return isActive(stratum) ? 1 : 0;
  }

  /** Returns a term's column; {@code terms} has all terms of the measure, in order. */
  static DesignColumn createColumn(Term term, String level, List<Term> terms) {
    int index =
        terms.stream().filter(other -> other.numeric() == term.numeric()).toList().indexOf(term);
    return term.numeric()
        ? new DesignColumn(-1, "", index + 1, term.magnitude())
        : new DesignColumn(index, Documents.normalizeLabel(level), 0, 1);
  }

  /**
   * Returns the columns that the result's {@code terms} name, and checks that they follow the query
   * order and leave out at most one occurring level of each factor.
   *
   * @param terms the outcome, then the covariates
   */
  static List<DesignColumn> readColumns(
      CellCheck cell, List<Term> terms, Strata strata, boolean namesIntercept) {
    List<String> names = new ArrayList<>(namesIntercept ? List.of() : List.of("intercept"));
    cell.node().path("terms").forEach(name -> names.add(name.asString()));
    List<DesignColumn> columns = new ArrayList<>(List.of(INTERCEPT));
    for (Term covariate : terms.subList(1, terms.size())) {
      while (columns.size() < names.size()) {
        String name = names.get(columns.size());
        if (name.equals(covariate.name())) {
          columns.add(createColumn(covariate, "true", terms));
        } else if (name.startsWith(covariate.name() + "=")) {
          columns.add(
              createColumn(covariate, name.substring(covariate.name().length() + 1), terms));
        } else {
          break;
        }
      }
      if (!covariate.numeric()) {
        int keyIndex = createColumn(covariate, "", terms).keyIndex();
        Set<String> references =
            strata.elements().stream()
                .map(stratum -> stratum.keys().get(keyIndex))
                .filter(level -> !columns.contains(new DesignColumn(keyIndex, level, 0, 1)))
                .collect(Collectors.toSet());
        if (references.size() > 1) {
          cell.reportMismatch(
              "terms " + names + " lack the levels " + references + " of " + covariate.name());
        }
      }
    }
    if (columns.size() != names.size()) {
      cell.reportMismatch(
          "terms " + names + " are not the intercept and the covariates in query order");
    }
    return columns;
  }

  /** Returns the reference level of a factor, then the levels that have a column. */
  static List<Predicate<Stratum>> listLevels(int keyIndex, List<DesignColumn> columns) {
    List<DesignColumn> indicators =
        columns.stream().filter(column -> column.keyIndex() == keyIndex).toList();
    List<Predicate<Stratum>> levels = new ArrayList<>();
    levels.add(stratum -> indicators.stream().noneMatch(column -> column.isActive(stratum)));
    indicators.forEach(column -> levels.add(column::isActive));
    return levels;
  }
}
