package org.ruvale.encoding;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import it.unimi.dsi.fastutil.bytes.ByteArrays;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Replaces an unknown given name by a frequent one that is one edit away, so that a mistyped name
 * is in the blocks of the right one. The letters stay as they were typed. Immutable.
 */
final class SpellingCorrector {
  private static final int MIN_LETTERS = 4;
  private static final double MIN_FREQUENCY = 2e-5;

  private final LongSet knownSpellings;

  /** The most frequent name for each of {@link #hashDeletions}. */
  private final Long2ObjectMap<Candidate> candidates = new Long2ObjectOpenHashMap<>();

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
    knownSpellings =
        LongOpenHashSet.toSet(frequencies.keySet().stream().mapToLong(Fingerprints::hashText));
    frequencies.forEach((spelling, frequency) -> {
      if (frequency >= MIN_FREQUENCY && spelling.length() >= MIN_LETTERS) {
        var candidate = new Candidate(Name.fromSpelling(spelling), frequency);
        for (long deletion : hashDeletions(spelling)) {
          candidates.merge(deletion, candidate, Candidate::selectMoreFrequent);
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
    if (spelling.length() < MIN_LETTERS - 1
        || knownSpellings.contains(Fingerprints.hashText(spelling))) {
      return null;
    }
    Candidate best = null;
    for (long deletion : hashDeletions(spelling)) {
      Candidate candidate = candidates.get(deletion);
      if (candidate != null) {
        best = best == null ? candidate : best.selectMoreFrequent(candidate);
      }
    }
    return best == null ? null : best.name();
  }

  /** Returns the fingerprints of {@code spelling}, and of each with one letter deleted. */
  private static long[] hashDeletions(String spelling) {
    byte[] letters = spelling.getBytes(ISO_8859_1);
    long[] fingerprints = new long[letters.length + 1];
    fingerprints[letters.length] = Fingerprints.hashBytes(letters, 0, letters.length);
    // The deleted letter is at index 0, and each swap restores it and deletes the next one.
    for (int index = 0; index < letters.length; index++) {
      ByteArrays.swap(letters, 0, index);
      fingerprints[index] = Fingerprints.hashBytes(letters, 1, letters.length);
    }
    return fingerprints;
  }
}
