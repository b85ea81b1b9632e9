package org.ruvale.query.plan;

/** The limits of one query. A query beyond any of them is refused when it is compiled. */
public final class QueryLimits {
  public static final int MAX_DOCUMENT_LENGTH = 256 * 1024;
  public static final int MAX_EXPRESSION_TOKENS = 10_000;
  public static final int MAX_EXPRESSION_DEPTH = 64;
  public static final int MAX_VARIABLES = 256;
  public static final int MAX_PREDICTIONS = 8;
  public static final int MAX_EPISODE_DEFINITIONS = 4;
  public static final int MAX_INDEX_LIMIT = 100;
  public static final int MAX_PERIODS = 256;
  public static final int MAX_SPAN_RECORDS = 100;
  public static final int MAX_WINDOW_DAYS = 100_000;
  public static final int MAX_GROUPS = 4_096;
  public static final int MAX_BINS = 4_096;
  public static final int MAX_PROBABILITIES = 100;
  public static final int MAX_COEFFICIENTS = 64;
  public static final int MAX_BASELINE_INTERVALS = 32;
  public static final int MAX_MEASURES = 256;
  public static final int MAX_ATTRITION_STEPS = 32;
  public static final int MAX_STRATA = 256;

  /** Distinct counts of one group, if several measures show counts other than the group's size. */
  public static final int MAX_COMPARED_COUNTS = 256;

  /** Pairs of such counts of different measures, times the groups. */
  public static final int MAX_COMPARED_PAIRS = 32_768;

  /** Models that are fitted by Newton steps, times the groups. */
  public static final int MAX_NEWTON_FITS = 16;

  /** Characters of a text label of a group or a regression term. */
  public static final int MAX_LABEL_LENGTH = 256;

  /** The estimated size of a result as a table. */
  public static final int MAX_RESULT_BYTES = 16 << 20;

  /** Noisy statistics in all groups together. */
  public static final int MAX_STATISTICS = 32_768;

  /** Operations of all expressions that a query uses, times its periods. */
  public static final int MAX_PERIOD_OPERATIONS = 200_000;

  /** Aggregates that are computed for each period, times the periods. */
  public static final int MAX_PERIOD_AGGREGATES = 2_048;

  /** Bit planes that each site shares for each record. */
  public static final int MAX_SHARED_PLANES = 512;

  /** Estimated AND gates for each record; enough for any mean in {@link #MAX_GROUPS} groups. */
  public static final int MAX_GATES_PER_RECORD = 400_000;

  private QueryLimits() {}
}
