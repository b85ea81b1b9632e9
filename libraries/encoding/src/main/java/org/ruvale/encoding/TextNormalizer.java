package org.ruvale.encoding;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Ascii;
import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import com.google.common.base.Suppliers;
import com.ibm.icu.text.Transliterator;
import java.nio.charset.Charset;
import java.text.Normalizer;
import java.util.Map;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Transliterates text in any script to ASCII, for {@link Words}. */
final class TextNormalizer {
  /** Longer values are cut, which bounds the work for one record. */
  private static final int MAX_CHARACTERS = 200;

  private static final CharMatcher ACCENTS = CharMatcher.inRange('\u0300', '\u036f');

  /**
   * Shared, since each row group has its own virtual thread, and an instance takes milliseconds.
   */
  private static final Supplier<Transliterator> TO_ASCII =
      Suppliers.memoize(() ->
          Transliterator.getInstance(
              "Russian-Latin/BGN; Any-Latin; [\\u00b7] Remove; Latin-ASCII"));

  private static final Charset WINDOWS_1252 = Charset.forName("windows-1252");

  /** The two bytes of a UTF-8 letter, each read as a character of its own. */
  private static final Pattern MISDECODED_LETTER =
      Pattern.compile(
          "[\\u00c3-\\u00c5\\u00d0\\u00d1][\\u0080-\\u00bf\\u0152-\\u0192\\u02c6\\u02dc\\u2013-\\u2122]");

  /** Korean family names whose customary spelling is far from their transliteration. */
  private static final Map<String, String> CUSTOMARY_SPELLINGS =
      Splitter.on(' ')
          .withKeyValueSeparator('=')
          .split(
              "김=kim 이=lee 박=park 최=choi 정=jung 강=kang 조=cho 윤=yoon 임=lim 오=oh 신=shin 권=kwon"
                  + " 안=ahn 유=yoo 고=ko 문=moon 노=noh 곽=kwak 성=sung 주=joo 우=woo 구=koo 심=shim");

  private TextNormalizer() {}

  /** A plain loop: {@link CharMatcher} makes a virtual call for each character. */
  private static boolean isAscii(String text) {
    int allBits = 0;
    for (int index = 0; index < text.length(); index++) {
      allBits |= text.charAt(index);
    }
    return allBits <= Ascii.MAX;
  }

  /** Restores "José" from "JosÃ©", which a source system stored after reading UTF-8 as Latin-1. */
  private static String repairLetters(String text) {
    return MISDECODED_LETTER
        .matcher(text)
        .replaceAll(match -> {
          String pair = match.group();
          return Matcher.quoteReplacement(
              new String(pair.getBytes(pair.charAt(1) > 0xff ? WINDOWS_1252 : ISO_8859_1), UTF_8));
        });
  }

  private static synchronized String transliterateText(String text) {
    return TO_ASCII.get().transliterate(text);
  }

  static String convertToAscii(String value) {
    String typed = value.substring(0, Math.min(value.length(), MAX_CHARACTERS));
    if (isAscii(typed)) {
      return typed;
    }
    String text = repairLetters(CUSTOMARY_SPELLINGS.getOrDefault(typed.strip(), typed));
    // Removing accents is about 50 times faster than transliteration, and is enough for most names.
    String unaccented = ACCENTS.removeFrom(Normalizer.normalize(text, Normalizer.Form.NFKD));
    if (isAscii(unaccented)) {
      return unaccented;
    }
    String ascii = transliterateText(text);
    // Each Han character becomes a word, but the characters of a name form one word together.
    return text.codePoints().allMatch(Character::isIdeographic) ? ascii.replace(" ", "") : ascii;
  }
}
