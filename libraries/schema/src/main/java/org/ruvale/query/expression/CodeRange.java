package org.ruvale.query.expression;

import static com.google.common.base.Preconditions.checkArgument;

import java.util.Comparator;
import org.ruvale.query.schema.ColumnEncoding;

/** An inclusive range of normalized code prefixes. A single prefix has {@code first = last}. */
public record CodeRange(String first, String last) implements Comparable<CodeRange> {
  private static final Comparator<CodeRange> ORDER =
      Comparator.comparing(CodeRange::first).thenComparing(CodeRange::last);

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
    return new CodeRange(
        ColumnEncoding.normalizeCode(ends[0]), ColumnEncoding.normalizeCode(ends[ends.length - 1]));
  }

  /** Tests a code that {@link ColumnEncoding#normalizeCode} has returned. */
  public boolean matches(String code) {
    return code.compareTo(first) >= 0 && (code.compareTo(last) <= 0 || code.startsWith(last));
  }

  @Override
  public int compareTo(CodeRange other) {
    return ORDER.compare(this, other);
  }

  @Override
  public String toString() {
    return first.equals(last) ? first : first + "-" + last;
  }
}
