package org.ruvale.query.result;

import org.ruvale.query.result.PatternTable.Cell;

/**
 * The units that can be at risk at a peak of the hazard, given the mean time of each cell's
 * censorings. Times are fractions of the peak's interval.
 *
 * @param share the peak's part of the interval's events
 */
record PeakRiskSet(double share, double earliestTime, double latestTime) {
  /**
   * Returns the most or the least exposure of {@code cell} if all events were at the peak. By
   * Markov's inequality, the mean time of the censorings bounds how many follow or precede it.
   */
  double boundExposure(Cell cell, boolean isUpperBound) {
    double count = cell.countUnits(0) - cell.countCompleted();
    double elapsed =
        cell.exitCounts()[0][1] * cell.exitExposure() / cell.fullExposure() - cell.countCompleted();
    double meanTime = count == 0 ? 0 : Math.clamp(elapsed / count, 0, 1);
    double atRiskShare;
    if (isUpperBound) {
      atRiskShare = meanTime >= earliestTime ? 1 : meanTime / earliestTime;
    } else {
      atRiskShare = meanTime <= latestTime ? 0 : (meanTime - latestTime) / (1 - latestTime);
    }
    return cell.exposure() + count * (atRiskShare - meanTime) * cell.fullExposure();
  }
}
