package org.ruvale.query.syntax;

import java.util.Collection;
import java.util.Comparator;
import java.util.Locale;
import org.apache.commons.text.similarity.LevenshteinDistance;

/** Builds the part of an error message that proposes a correction. */
public final class Suggestions {
  private static final LevenshteinDistance DISTANCE = new LevenshteinDistance(2);
  private static final int MAX_LISTED_COUNT = 30;

  private Suggestions() {}

  /** Proposes the candidate nearest to {@code name}, or else lists the candidates. */
  public static String suggestName(String name, Collection<String> candidates) {
    if (candidates.isEmpty()) {
      return "none is defined";
    }
    return candidates.stream()
        .filter(candidate -> isSimilar(name, candidate))
        .min(Comparator.comparingInt(candidate -> measureDistance(name, candidate)))
        .map(candidate -> "did you mean '" + candidate + "'?")
        .orElseGet(() ->
            "expected one of "
                + String.join(", ", candidates.stream().limit(MAX_LISTED_COUNT).toList())
                + (candidates.size() > MAX_LISTED_COUNT ? ", ..." : ""));
  }

  /** Short names are all within two edits of each other, so they allow fewer. */
  private static boolean isSimilar(String name, String candidate) {
    int distance = measureDistance(name, candidate);
    int length = Math.max(name.length(), candidate.length());
    return distance >= 0
        && distance <= (name.length() == candidate.length() ? length / 2 : (length + 1) / 4);
  }

  private static int measureDistance(String left, String right) {
    return DISTANCE.apply(left.toLowerCase(Locale.ROOT), right.toLowerCase(Locale.ROOT));
  }
}
