package org.ruvale.encoding;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.common.base.Ascii;
import com.google.common.base.CharMatcher;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The words of a name field, without titles, initials and registration conventions.
 *
 * @param words with folded spelling; empty for a missing name or a placeholder
 * @param bareSecondWord the second of {@code words} without its particles
 * @param ordinal 1 to 3 for a birth order or a generation, as in "Twin B" and "Jr"; otherwise 0
 */
record NameWords(List<String> words, String bareSecondWord, int ordinal, Kind kind) {
  /** What the text stands for. */
  enum Kind {
    NAME,
    /** A stop word that is also a real surname, such as "Null". */
    AMBIGUOUS,
    PLACEHOLDER
  }

  private static final Set<String> PLACEHOLDER_WORDS =
      WordLists.splitToSet(
          "unknown unk unkown unidentified unnamed anonymous anon noname none nil missing notknown"
              + " notgiven notstated notavailable test testpatient patient dummy trauma disaster"
              + " refused withheld confidential redacted firstname lastname surname fnu lnu nn xx"
              + " xxx xxxx casualty unbekannt inconnu inconnue desconocido desconocida"
              + " onbekend");

  /** Any of these words makes a name a temporary one, whatever else it contains. */
  private static final Set<String> TEMPORARY_WORDS =
      WordLists.splitToSet(
          "boy boya boyb boyc girl girla girlb girlc babyboy babyboya babyboyb babyboyc babygirl"
              + " babygirla babygirlb babygirlc baby babyof male female infant newborn neonate twin"
              + " twina twinb twinc triplet bebe neugeborene neugeborener neugeborenes sugling"
              + " saugling seugling saeugling zwilling gemelo gemela nacido nacida");

  private static final Set<String> NEWBORN_CODES = Set.of("bg", "bb", "nb", "rn");
  private static final Set<String> AMBIGUOUS_WORDS =
      WordLists.splitToSet("Null Baby BABY baby Boy BOY boy Male MALE male");

  /** Between a digit and a letter, and before a capital in camel case. */
  private static final Pattern WORD_BOUNDARY =
      Pattern.compile(
          "(?<=\\d)(?=\\D)|(?<=\\D)(?=\\d)|(?<=[a-z])(?=[A-Z])|(?<=[A-Z])(?=[A-Z][a-z])");

  /** A nickname or a remark beside the name, as in {@code Robert "Bob"} and {@code Ann (Annie)}. */
  private static final Pattern REMARK = Pattern.compile("(?<=\\S\\s)(\"[^\"]*\"|\\([^)]*\\))");

  // A fourth child shares the first one's ordinal, since an entry has only three.
  private static final Map<String, Integer> BIRTH_ORDERS =
      WordLists.indexGroups("a 1 one i first d 4 four", "b 2 two ii second", "c 3 three iii third");
  private static final Map<String, Integer> GENERATIONS =
      WordLists.indexGroups(
          "sr snr senior iv", "jr jnr junior ii 2nd filho fils hijo", "iii 3rd neto");
  private static final Set<String> TITLES =
      WordLists.splitToSet("mr mrs ms miss mx dr prof sir dame rev sr mme mlle sra srta deceased");

  /** Titles only before a name, since they are names too. */
  private static final Set<String> HONORIFICS =
      WordLists.splitToSet("lady lord sister brother father fr herr frau");

  private static final Set<String> PARTICLES =
      WordLists.splitToSet(
          "van von der den de del della di da dos du la las los le el al bin mc mac st o");

  /** Two letters can fold into one, which counts as an initial. */
  private static final int MIN_PLAIN_LETTERS = 3;

  private static final int MAX_PLAIN_LETTERS = 40;
  private static final CharMatcher DIGITS = CharMatcher.inRange('0', '9');
  private static final String DIGIT_LETTERS = "olseasbtbg";
  private static final String FOLDED_LETTERS = "abkdefghijklmnopkrstuvwxis";

  /** The words for which {@link #parse} has a rule. */
  private static final LongSet RESERVED_WORDS =
      LongOpenHashSet.toSet(
          Stream.of(
                  PLACEHOLDER_WORDS,
                  TEMPORARY_WORDS,
                  NEWBORN_CODES,
                  AMBIGUOUS_WORDS,
                  TITLES,
                  HONORIFICS,
                  PARTICLES,
                  GENERATIONS.keySet())
              .flatMap(Set::stream)
              .mapToLong(word -> new Words(word).hashAll()));

