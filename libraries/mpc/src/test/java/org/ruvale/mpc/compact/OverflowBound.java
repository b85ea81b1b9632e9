package org.ruvale.mpc.compact;

import com.google.common.math.LongMath;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Bounds the probability that a schedule leaves a member, if in each pass every member has an
 * independent uniform group and class.
 *
 * <p>A group of n members leaves n if all its classes have even counts, and else n - 1. That number
 * never falls when a member is added. So the remaining members grow with the members before a pass,
 * and it suffices to follow upper bounds of their tail probabilities, rounded up to a grid.
 */
final class OverflowBound {
  private static final int CLASS_COUNT = MemberSelection.CLASS_COUNT;
  private static final double GRID_RATIO = 1.02;

  /** With more members, collisions are not rare, and the union bound is the weaker one. */
  private static final int MAX_UNION_MEMBER_COUNT = 150;

  private static final double MIN_CHERNOFF_EXPONENT = 0.002;
  private static final double CHERNOFF_EXPONENT_RATIO = 1.05;

  /** By n, the probability that n members give every class an even count. */
  private static final double[] EVEN_PROBABILITIES = new double[MAX_UNION_MEMBER_COUNT + 1];

  static {
    for (int flips = 0; flips <= CLASS_COUNT; flips++) {
      for (int count = 0; count < EVEN_PROBABILITIES.length; count += 2) {
        EVEN_PROBABILITIES[count] += getWeight(flips) * Math.pow(getMeanSign(flips), count);
      }
    }
  }

  private OverflowBound() {}

  static double boundOverflowProbability(int capacity, List<Integer> wordCounts) {
    List<Integer> grid = new ArrayList<>(List.of(0));
    while (grid.getLast() < capacity) {
      grid.add(Math.clamp((long) (grid.getLast() * GRID_RATIO), grid.getLast() + 1, capacity));
    }
    // tails[i] bounds the probability of more than grid[i - 1] members.
    double[] tails = new double[grid.size() + 1];
    Arrays.fill(tails, 0, grid.size(), 1);
    for (int wordCount : wordCounts) {
      double[] next = new double[tails.length];
      next[0] = 1;
      for (int from = 2; from < grid.size(); from++) {
        double mass = tails[from] - tails[from + 1];
        if (mass > 0) {
          double[] bounds = boundTails(grid.subList(0, from + 1), wordCount * 64.0);
          for (int to = 1; to <= from; to++) {
            next[to] = Math.min(1, next[to] + mass * bounds[to]);
          }
        }
      }
      tails = next;
    }
    return tails[1];
  }

  /** Bounds, for each i, the probability that more than grid[i - 1] of grid.getLast() remain. */
  private static double[] boundTails(List<Integer> grid, double groupCount) {
    int memberCount = grid.getLast();
    double[] unionTails =
        memberCount <= MAX_UNION_MEMBER_COUNT ? boundByUnion(memberCount, groupCount) : null;
    double[] bounds = new double[grid.size()];
    bounds[0] = 1;
    double exponent = MIN_CHERNOFF_EXPONENT;
    double logMoment = boundLogMoment(memberCount, groupCount, exponent);
    double nextLogMoment =
        boundLogMoment(memberCount, groupCount, exponent * CHERNOFF_EXPONENT_RATIO);
    for (int index = 1; index < bounds.length; index++) {
      int count = grid.get(index - 1) + 1;
      // Any exponent gives a valid bound, and the best one grows with the count.
      while (nextLogMoment - exponent * CHERNOFF_EXPONENT_RATIO * count
          < logMoment - exponent * count) {
        exponent *= CHERNOFF_EXPONENT_RATIO;
        logMoment = nextLogMoment;
        nextLogMoment = boundLogMoment(memberCount, groupCount, exponent * CHERNOFF_EXPONENT_RATIO);
      }
      bounds[index] = Math.min(bounds[index - 1], Math.exp(logMoment - exponent * count));
      bounds[index] = Math.min(bounds[index], unionTails == null ? 1 : unionTails[count]);
    }
    return bounds;
  }

  /**
   * Bounds log E exp(exponent * remaining). Multinomial counts are negatively associated, so the
   * expectation is at most the product of those of the groups, whose sizes are binomial.
   */
  private static double boundLogMoment(int memberCount, double groupCount, double exponent) {
    double base = Math.exp(exponent);
    double evenMoment = 0;
    for (int flips = 0; flips <= CLASS_COUNT; flips++) {
      evenMoment +=
          getWeight(flips)
              * Math.pow(1 + (base * getMeanSign(flips) - 1) / groupCount, memberCount);
    }
    double moment = Math.pow(1 + (base - 1) / groupCount, memberCount);
    return groupCount * Math.log(moment / base + (1 - 1 / base) * evenMoment);
  }

  /**
   * Sums over all sets of groups with two or more members, and ignores where the others are. A set
   * is at most as likely as the product of its groups, so the sums are the coefficients of an
   * exponential, which Panjer's recursion gives. A remaining member needs two that share a group.
   */
  private static double[] boundByUnion(int memberCount, double groupCount) {
    double[] rates = new double[memberCount + 1];
    double subsetRate = memberCount;
    for (int size = 2; size <= memberCount; size++) {
      subsetRate *= (memberCount - size + 1) / (size * groupCount);
      rates[size - 1] += subsetRate * (1 - EVEN_PROBABILITIES[size]);
      rates[size] += subsetRate * EVEN_PROBABILITIES[size];
    }
    double[] tails = new double[memberCount + 2];
    tails[0] = 1;
    for (int count = 1; count <= memberCount; count++) {
      for (int step = 1; step <= count; step++) {
        tails[count] += step * rates[step] * tails[count - step] / count;
      }
    }
    for (int count = memberCount; count > 0; count--) {
      tails[count] += tails[count + 1];
    }
    tails[1] = memberCount * (memberCount - 1) / (2 * groupCount);
    return tails;
  }

  /** The indicator of all-even counts is the mean, over all sign vectors, of the members' signs. */
  private static double getWeight(int flips) {
    return Math.scalb((double) LongMath.binomial(CLASS_COUNT, flips), -CLASS_COUNT);
  }

  private static double getMeanSign(int flips) {
    return 1 - 2.0 * flips / CLASS_COUNT;
  }
}
