package org.ruvale.query.disclosure;

import com.google.common.collect.ImmutableSortedMultiset;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import org.ruvale.query.plan.Noise;

/**
 * The noisy half of a threshold, for sums that the estimators choose from released statistics. Too
 * few persons reach such a threshold with a probability below delta. The test is post-processing,
 * so it costs no privacy. It is not thread-safe.
 */
public final class NoisyThresholds {
  private final DisclosureControl.Parameters parameters;
  private final Map<ImmutableSortedMultiset<Noise>, Long> margins = new HashMap<>();

  public NoisyThresholds(DisclosureControl.Parameters parameters) {
    this.parameters = parameters;
  }

  /**
   * Returns the threshold of a sum, in units.
   *
   * @param addends the noise of each addend
   * @param unitWeight the most that one unit adds to the sum
   */
  double getThreshold(Collection<Noise> addends, double unitWeight) {
    long margin =
        margins.computeIfAbsent(
            NoiseTail.sortAddends(addends), x -> NoiseTail.findMargin(x, parameters.delta()));
    return (double) parameters.minCellSize() * parameters.unitLimit() + margin / unitWeight;
  }

  public int getMinCellSize() {
    return parameters.minCellSize();
  }

  public int getUnitLimit() {
    return parameters.unitLimit();
  }
}
