package org.ruvale.query.expression;

import java.util.List;
import org.ruvale.query.schema.CodePattern;

/** A leaf of an {@link Expression}: a value that the evaluator's caller supplies. */
public sealed interface Input {
  /** At a site: a column's integer value; a null cell holds the minimum of the column's range. */
  record ColumnValue(String column) implements Input {}

  /** At a site: 1 if the cell is not null. A codes cell is null when it is empty. */
  record ColumnPresent(String column) implements Input {}

  /** At a site: 1 if any code of the cell matches any of the sorted {@code patterns}. */
  record HasCode(String column, List<CodePattern> patterns) implements Input {
    public HasCode {
      patterns = List.copyOf(patterns);
    }
  }

  /** At an aggregator: the record's value of {@code Plan.columns().get(index)}. */
  record SharedColumn(int index) implements Input {}

  /** At an aggregator: 1 for the first record of each of {@code Plan.episodes().get(index)}. */
  record StartsEpisode(int index) implements Input {}

  /** At an aggregator: the episode's end where {@link StartsEpisode} is 1, else any date. */
  record EpisodeEnd(int index) implements Input {}

  /** In the compiler, before it becomes an {@link IndexValue}: an input of the index record. */
  record OfIndex(Input input) implements Input {}

  /** In the compiler, before each period gets its own expressions: the index of a unit's period. */
  record PeriodIndex() implements Input {}

  /** At an aggregator: the unit's value of {@code Plan.index().values().get(index)}. */
  record IndexValue(int index) implements Input {}

  /** At an aggregator: the unit's value of {@code Plan.variables().get(index)}. */
  record VariableValue(int index) implements Input {}
}
