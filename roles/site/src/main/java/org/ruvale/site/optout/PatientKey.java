package org.ruvale.site.optout;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.CharMatcher;
import com.google.common.hash.HashFunction;
import java.util.Locale;
import org.ruvale.site.input.NumericText;

/**
 * The keyed hashes that stand for a {@code patient_id} outside the site's segments.
 *
 * @param anySpelling equal for ids that differ only in leading zeros, letter case or padding
 * @param exact equal only for the spellings of one GUID
 */
public record PatientKey(long anySpelling, long exact) {
  private static final CharMatcher PADDING =
      CharMatcher.whitespace().or(CharMatcher.is('\0')).precomputed();

  public static PatientKey hashId(HashFunction function, String patientId) {
    return new PatientKey(
        hashAnySpelling(function, patientId),
        function.hashString("=" + normalizeGuid(patientId), UTF_8).asLong());
  }

  public static long hashAnySpelling(HashFunction function, String patientId) {
    String text = NumericText.normalizeInteger(normalizeGuid(PADDING.removeFrom(patientId)));
    return function.hashBytes(text.toLowerCase(Locale.ROOT).getBytes(UTF_8)).asLong();
  }

  private static String normalizeGuid(String patientId) {
    return NumericText.normalizeHexadecimalId(patientId).orElse(patientId);
  }
}
