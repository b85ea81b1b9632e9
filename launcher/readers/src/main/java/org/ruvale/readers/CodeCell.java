package org.ruvale.readers;

import java.util.ArrayList;
import java.util.List;
import org.ruvale.query.schema.CodeRange;

/** The distinct codes of one cell, in the order of their addition. */
public final class CodeCell {
  final List<String> codes = new ArrayList<>(0);

  /** Adds {@code text}, unless it is not a code. Returns whether it is one. */
  public boolean addCode(String text) {
    boolean isCode = isCode(text);
    if (isCode && !codes.contains(text)) {
      codes.add(text);
    }
    return isCode;
  }

  /** Requires a digit, because source values are often words, and these can be names. */
  public static boolean isCode(String text) {
    int digitCount = 0;
    int letterCount = 0;
    for (int index = 0; index < text.length(); index++) {
      char character = text.charAt(index);
      if (character >= '0' && character <= '9') {
        digitCount++;
      } else if ((character >= 'A' && character <= 'Z') || (character >= 'a' && character <= 'z')) {
        letterCount++;
      } else if (character != '.' && character != '-') {
        return false;
      }
    }
    return digitCount > 0 && digitCount + letterCount <= CodeRange.MAX_CODE_LENGTH;
  }

  /** Adds the codes of a result of {@link #toString}. */
  public void addCodes(String cell) {
    for (String code : cell.split("\\|", -1)) {
      addCode(code);
    }
  }

  public boolean isEmpty() {
    return codes.isEmpty();
  }

  @Override
  public String toString() {
    return codes.isEmpty() ? "" : codes.size() == 1 ? codes.getFirst() : String.join("|", codes);
  }
}
