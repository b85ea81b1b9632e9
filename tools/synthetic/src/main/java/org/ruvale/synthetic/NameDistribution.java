package org.ruvale.synthetic;

import static org.ruvale.synthetic.Randomness.drawBernoulli;

import com.google.common.base.Splitter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;

/**
 * Names with their frequencies: a written list of common names, then a long tail of composed names,
 * spelling variants and double names. The distribution is the same for every population seed.
 */
final class NameDistribution {
  // A curve lists (rank, percent of persons) points, interpolated on logarithmic axes.
  private static final double[][] FAMILY_CURVE = {
    {1, 1.0}, {10, 0.32}, {100, 0.078}, {1e3, 0.0125}, {1e4, 0.0012}, {2.5e5, 0.000027}
  };
  private static final double[][] FEMALE_CURVE = {
    {1, 2.5}, {3, 1.1}, {10, 0.75}, {100, 0.21}, {1e3, 0.009}, {2e4, 1e-4}
  };
  private static final double[][] MALE_CURVE = {
    {1, 3.3}, {4, 2.6}, {10, 1.4}, {100, 0.19}, {1e3, 0.005}, {2e4, 5e-5}
  };

  private static final double VARIANT_SHARE = 0.2;
  private static final double DOUBLE_NAME_SHARE = 0.15;
  private static final int FIRST_DOUBLE_NAME_RANK = 2000;

  private final List<String> names = new ArrayList<>();
  private final Map<String, List<String>> nicknames = new HashMap<>();
  private final WeightedSampler sampler;

  private NameDistribution(String kind, double[][] curve, int scale) {
    Set<String> distinctNames = new LinkedHashSet<>();
    for (String line : ResourceLines.readLines(kind + "-names.txt")) {
      for (String entry : ResourceLines.splitWords(line)) {
        List<String> forms = Splitter.onPattern("[:,]").splitToList(entry);
        distinctNames.add(forms.getFirst());
        nicknames.put(forms.getFirst(), forms.subList(1, forms.size()));
      }
    }
    names.addAll(distinctNames);
    double[] weights = extendTail(interpolateWeights(curve), curve, scale);
    NameComposer composer = new NameComposer(kind + "-name-parts.txt");
    RandomGenerator random = new SplittableRandom(kind.hashCode());
    int standardCount = (int) curve[curve.length - 1][0];
    while (names.size() < weights.length) {
      String name = createTailName(composer, names.size() >= standardCount, random);
      if (distinctNames.add(name)) {
        names.add(name);
      }
    }
    sampler = new WeightedSampler(weights);
  }

  static NameDistribution createFamilyNames(int scale) {
    return new NameDistribution("family", FAMILY_CURVE, scale);
  }

  static NameDistribution createFemaleNames(int scale) {
    return new NameDistribution("female", FEMALE_CURVE, scale);
  }

  static NameDistribution createMaleNames(int scale) {
    return new NameDistribution("male", MALE_CURVE, scale);
  }

  String sampleName(RandomGenerator random) {
    return names.get(sampler.sampleIndex(random));
  }

  String sampleNameOtherThan(String excludedName, RandomGenerator random) {
    String name;
    do {
      name = sampleName(random);
    } while (name.equals(excludedName));
    return name;
  }

  List<String> getNicknames(String name) {
    return nicknames.getOrDefault(name, List.of());
  }

  /** Returns each name's probability, most frequent first. */
  Map<String, Double> getFrequencies() {
    Map<String, Double> frequencies = new LinkedHashMap<>();
    for (int rank = 0; rank < names.size(); rank++) {
      frequencies.put(names.get(rank), sampler.getProbability(rank));
    }
    return frequencies;
  }

  private String createTailName(NameComposer composer, boolean isSpliced, RandomGenerator random) {
    if (drawBernoulli(random, VARIANT_SHARE)) {
      return Typos.respellPhonetically(pickFrequentName(names.size(), random), random);
    }
    if (names.size() > FIRST_DOUBLE_NAME_RANK && drawBernoulli(random, DOUBLE_NAME_SHARE)) {
      return pickFrequentName(FIRST_DOUBLE_NAME_RANK, random)
          + (random.nextBoolean() ? "-" : " ")
          + pickFrequentName(FIRST_DOUBLE_NAME_RANK, random);
    }
    String name = composer.composeName(random);
    if (!isSpliced) {
      return name;
    }
    // The composer has too few names for a larger tail, which double names would then fill.
    String other = composer.composeName(random);
    return name.substring(0, (name.length() + 1) / 2) + other.substring(other.length() / 2);
  }

  private String pickFrequentName(int rankLimit, RandomGenerator random) {
    return names.get((int) Math.pow(rankLimit, random.nextDouble()) - 1);
  }

  /**
   * Gives the last segment of the curve sqrt({@code scale}) times the ranks, as in Heaps' law. The
   * segment keeps its slope and its total, so the more frequent names keep their frequencies.
   */
  private static double[] extendTail(double[] weights, double[][] curve, int scale) {
    if (scale == 1) {
      return weights;
    }
    double[] from = curve[curve.length - 2];
    double slope = computeSlope(from, curve[curve.length - 1]);
    int start = (int) from[0];
    double[] extended = Arrays.copyOf(weights, (int) (weights.length * Math.sqrt(scale)));
    for (int index = start; index < extended.length; index++) {
      extended[index] = Math.pow(index + 1, slope);
    }
    double factor =
        Arrays.stream(weights, start, weights.length).sum()
            / Arrays.stream(extended, start, extended.length).sum();
    for (int index = start; index < extended.length; index++) {
      extended[index] *= factor;
    }
    return extended;
  }

  private static double computeSlope(double[] from, double[] to) {
    return Math.log(to[1] / from[1]) / Math.log(to[0] / from[0]);
  }

  /** Follows the curve, and scales the ranks after the first so that the total is 100 percent. */
  private static double[] interpolateWeights(double[][] curve) {
    double[] weights = new double[(int) curve[curve.length - 1][0]];
    double remainderSum = 0;
    int segment = 0;
    for (int rank = 2; rank <= weights.length; rank++) {
      if (rank > curve[segment + 1][0]) {
        segment++;
      }
      double[] from = curve[segment];
      double slope = computeSlope(from, curve[segment + 1]);
      weights[rank - 1] = from[1] * Math.pow(rank / from[0], slope);
      remainderSum += weights[rank - 1];
    }
    weights[0] = curve[0][1] * remainderSum / (100 - curve[0][1]);
    return weights;
  }
}
