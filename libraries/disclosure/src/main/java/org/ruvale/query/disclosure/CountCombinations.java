package org.ruvale.query.disclosure;

import com.google.common.collect.SetMultimap;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.ruvale.query.expression.Expression;
import org.ruvale.query.expression.TruthTables;

/**
 * Lists the {@link CountCombination}s that need a threshold: those whose noise does not hide a
 * small count, and that the query's text does not prove to be 0. Their number is exponential in the
 * number of sets, so the list has the shortest ones.
 *
 * @param earlierSets for each set, the earlier sets with which it is compared
 * @param noiseVariances for each set, a lower bound of the noise variance of its count
 * @param maxNoiseVariance the variance from which a combination needs no threshold
 */
record CountCombinations(
    SetMultimap<Expression, Expression> earlierSets,
    Map<Expression, Double> noiseVariances,
    double maxNoiseVariance,
    TruthTables truthTables) {
  /** Enough for all combinations of 7 sets, or all triples of 15. */
  private static final int MAX_COMBINATION_COUNT = 4_096;

  /** The same limit for all groups together. */
  private static final int MAX_THRESHOLD_COUNT = 65_536;

  List<CountCombination> listCombinations(int groupCount) {
    int remainingCount = Math.min(MAX_COMBINATION_COUNT, MAX_THRESHOLD_COUNT / groupCount);
    var combinations = new ArrayList<CountCombination>();
    List<List<Expression>> subsets =
        earlierSets.entries().stream()
            .map(pair -> List.of(pair.getValue(), pair.getKey()))
            .toList();
    for (int size = 3; !subsets.isEmpty(); size++) {
      int countPerSubset = (size - 1) * (1 << (size - 1));
      subsets =
          subsets.stream()
              .flatMap(this::extendSubset)
              .limit(remainingCount / countPerSubset)
              .toList();
      remainingCount -= subsets.size() * countPerSubset;
      subsets.forEach(subset -> addCombinations(subset, combinations));
    }
    return List.copyOf(combinations);
  }

  /** Prepends each set that is compared with all of {@code subset}. */
  private Stream<List<Expression>> extendSubset(List<Expression> subset) {
    double variance = subset.stream().mapToDouble(this::getNoiseVariance).sum();
    return earlierSets.get(subset.getFirst()).stream()
        .filter(set -> variance + getNoiseVariance(set) < maxNoiseVariance)
        .filter(set -> subset.stream().allMatch(later -> earlierSets.containsEntry(later, set)))
        .map(set -> Stream.concat(Stream.of(set), subset.stream()).toList());
  }

  private double getNoiseVariance(Expression set) {
    return noiseVariances.getOrDefault(set, 0.0);
  }

  /** The last set is never complemented, as complementing all sets only changes the sign. */
  private void addCombinations(List<Expression> subset, List<CountCombination> combinations) {
    Optional<Set<Integer>> rows = truthTables.listRows(subset);
    for (int mask = 0; mask < 1 << (subset.size() - 1); mask++) {
      for (int groupFactor = 1; groupFactor < subset.size(); groupFactor++) {
        var combination = new CountCombination(subset, mask, groupFactor);
        if (rows.isEmpty() || rows.get().stream().anyMatch(combination::isInSupport)) {
          combinations.add(combination);
        }
      }
    }
  }
}
