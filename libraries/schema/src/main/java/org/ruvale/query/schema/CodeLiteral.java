package org.ruvale.query.schema;

import static com.google.common.base.Preconditions.checkArgument;

/** One whole code, or the codes that start with {@code text}. Case and punctuation must agree. */
public record CodeLiteral(String text, boolean isPrefix) implements CodePattern {
  static final String WHOLE_TAG = "=";
  static final String PREFIX_TAG = "^";

  public CodeLiteral {
    CodeRange.normalizeCode(text);
    checkArgument(!text.contains(" "), "the code '%s' contains a space", text);
  }

  @Override
  public boolean matches(String code) {
    return isPrefix ? code.startsWith(text) : code.equals(text);
  }

  @Override
  public String toString() {
    return (isPrefix ? PREFIX_TAG : WHOLE_TAG) + text;
  }
}
