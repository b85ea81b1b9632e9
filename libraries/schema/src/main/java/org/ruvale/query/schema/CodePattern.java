package org.ruvale.query.schema;

/** A set of codes. {@link CodePatterns} derives it from what users write. */
public sealed interface CodePattern permits CodeRange, CodeLiteral {
  /** Tests a code that {@link CodeSystem#convertCode} has returned. */
  boolean matches(String code);

  /**
   * Parses the result of a pattern's {@code toString}.
   *
   * @throws IllegalArgumentException if {@code text} is malformed
   */
  static CodePattern parse(String text) {
    boolean isPrefix = text.startsWith(CodeLiteral.PREFIX_TAG);
    return isPrefix || text.startsWith(CodeLiteral.WHOLE_TAG)
        ? new CodeLiteral(text.substring(1), isPrefix)
        : CodeRange.parse(text);
  }
}
