package org.ruvale.synthetic;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Splitter;
import com.google.common.io.Resources;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;

/** Reads this package's text resources. */
final class ResourceLines {
  private ResourceLines() {}

  /** Returns the lines that are not comments. */
  static List<String> readLines(String name) {
    try {
      return Resources.readLines(Resources.getResource(ResourceLines.class, name), UTF_8).stream()
          .filter(line -> !line.startsWith("#"))
          .toList();
    } catch (IOException e) {
      throw new UncheckedIOException("cannot read resource " + name, e);
    }
  }

  static List<String> splitFields(String line) {
    return Splitter.on(';').trimResults().splitToList(line);
  }

  /** Splits at spaces; an underscore stands for a space inside a word. */
  static List<String> splitWords(String text) {
    return Splitter.on(' ')
        .omitEmptyStrings()
        .splitToStream(text)
        .map(word -> word.replace('_', ' '))
        .toList();
  }
}
