package org.ruvale.verification.oracle;

import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * Searches the sums of counts with signs for one to which all but {@code unitLimit} units add the
 * same value. Each count is a Boolean key of {@code strata}.
 */
record CombinationSearch(Strata strata, double unitLimit) {
  /** With more keys, sums of up to 4 counts are searched, and else all. */
  private static final int MAX_EXHAUSTIVE_KEY_COUNT = 8;

  /** Returns whether such a sum has {@code keyIndex} and at least two of {@code otherKeys}. */
  boolean findsSmallCombination(int keyIndex, List<Integer> otherKeys) {
    List<List<Integer>> others =
        otherKeys.stream()
            .map(this::readKey)
            .filter(x -> x.contains(0) && x.contains(1))
            .distinct()
            .toList();
    List<Integer> first = readKey(keyIndex);
    int maxAddendCount = others.size() > MAX_EXHAUSTIVE_KEY_COUNT ? 3 : others.size();
    return first.contains(0) && first.contains(1) && searchSums(first, others, 0, maxAddendCount);
  }

  private boolean searchSums(
      List<Integer> sums, List<List<Integer>> others, int addendCount, int maxAddendCount) {
    if (addendCount >= 2 && countDeviatingUnits(sums) < unitLimit) {
      return true;
    }
    for (int index = 0; addendCount < maxAddendCount && index < others.size(); index++) {
      List<Integer> addend = others.get(index);
      for (int sign : List.of(-1, 1)) {
        List<Integer> next =
            IntStream.range(0, sums.size())
                .mapToObj(i -> sums.get(i) + sign * addend.get(i))
                .toList();
        if (searchSums(
            next, others.subList(index + 1, others.size()), addendCount + 1, maxAddendCount)) {
          return true;
        }
      }
    }
    return false;
  }

  private List<Integer> readKey(int keyIndex) {
    return strata.elements().stream().map(stratum -> stratum.isTrue(keyIndex) ? 1 : 0).toList();
  }

  private double countDeviatingUnits(List<Integer> sums) {
    Map<Integer, Long> unitsBySum = new HashMap<>();
    for (int index = 0; index < sums.size(); index++) {
      unitsBySum.merge(sums.get(index), strata.elements().get(index).unitCount(), Long::sum);
    }
    return (double) (strata.countUnits() - Collections.max(unitsBySum.values()));
  }
}
