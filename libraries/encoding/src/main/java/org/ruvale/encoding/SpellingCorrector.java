package org.ruvale.encoding;

import com.google.common.collect.ImmutableSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Replaces an unknown given name by a frequent one that is one edit away, so that a mistyped name
 * is in the blocks of the right one. The letters stay as they were typed. Immutable.
 */
final class SpellingCorrector {
  private static final int MIN_LETTERS = 4;
  private static final double MIN_FREQUENCY = 2e-5;

  private final Set<String> knownSpellings;

  /** The most frequent name for each spelling, and for each spelling with one letter deleted. */
  private final Map<String, Candidate> candidates = new HashMap<>();

  private record Candidate(Name name, double frequency) {
    private static final Comparator<Candidate> ORDER =
        Comparator.comparingDouble(Candidate::frequency)
            .thenComparing(candidate -> candidate.name.spelling());

    Candidate selectMoreFrequent(Candidate other) {
      return ORDER.compare(this, other) >= 0 ? this : other;
    }
  }

  /** Takes each listed spelling with its frequency as a given name, which may be 0. */
  SpellingCorrector(Map<String, Double> listedFrequencies) {
    var frequencies = new HashMap<>(listedFrequencies);
    Name.getKnownSpellings()
        .forEach(spelling -> frequencies.merge(spelling, MIN_FREQUENCY, Math::max));
    knownSpellings = ImmutableSet.copyOf(frequencies.keySet());
    frequencies.forEach((spelling, frequency) -> {
      if (frequency >= MIN_FREQUENCY && spelling.length() >= MIN_LETTERS) {
        var candidate = new Candidate(Name.fromSpelling(spelling), frequency);
        for (int index = 0; index <= spelling.length(); index++) {
          candidates.merge(deleteLetter(spelling, index), candidate, Candidate::selectMoreFrequent);
        }
      }
    });
  }

  Name correctName(Name name) {
    Name first = findCorrection(name.spelling());
    Name second = findCorrection(name.secondSpelling());
    return first == null && second == null
        ? name
        : name.withRootsOf(
            first == null ? name : first, second == null ? name.secondRoot() : second.root());
  }

  private @Nullable Name findCorrection(String spelling) {
    if (spelling.length() < MIN_LETTERS - 1 || knownSpellings.contains(spelling)) {
      return null;
    }
    Candidate best = null;
    for (int index = 0; index <= spelling.length(); index++) {
      Candidate candidate = candidates.get(deleteLetter(spelling, index));
      if (candidate != null) {
        best = best == null ? candidate : best.selectMoreFrequent(candidate);
      }
    }
    return best == null ? null : best.name();
  }

  /** Returns {@code spelling} itself if {@code index} is its length. */
  private static String deleteLetter(String spelling, int index) {
    return index == spelling.length()
        ? spelling
        : spelling.substring(0, index).concat(spelling.substring(index + 1));
  }
}