  /**
   * Returns what {@link #parse} would, if the text is one or two words to which none of its rules
   * applies, as in "Ann", "ANN" or "Smith-Jones". Returns null for any other text.
   */
  static @Nullable NameWords parsePlainWords(String text) {
    int end = 0;
    while (end < text.length() && text.charAt(end) != ' ' && text.charAt(end) != '-') {
      end++;
    }
    String first = foldPlainWord(text, 0, end);
    if (first == null) {
      return null;
    }
    if (end == text.length()) {
      return new NameWords(List.of(first), "", 0, Kind.NAME);
    }
    String second = foldPlainWord(text, end + 1, text.length());
    return second == null || RESERVED_WORDS.contains(new Words(text).hashAll())
        ? null
        : new NameWords(List.of(first, second), second, 0, Kind.NAME);
  }

  private static @Nullable String foldPlainWord(String text, int start, int end) {
    int length = end - start;
    if (length < MIN_PLAIN_LETTERS || length > MAX_PLAIN_LETTERS) {
      return null;
    }
    byte[] letters = new byte[length];
    boolean hasCapitals =
        Ascii.isUpperCase(text.charAt(start)) && Ascii.isUpperCase(text.charAt(start + 1));
    for (int index = 0; index < length; index++) {
      char character = text.charAt(start + index);
      char letter = hasCapitals || index == 0 ? Ascii.toLowerCase(character) : character;
      if (!Ascii.isLowerCase(letter) || (hasCapitals && letter == character)) {
        return null;
      }
      letters[index] = (byte) letter;
    }
    // The endings are those of "sboy" and "sgirl".
    boolean mayBeReserved =
        RESERVED_WORDS.contains(Fingerprints.hashBytes(letters, 0, length))
            || (letters[0] == 'z' && letters[1] == 'z')
            || (letters[length - 2] == 'o' && letters[length - 1] == 'y')
            || (letters[length - 2] == 'r' && letters[length - 1] == 'l');
    return mayBeReserved ? null : foldLetters(letters);
  }

  static NameWords parse(String text) {
    List<String> rawWords = new Words(text).toList();
    if (AMBIGUOUS_WORDS.contains(text.strip())) {
      return groupWords(rawWords, Kind.AMBIGUOUS);
    }
    String joined = String.join("", rawWords);
    List<String> pieces = mayBeTemporary(text, joined) ? splitPieces(text) : rawWords;
    if (hasTemporaryWord(pieces) || isNewbornCode(pieces)) {
      return new NameWords(List.of(), "", findBirthOrder(pieces), Kind.PLACEHOLDER);
    }
    if (PLACEHOLDER_WORDS.contains(joined)
        || (!rawWords.isEmpty() && PLACEHOLDER_WORDS.contains(rawWords.getFirst()))
        || joined.startsWith("zz")
        || joined.equals("null")
        || text.strip().equalsIgnoreCase("n/a")) {
      return new NameWords(List.of(), "", 0, Kind.PLACEHOLDER);
    }
    boolean hasRemark = text.indexOf('"') > 0 || text.indexOf('(') > 0;
    NameWords name = groupWords(rawWords, Kind.NAME);
    if (!hasRemark) {
      return name;
    }
    NameWords bare = groupWords(new Words(REMARK.matcher(text).replaceAll("")).toList(), Kind.NAME);
    return new NameWords(bare.words, bare.bareSecondWord, name.ordinal, Kind.NAME);
  }

  /** Also accepts a mother's name of at least two letters before "sboy" or "sgirl". */
  private static boolean hasTemporaryWord(List<String> pieces) {
    for (String piece : pieces) {
      if (TEMPORARY_WORDS.contains(piece)
          || (piece.endsWith("sboy") && piece.length() >= 6)
          || (piece.endsWith("sgirl") && piece.length() >= 7)) {
        return true;
      }
    }
    return false;
  }

