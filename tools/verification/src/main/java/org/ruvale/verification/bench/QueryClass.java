package org.ruvale.verification.bench;

/** The classes of the dense mix, whose cohorts are large and whose windows repeat. */
public enum QueryClass implements QueryKind {
  COUNT,
  /** A readmission rate in 20 groups. */
  READMISSION,
  /** The same rate in 300 groups. */
  GROUPS300,
  MEAN,
  QUANTILES,
  SURVIVAL,
  /** A linear regression with 10 covariates. */
  REGRESSION,
  /** A logistic regression with 10 covariates. */
  LOGISTIC
}
