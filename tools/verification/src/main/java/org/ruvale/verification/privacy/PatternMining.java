package org.ruvale.verification.privacy;

import static java.util.stream.Collectors.partitioningBy;

import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Finds sets of bit positions that occur together, and takes each for the bigram of equal
 * frequency. That splits both the encodings and the candidate values in two, and the search repeats
 * in each part (after Vidanage, Ranbaduge, Christen and Schnell).
 */
final class PatternMining {
  private static final int MAX_SAMPLED_RECORDS = 60_000;
  private static final int MAX_CANDIDATES = 50_000;
  private static final int MIN_SPLIT_RECORDS = 50;
  private static final int MAX_DEPTH = 60;
  private static final int TRIED_POSITIONS = 12;

  /** The share of the encodings with one position of a pattern that must have the others too. */
  private static final double MIN_CONFIDENCE = 0.6;

  private PatternMining() {}

  private record Candidate(String value, int count, IntOpenHashSet bigrams) {}

  private record Pattern(int[] positions, long support) {
    boolean isContainedIn(BitSet bits) {
      return Arrays.stream(positions).allMatch(bits::get);
    }
  }

  private sealed interface Node {}

  private record Leaf(@Nullable String value) implements Node {}

  private record Split(Pattern pattern, Node present, Node absent) implements Node {}

  static Guesses guessValues(LinkerView view, ValueFrequencies frequencies) {
    List<Node> trees =
        Arrays.stream(Field.values())
            .parallel()
            .map(field -> buildTree(view, field, frequencies.getRanking(field)))
            .toList();
    return (record, field) -> {
      BitSet bits = BitSet.valueOf(view.getFieldBits(record, field));
      Node node = trees.get(field.ordinal());
      while (node instanceof Split split) {
        node = split.pattern().isContainedIn(bits) ? split.present() : split.absent();
      }
      return ((Leaf) node).value();
    };
  }

  private static Node buildTree(
      LinkerView view, Field field, List<ValueFrequencies.ValueCount> ranking) {
    int stride = Math.ceilDiv(view.getRecordCount(), MAX_SAMPLED_RECORDS);
    List<BitSet> sample =
        IntStream.range(0, view.getRecordCount() / stride)
            .mapToObj(index -> BitSet.valueOf(view.getFieldBits(index * stride, field)))
            .filter(bits -> !bits.isEmpty())
            .toList();
    List<Candidate> candidates =
        ranking.stream()
            .limit(MAX_CANDIDATES)
            .map(entry ->
                new Candidate(
                    entry.value(),
                    entry.count(),
                    new IntOpenHashSet(BloomFilterView.listBigrams(entry.value()))))
            .toList();
    return splitSample(sample, candidates, 0);
  }

  private static Node splitSample(List<BitSet> sample, List<Candidate> candidates, int depth) {
    // A leaf that no pattern has reached knows no more than the fallback guess.
    var leaf = new Leaf(depth == 0 ? null : candidates.getFirst().value());
    if (sample.size() < MIN_SPLIT_RECORDS || depth == MAX_DEPTH) {
      return leaf;
    }
    long total = candidates.stream().mapToLong(Candidate::count).sum();
    var bigramCounts = new Int2LongOpenHashMap();
    candidates.forEach(candidate ->
        candidate.bigrams().forEach(bigram -> bigramCounts.addTo(bigram, candidate.count())));
    int bigram =
        bigramCounts.int2LongEntrySet().stream()
            .filter(entry -> entry.getLongValue() <= 0.8 * total)
            .max(Comparator.comparingLong(Int2LongMap.Entry::getLongValue))
            .map(Int2LongMap.Entry::getIntKey)
            .orElse(0);
    Pattern pattern =
        findPattern(sample, (double) bigramCounts.get(bigram) / total * sample.size());
    if (bigram == 0 || pattern == null) {
      return leaf;
    }
    Map<Boolean, List<BitSet>> parts =
        sample.stream().collect(partitioningBy(pattern::isContainedIn));
    Map<Boolean, List<Candidate>> values =
        candidates.stream().collect(partitioningBy(value -> value.bigrams().contains(bigram)));
    return new Split(
        pattern,
        splitSample(
            parts.getOrDefault(true, sample), values.getOrDefault(true, candidates), depth + 1),
        splitSample(
            parts.getOrDefault(false, sample), values.getOrDefault(false, candidates), depth + 1));
  }

  /** Returns the pattern whose support is nearest to {@code expectedSupport}. */
  private static @Nullable Pattern findPattern(List<BitSet> sample, double expectedSupport) {
    int[] supports = countPositions(sample);
    return rankPositions(supports, sample.size())
        .filter(position -> supports[position] >= 0.8 * expectedSupport)
        .limit(TRIED_POSITIONS)
        .mapToObj(position -> growPattern(sample, position, supports))
        .filter(pattern -> pattern.positions().length > 0)
        .min(Comparator.comparingDouble(pattern -> Math.abs(pattern.support() - expectedSupport)))
        .orElse(null);
  }

  /** Adds the positions that most often accompany {@code position}; empty if they are too rare. */
  private static Pattern growPattern(List<BitSet> sample, int position, int[] supports) {
    List<BitSet> matches = sample.stream().filter(bits -> bits.get(position)).toList();
    int[] jointSupports = countPositions(matches);
    int[] positions =
        rankPositions(jointSupports, Integer.MAX_VALUE)
            .filter(other -> supports[other] < 0.9 * sample.size())
            .limit(BloomFilterView.HASH_COUNT)
            .toArray();
    long support = matches.stream().filter(new Pattern(positions, 0)::isContainedIn).count();
    return new Pattern(support < MIN_CONFIDENCE * matches.size() ? new int[0] : positions, support);
  }

  /** Returns the positions by descending support, without those that nearly every encoding has. */
  private static IntStream rankPositions(int[] supports, int sampleSize) {
    return IntStream.range(0, supports.length)
        .filter(position -> supports[position] > 0 && supports[position] < 0.9 * sampleSize)
        .boxed()
        .sorted(Comparator.comparingInt(position -> -supports[position]))
        .mapToInt(Integer::intValue);
  }

  private static int[] countPositions(List<BitSet> sample) {
    int[] supports = new int[sample.stream().mapToInt(BitSet::length).max().orElse(0)];
    for (BitSet bits : sample) {
      for (int bit = bits.nextSetBit(0); bit >= 0; bit = bits.nextSetBit(bit + 1)) {
        supports[bit]++;
      }
    }
    return supports;
  }
}
