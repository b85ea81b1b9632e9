package org.ruvale.query.result;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.ruvale.query.disclosure.CountedSet;
import org.ruvale.query.disclosure.Released;
import org.ruvale.query.expression.Expression;
import org.ruvale.query.expression.Expressions;

/**
 * Gives each set of units one size in all parts of a result: the mean of its noisy counts, weighted
 * by their inverse variances. This least-squares projection adds no variance to any statistic.
 */
final class ConsistentCounts {
  /** Keeps the weight of a count without noise finite. */
  private static final double MIN_VARIANCE = 1e-12;

  /**
   * One part's count of a set.
   *
   * @param blocks a partition of the part's rows, shared by its counts; no block's sum may change
   */
  private record Count(Released released, BitSet rows, List<BitSet> blocks) {}

  private ConsistentCounts() {}

  /** Changes the values of {@code parts}, which all describe the same group. */
  static void reconcileCounts(List<Released> parts, List<BitSet> groupRows) {
    Map<Expression, List<Count>> countsBySet = new LinkedHashMap<>();
    for (int index = 0; index < parts.size(); index++) {
      Released released = parts.get(index);
      if (released.passed()) {
        var blocks = new ArrayList<BitSet>();
        countsBySet
            .computeIfAbsent(Expressions.TRUE, _ -> new ArrayList<>())
            .add(new Count(released, groupRows.get(index), blocks));
        for (CountedSet set : released.part().countedSets()) {
          countsBySet
              .computeIfAbsent(set.members(), _ -> new ArrayList<>())
              .add(new Count(released, set.rows(), blocks));
        }
      }
    }
    countsBySet.values().removeIf(counts -> counts.size() == 1);
    for (List<Count> counts : countsBySet.values()) {
      long size = estimateSize(counts);
      counts.forEach(count -> setSize(count, size));
    }
  }

  private static long estimateSize(List<Count> counts) {
    double sum = 0;
    double totalWeight = 0;
    for (Count count : counts) {
      double weight =
          1 / (MIN_VARIANCE + count.released.getCountVariance(count.rows.cardinality()));
      sum += weight * count.released.countUnits(count.rows);
      totalWeight += weight;
    }
    return Math.round(sum / totalWeight);
  }

  /** The group's size comes first. A subset then exchanges units with the rest of one block. */
  private static void setSize(Count count, long size) {
    Released released = count.released;
    long residual = size * released.part().unitWeight() - released.sumValues(count.rows);
    if (count.blocks.isEmpty()) {
      distributeResidual(residual, count.rows, released.values());
      count.blocks.add((BitSet) count.rows.clone());
      return;
    }
    for (BitSet block : List.copyOf(count.blocks)) {
      var inside = (BitSet) block.clone();
      inside.and(count.rows);
      if (!inside.isEmpty() && !inside.equals(block)) {
        block.andNot(inside);
        count.blocks.add(inside);
        distributeResidual(residual, inside, released.values());
        distributeResidual(-residual, block, released.values());
        residual = 0;
      }
    }
  }

  /** Adds equal integer parts, with their rounding errors spread over all {@code rows}. */
  private static void distributeResidual(long residual, BitSet rows, long[] values) {
    int[] indexes = rows.stream().toArray();
    long distributed = 0;
    for (int position = 0; position < indexes.length; position++) {
      long target = Math.round(residual * ((position + 1.0) / indexes.length));
      values[indexes[position]] += target - distributed;
      distributed = target;
    }
  }
}
