package org.ruvale.encoding;

/** Numbers the Soundex codes, a letter and three digits from 0 to 6, from 1 on. */
final class SoundCodes {
  static final int MISSING = 0;
  static final int BIT_COUNT = 14;

  private static final String DIGITS = "01230120022455012623010202";
  private static final int DIGIT_COUNT = 3;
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
  static int computeCode(byte[] word) {
    int code = word[0] - 'a';
    int previousDigit = DIGITS.charAt(code) - '0';
    int digitCount = 0;
    for (int index = 1; index < word.length && digitCount < DIGIT_COUNT; index++) {
      // Unlike a vowel, these two do not separate equal digits.
      if (word[index] != 'h' && word[index] != 'w') {
        int digit = DIGITS.charAt(word[index] - 'a') - '0';
        if (digit != 0 && digit != previousDigit) {
          code = code * RADIX + digit;
          digitCount++;
        }
        previousDigit = digit;
      }
    }
    for (; digitCount < DIGIT_COUNT; digitCount++) {
      code *= RADIX;
    }
    return 1 + code;
  }

  /** Returns the fingerprint of the code's text. */
  static long getFingerprint(int code) {
    return FINGERPRINTS[code];
  }
}
