package org.ruvale.query.disclosure;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.ruvale.query.plan.Noise;

/**
 * The noisy half of the thresholds of {@link SeparationFlags}, for counts whose flag has failed.
 */
public final class NoisyDifferences {
  /** The common unit weight of two measures' noise. */
  private static final double RESOLUTION = 1024;

  /** One measure's noisy count of {@code set}. */
  public record Count(String measureName, CountedSet set, Released released) {}

  private record NoisyRow(String measureName, int row, Noise noise) {}

  private NoisyDifferences() {}

  /** An addend minus the group's size is minus its complement, which has fewer noise terms. */
  public static boolean passesNoisyThreshold(CountCombination combination, List<Count> addends) {
    // Two sets of one measure can share a row, whose noise then cancels or doubles.
    Map<NoisyRow, Integer> coefficients = new HashMap<>();
    double sum = 0;
    for (int index = 0; index < addends.size(); index++) {
      Count count = addends.get(index);
      int sign = index < combination.groupFactor() ? -1 : 1;
      BitSet rows =
          combination.usesComplement(index) == (sign < 0)
              ? count.set.rows()
              : count.set.getComplementRows(count.released.part().groupRows());
      sum += sign * count.released.countUnits(rows);
      Noise noise = getCommonNoise(count.released);
      rows.stream()
          .forEach(row ->
              coefficients.merge(new NoisyRow(count.measureName, row, noise), sign, Integer::sum));
    }
    coefficients.values().removeIf(coefficient -> coefficient == 0);
    if (coefficients.isEmpty()) {
      // All rows cancel, so the combination is 0 for every unit.
      return true;
    }
    List<Noise> noises =
        coefficients.entrySet().stream()
            .map(entry -> entry.getKey().noise.multiplyScale(Math.abs(entry.getValue())))
            .toList();
    int maxAddend = combination.getMaxAddend();
    return Math.abs(sum) / maxAddend
        >= addends.getFirst().released.thresholds().getThreshold(noises, RESOLUTION * maxAddend);
  }

  /**
   * Returns the noisy difference from {@code other} or its complement, relative to its threshold.
   */
  public static double measureDistance(Count count, Count other) {
    BitSet complement = other.set.getComplementRows(other.released.part().groupRows());
    return Math.min(
        measureDifference(count, other.released, other.set.rows()),
        measureDifference(count, other.released, complement));
  }

  private static double measureDifference(Count count, Released other, BitSet otherRows) {
    var noises =
        new ArrayList<>(
            Collections.nCopies(count.set.rows().cardinality(), getCommonNoise(count.released)));
    noises.addAll(Collections.nCopies(otherRows.cardinality(), getCommonNoise(other)));
    return Math.abs(count.released.countUnits(count.set.rows()) - other.countUnits(otherRows))
        / other.thresholds().getThreshold(noises, RESOLUTION);
  }

  private static Noise getCommonNoise(Released released) {
    return released.getNoise(0).multiplyScale(RESOLUTION / released.part().unitWeight());
  }
}
