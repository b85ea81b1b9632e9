package org.ruvale.query.result;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.ruvale.query.disclosure.Released;
import org.ruvale.query.measure.FollowUp;
import org.ruvale.query.measure.Measure;

/**
 * The noisy statistics of a logistic, Poisson or Cox model. Each one acts as a number of identical
 * units, which noise can make negative. The score equations are linear in those numbers, so every
 * pattern stays in the fit, however small it is, and the noise does not bias them.
 */
final class PatternTable {
  /**
   * A cell of the covariates and one interval. The logistic and the Poisson model have one
   * interval.
   *
   * @param levels the level of each covariate, then the interval
   * @param fullExposure the exposure of a unit that passes through: years, or 1 trial
   * @param exitExposure the exposure of a unit of an {@code elapsed} statistic
   * @param exitCounts the units that leave here, by event value: those without exposure, if the
   *     model has times, and those with {@code exitExposure}
   * @param completedRows in a Cox model's last interval, the further statistic of the units that
   *     are followed to its end; {@code exitCounts} includes them. Otherwise empty.
   * @param exposure of the units that leave here or later
   */
  record Cell(
      int[] levels,
      double fullExposure,
      double exitExposure,
      double[][] exitCounts,
      double[] completedRows,
      double exposure) {
    double countCompleted() {
      return Arrays.stream(completedRows).sum();
    }

    double countUnits(int event) {
      return exitCounts[event].length == 1
          ? exitCounts[event][0]
          : exitCounts[event][0] + exitCounts[event][1];
    }

    Cell withExposure(double newExposure) {
      return new Cell(levels, fullExposure, exitExposure, exitCounts, completedRows, newExposure);
    }

    double getExitExposure(int part) {
      return part == exitCounts[0].length - 1 ? exitExposure : 0;
    }
  }

  private PatternTable() {}

  /** Returns the number of levels of each covariate, then the number of intervals. */
  static int[] listLevelCounts(Measure.PatternRegression measure) {
    int[] counts = new int[measure.covariates().size() + 1];
    for (int term = 0; term < counts.length - 1; term++) {
      counts[term] = measure.covariates().get(term).toFactor().levelCount();
    }
    FollowUp followUp = measure.followUp();
    counts[counts.length - 1] = followUp == null ? 1 : followUp.widths().size();
    return counts;
  }

  /**
   * Returns the variance of events minus expected events, relative to a Poisson model's. It exceeds
   * 1 where the hazard falls, so that events are early. The squared times are not released: they
   * count as exponentially distributed, within the bound that the longest follow-up gives.
   */
  static double estimateDispersion(List<Cell> cells) {
    double[] counts = new double[2];
    double[] times = new double[2];
    double squaredTime = 0;
    for (int event = 0; event < 2; event++) {
      for (Cell cell : cells) {
        counts[event] += cell.countUnits(event);
        times[event] += cell.exitCounts[event][1];
      }
      times[event] = Math.max(0, times[event]);
      squaredTime += times[event] * Math.min(1, 2 * times[event] / Math.max(1, counts[event]));
    }
    double rate = counts[1] / (times[0] + times[1]);
    double dispersion = 1 + rate * (rate * squaredTime - 2 * times[1]) / counts[1];
    return dispersion > 1 ? dispersion : 1;
  }

  /** Returns the cells in row-major order, so that a pattern's intervals are consecutive. */
  static List<Cell> readCells(
      Measure.PatternRegression measure, int[] levelCounts, Released released) {
    FollowUp followUp = measure.followUp();
    int partCount = followUp == null ? 1 : 2;
    int cellCount = 1;
    for (int count : levelCounts) {
      cellCount *= count;
    }
    var cells = new ArrayList<Cell>();
    double laterCount = 0;
    for (int index = cellCount - 1; index >= 0; index--) {
      int[] levels = new int[levelCounts.length];
      for (int term = levels.length - 1, rest = index; term >= 0; rest /= levelCounts[term--]) {
        levels[term] = rest % levelCounts[term];
      }
      double[][] counts = new double[2][partCount];
      for (int row = 0; row < 2 * partCount; row++) {
        counts[row / partCount][row % partCount] =
            (double) released.values()[2 * partCount * index + row] / released.part().unitWeight();
      }
      int interval = levels[levels.length - 1];
      double[] completed = {};
      if (measure.model() == Measure.Model.COX && interval == levelCounts[levels.length - 1] - 1) {
        long value = released.values()[2 * partCount * cellCount + index / (interval + 1)];
        completed = new double[] {(double) value / released.part().unitWeight()};
      }
      double full = 1;
      double exit = 1;
      if (followUp != null) {
        double yearsPerStep = followUp.getYearsPerStep();
        full = yearsPerStep * followUp.widths().get(interval);
        exit = yearsPerStep * followUp.getUnitWeight() / followUp.getStepWeight(interval);
      }
      for (double count : completed) {
        counts[0][0] += count * (1 - full / exit);
        counts[0][1] += count * full / exit;
      }
      double exposure =
          laterCount * full + (counts[0][partCount - 1] + counts[1][partCount - 1]) * exit;
      var cell = new Cell(levels, full, exit, counts, completed, exposure);
      cells.add(cell);
      laterCount = interval == 0 ? 0 : laterCount + cell.countUnits(0) + cell.countUnits(1);
    }
    return cells.reversed();
  }
}
