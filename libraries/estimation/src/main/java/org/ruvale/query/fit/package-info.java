/**
 * Logistic, Poisson and Cox fits by Newton steps on noisy sums. The code here sees only
 * differentially private values, and is deterministic, so every aggregator takes the same steps.
 * Privacy rests on {@code PassBuilder} and {@code FitSchedule}, and on the bounds in {@code
 * UnitModel}; the rest is post-processing.
 */
package org.ruvale.query.fit;
