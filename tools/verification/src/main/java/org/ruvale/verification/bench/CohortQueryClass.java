package org.ruvale.verification.bench;

/** The classes of the standard load whose index names a code set. */
public enum CohortQueryClass implements QueryKind {
  COHORT_COUNT,
  COHORT_RATE,
  /** The mean of one measurement in a window. */
  COHORT_MEAN,
  /** The mean of a sum over a window. */
  COHORT_SUM,
  COHORT_QUANTILES,
  COHORT_SURVIVAL,
  /** A linear regression with up to 30 look-back variables. */
  COHORT_REGRESSION,
  /** A logistic regression with up to 8 look-back variables, which make 2,048 cells. */
  COHORT_LOGISTIC
}