  /** Spares most names the regular expression for word boundaries. */
  private static boolean mayBeTemporary(String text, String joined) {
    return DIGITS.matchesAnyOf(text)
        || (hasInnerCapital(text)
            && (joined.contains("b") || joined.contains("girl") || joined.contains("twin")));
  }

  private static boolean hasInnerCapital(String text) {
    for (int index = 1; index < text.length(); index++) {
      if (Ascii.isUpperCase(text.charAt(index)) && Character.isLetter(text.charAt(index - 1))) {
        return true;
      }
    }
    return false;
  }

  private static List<String> splitPieces(String text) {
    return new Words(WORD_BOUNDARY.matcher(text).replaceAll(" ")).toList();
  }

  /** Accepts "BG", "BB" and "NB" as the first word, and "RN" (recién nacido). */
  private static boolean isNewbornCode(List<String> pieces) {
    return !pieces.isEmpty() && NEWBORN_CODES.contains(pieces.getFirst());
  }

  /** Returns the birth order after a newborn's family name, as in "Smith B", or 0. */
  static int findTrailingBirthOrder(String text) {
    List<String> words = new Words(text).toList();
    return words.size() < 2 ? 0 : BIRTH_ORDERS.getOrDefault(words.getLast(), 0);
  }

  private static int findBirthOrder(List<String> pieces) {
    for (String piece : pieces) {
      // "BoyA" in capitals has no word boundary.
      String label = piece.replaceFirst("^(baby)?(boy|girl|twin)", "");
      if (BIRTH_ORDERS.containsKey(label)) {
        return BIRTH_ORDERS.get(label);
      }
    }
    return 0;
  }

  /** Drops titles and initials, and joins particles such as "van" to the following word. */
  private static NameWords groupWords(List<String> rawWords, Kind kind) {
    var words = new ArrayList<String>(rawWords.size());
    String pending = "";
    String secondWord = "";
    int ordinal = 0;
    for (int index = 0; index < rawWords.size(); index++) {
      String word = rawWords.get(index);
      boolean last = index == rawWords.size() - 1;
      if (index > 0 && GENERATIONS.containsKey(word)) {
        ordinal = GENERATIONS.get(word);
      } else if (index > 0 && last && DIGITS.matchesAllOf(word)) {
        // In any language, as in "Jumeau 2".
        ordinal = BIRTH_ORDERS.getOrDefault(word, ordinal);
      } else if (!last && PARTICLES.contains(word)) {
        pending += word.equals("el") ? "al" : word;
      } else if (word.length() > 1
          && !TITLES.contains(word)
          && (last || !HONORIFICS.contains(word))) {
        String folded = foldSpelling(pending + word);
        if (folded.length() > 1) {
          words.add(folded);
          if (words.size() == 2) {
            secondWord = foldSpelling(word);
          }
        }
        pending = "";
      }
    }
    return new NameWords(words, secondWord, ordinal, kind);
  }

  /** Unifies spellings of one sound, and reads digits as the letters that scanners confuse. */
  static String foldSpelling(String word) {
    return DIGITS.matchesAllOf(word) ? "" : foldLetters(word.getBytes(ISO_8859_1));
  }

  /** Overwrites {@code word}. */
  private static String foldLetters(byte[] word) {
    int length = 0;
    for (int index = 0; index < word.length; index++) {
      int character = word[index];
      char digraph = index + 1 < word.length ? foldDigraph(character, word[index + 1]) : 0;
      char letter =
          digraph != 0
              ? digraph
              : character <= '9'
                  ? DIGIT_LETTERS.charAt(character - '0')
                  : FOLDED_LETTERS.charAt(character - 'a');
      index += digraph != 0 ? 1 : 0;
      if (length < 2 || word[length - 1] != letter) {
        word[length++] = (byte) letter;
      }
    }
    return new String(word, 0, length, ISO_8859_1);
  }

  /** Returns the letter for which two letters stand, or 0. */
  private static char foldDigraph(int first, int second) {
    return switch (first << Byte.SIZE | second) {
      case 'p' << Byte.SIZE | 'h' -> 'f';
      case 'r' << Byte.SIZE | 'n' -> 'm';
      case 'v' << Byte.SIZE | 'v' -> 'w';
      case 'o' << Byte.SIZE | 'u' -> 'u';
      default -> 0;
    };
  }
}
