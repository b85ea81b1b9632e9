package org.ruvale.site.input;

import com.google.common.base.Ascii;
import java.util.Set;

/** What databases, statistics programs and spreadsheets export for a missing value. */
public final class NullMarkers {
  private static final int MAX_LENGTH = 6;
  private static final Set<String> MARKERS =
      Set.of("null", "(null)", "\\n", "na", "n/a", "<na>", "#n/a", "nan", "nat", "none", ".", "-");

  private NullMarkers() {}

  /** Returns whether {@code text} is empty or a marker, in any letter case. */
  public static boolean isNull(String text) {
    return text.isEmpty()
        || (text.length() <= MAX_LENGTH
            && !Character.isDigit(text.charAt(text.length() - 1))
            && MARKERS.contains(Ascii.toLowerCase(text)));
  }
}
