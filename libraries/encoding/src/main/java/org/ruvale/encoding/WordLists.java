package org.ruvale.encoding;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Splitter;
import com.google.common.collect.ImmutableMap;
import com.google.common.collect.ImmutableSet;
import com.google.common.io.Resources;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Reads the built-in lists: lines of words, with {@code #} before a comment line. */
final class WordLists {
  private static final Splitter WORDS = Splitter.on(' ').omitEmptyStrings();

  private WordLists() {}

  static List<List<String>> readLines(String resourceName) {
    try {
      return Resources.readLines(Resources.getResource(WordLists.class, resourceName), UTF_8)
          .stream()
          .filter(line -> !line.isBlank() && !line.startsWith("#"))
          .map(WORDS::splitToList)
          .toList();
    } catch (IOException e) {
      throw new UncheckedIOException("cannot read resource " + resourceName, e);
    }
  }

  /** Maps each word of the first group to 1, each of the second to 2, and so on. */
  static Map<String, Integer> indexGroups(String... groups) {
    var indexes = ImmutableMap.<String, Integer>builder();
    for (int index = 0; index < groups.length; index++) {
      for (String word : WORDS.split(groups[index])) {
        indexes.put(word, index + 1);
      }
    }
    return indexes.buildOrThrow();
  }

  static Set<String> splitToSet(String words) {
    return ImmutableSet.copyOf(WORDS.splitToList(words));
  }

  static LongSet splitToFingerprints(String words) {
    return LongOpenHashSet.toSet(WORDS.splitToStream(words).mapToLong(Fingerprints::hashText));
  }
}
