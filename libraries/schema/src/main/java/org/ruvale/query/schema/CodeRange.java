package org.ruvale.query.schema;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Ascii;
import com.google.common.base.CharMatcher;

/** An inclusive range of normalized code prefixes. A single prefix has {@code first = last}. */
public record CodeRange(String first, String last) implements CodePattern {
  public static final int MAX_CODE_LENGTH = 20;

  private static final CharMatcher CODE_PUNCTUATION = CharMatcher.anyOf(".- ");
  private static final CharMatcher CODE_CHARACTERS =
      CharMatcher.inRange('0', '9').or(CharMatcher.inRange('A', 'Z'));

  public CodeRange {
    checkArgument(
        first.compareTo(last) <= 0 || first.startsWith(last),
        "the code range starts at %s, after its end %s; write both ends in full, or one code without its hyphen",
        first,
        last);
  }

  /**
   * Parses the result of {@link #toString}. {@link CodePatterns} reads what users write.
   *
   * @throws IllegalArgumentException if the text is malformed
   */
  public static CodeRange parse(String text) {
    String[] ends = text.split("-", 2);
    return new CodeRange(normalizeCode(ends[0]), normalizeCode(ends[ends.length - 1]));
  }

  /**
   * Returns the code in upper case without dots, hyphens and spaces: {@code i50.9} is {@code I509}.
   *
   * @throws IllegalArgumentException if the result is empty, too long or not alphanumeric
   */
  public static String normalizeCode(String text) {
    String code = Ascii.toUpperCase(CODE_PUNCTUATION.removeFrom(text));
    checkArgument(
        !code.isEmpty() && code.length() <= MAX_CODE_LENGTH && CODE_CHARACTERS.matchesAllOf(code),
        "a code must have 1 to %s letters and digits, with optional dots",
        MAX_CODE_LENGTH);
    return code;
  }

  @Override
  public boolean matches(String code) {
    String normalized = normalizeCode(code);
    return normalized.compareTo(first) >= 0
        && (normalized.compareTo(last) <= 0 || normalized.startsWith(last));
  }

  @Override
  public String toString() {
    return first.equals(last) ? first : first + "-" + last;
  }
}
