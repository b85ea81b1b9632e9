package org.ruvale.encoding;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.common.base.Ascii;
import java.util.ArrayList;
import java.util.List;

/** The words of a text, as lower-case ASCII letters and digits in one array. Immutable. */
final class Words {
  private final byte[] characters;

  /** The start of each word, and then the end of the last one. */
  private final int[] offsets;

  private final int wordCount;

  /** Splits at white space and punctuation, except at apostrophes. */
  Words(String text) {
    String ascii = TextNormalizer.convertToAscii(text);
    characters = new byte[ascii.length()];
    offsets = new int[ascii.length() / 2 + 2];
    int count = 0;
    int length = 0;
    for (int index = 0; index < ascii.length(); index++) {
      char character = ascii.charAt(index);
      if (Ascii.isLowerCase(character) || (character >= '0' && character <= '9')) {
        characters[length++] = (byte) character;
      } else if (Ascii.isUpperCase(character)) {
        characters[length++] = (byte) Ascii.toLowerCase(character);
      } else if (character > Ascii.MAX) {
        // A letter without a transliteration still compares equal to itself.
        if (Character.getType(character) == Character.OTHER_LETTER) {
          characters[length++] = (byte) ('a' + character % 26);
        }
      } else if (character != '\'' && length > offsets[count]) {
        offsets[++count] = length;
      }
    }
    if (length > offsets[count]) {
      offsets[++count] = length;
    }
    wordCount = count;
  }

  int getWordCount() {
    return wordCount;
  }

  /** Returns the number of characters in all words. */
  int getLength() {
    return offsets[wordCount];
  }

  int getWordLength(int index) {
    return offsets[index + 1] - offsets[index];
  }

  boolean isDigit(int index, int position) {
    return characters[offsets[index] + position] <= '9';
  }

  /** Returns whether the words have no other character than {@code character}. */
  boolean consistsOf(char character) {
    for (int position = 0; position < getLength(); position++) {
      if (characters[position] != character) {
        return false;
      }
    }
    return true;
  }

  long hashWord(int index) {
    return Fingerprints.hashBytes(characters, offsets[index], offsets[index + 1]);
  }

  /** Returns the fingerprint of the concatenated words. */
  long hashAll() {
    return hashPrefix(getLength());
  }

  /** Returns the fingerprint of at most {@code maxLength} characters of the concatenated words. */
  long hashPrefix(int maxLength) {
    return Fingerprints.hashBytes(characters, 0, Math.min(maxLength, getLength()));
  }

  /** Copies a word to {@code target[offset]}, and returns the offset after it. */
  int copyWord(int index, byte[] target, int offset) {
    System.arraycopy(characters, offsets[index], target, offset, getWordLength(index));
    return offset + getWordLength(index);
  }

  List<String> toList() {
    List<String> words = new ArrayList<>(wordCount);
    for (int index = 0; index < wordCount; index++) {
      words.add(new String(characters, offsets[index], getWordLength(index), ISO_8859_1));
    }
    return words;
  }
}
