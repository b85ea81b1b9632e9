package org.ruvale.encoding;

import org.apache.commons.codec.language.Soundex;

/** Numbers the Soundex codes, a letter and three digits from 0 to 6, from 1 on. */
final class SoundCodes {
  static final int MISSING = 0;
  static final int BIT_COUNT = 14;

  private static final int RADIX = 7;
  private static final int CODES_PER_LETTER = RADIX * RADIX * RADIX;
  private static final long[] FINGERPRINTS = new long[1 + 26 * CODES_PER_LETTER];

  static {
    for (int index = 0; index < FINGERPRINTS.length - 1; index++) {
      // The leading 1 keeps the digits' leading zeros.
      String digits = Integer.toString(CODES_PER_LETTER + index % CODES_PER_LETTER, RADIX);
      FINGERPRINTS[index + 1] =
          Fingerprints.hashText((char) ('A' + index / CODES_PER_LETTER) + digits.substring(1));
    }
  }

  private SoundCodes() {}

  /** Takes a word of the letters a to z. */
  static int computeCode(String word) {
    String soundex = Soundex.US_ENGLISH.soundex(word);
    return 1
        + (soundex.charAt(0) - 'A') * CODES_PER_LETTER
        + Integer.parseInt(soundex, 1, 4, RADIX);
  }

  /** Returns the fingerprint of the code's text. */
  static long getFingerprint(int code) {
    return FINGERPRINTS[code];
  }
}
