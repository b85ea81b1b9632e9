package org.ruvale.verification.bench;

import static java.util.stream.Collectors.joining;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.ruvale.synthetic.Condition;
import org.ruvale.synthetic.WeightedSampler;

/**
 * The standard load's diagnosis code sets, from a whole chronic condition to one rare code. Their
 * popularity is Zipf-distributed, is the same in every run, and does not depend on prevalence.
 */
final class CodeSets {
  private static final int SET_COUNT = 400;
  private static final List<CodeSet> BY_POPULARITY = createCodeSets();
  private static final WeightedSampler SAMPLER = WeightedSampler.createZipf(SET_COUNT);

  private CodeSets() {}

  /**
   * One code set.
   *
   * @param patterns the arguments of has_code after the column
   * @param principal whether the population has these codes as principal diagnoses
   */
  record CodeSet(String patterns, boolean principal) {}

  static CodeSet sampleCodeSet(RandomGenerator random) {
    return BY_POPULARITY.get(SAMPLER.sampleIndex(random));
  }

  static List<CodeSet> sampleDistinctCodeSets(int count, RandomGenerator random) {
    return Stream.generate(() -> sampleCodeSet(random)).distinct().limit(count).toList();
  }

  /** Takes one set of each breadth in turn, so that the popular sets have all breadths. */
  private static List<CodeSet> createCodeSets() {
    RandomGenerator random = new SplittableRandom(0);
    List<String> codes =
        Condition.ALL.stream().flatMap(condition -> condition.diagnoses().stream()).toList();
    List<List<CodeSet>> breadths =
        List.of(
            shuffleSets(codes.stream().map(code -> quoteCode(code.substring(0, 3))), true, random),
            sampleRareSets(code -> "'%1$s0-%1$s9'".formatted(code.substring(0, 2)), random),
            shuffleSets(Condition.ALL.stream().map(CodeSets::formatCondition), true, random),
            sampleRareSets(code -> quoteCode(code.substring(0, 3)), random),
            shuffleSets(codes.stream().map(CodeSets::quoteCode), true, random),
            sampleRareSets(CodeSets::quoteCode, random));
    List<CodeSet> sets = new ArrayList<>();
    for (int rank = 0; sets.size() < SET_COUNT; rank++) {
      for (List<CodeSet> breadth : breadths) {
        if (rank < breadth.size() && !sets.contains(breadth.get(rank))) {
          sets.add(breadth.get(rank));
        }
      }
    }
    return sets.subList(0, SET_COUNT);
  }

  /** Draws from the long tail of the classification, which has only secondary diagnoses. */
  private static List<CodeSet> sampleRareSets(
      Function<String, String> formatPatterns, RandomGenerator random) {
    Stream<String> codes =
        Stream.generate(() ->
            "%c%02d.%d"
                .formatted(
                    (char) ('A' + random.nextInt(20)), random.nextInt(100), random.nextInt(10)));
    return shuffleSets(codes.limit(SET_COUNT).map(formatPatterns), false, random);
  }

  private static List<CodeSet> shuffleSets(
      Stream<String> patterns, boolean principal, RandomGenerator random) {
    List<CodeSet> sets =
        new ArrayList<>(patterns.distinct().map(text -> new CodeSet(text, principal)).toList());
    Collections.shuffle(sets, random);
    return sets;
  }

  private static String formatCondition(Condition condition) {
    return condition.diagnoses().stream()
        .map(code -> quoteCode(code.substring(0, 3)))
        .distinct()
        .collect(joining(", "));
  }

  private static String quoteCode(String code) {
    return "'" + code + "'";
  }
}
