package org.ruvale.encoding;

import com.google.common.base.Ascii;
import com.google.common.base.CharMatcher;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;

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
  private static final CharMatcher DIGITS = CharMatcher.inRange('0', '9');
  private static final String DIGIT_LETTERS = "olseasbtbg";
  private static final String FOLDED_LETTERS = "abkdefghijklmnopkrstuvwxis";

  static NameWords parse(String text) {
    List<String> rawWords = TextNormalizer.splitWords(text);
    if (AMBIGUOUS_WORDS.contains(text.strip())) {
      return groupWords(rawWords, Kind.AMBIGUOUS);
    }
    String joined = TextNormalizer.concatenateWords(rawWords);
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
    NameWords bare =
        groupWords(TextNormalizer.splitWords(REMARK.matcher(text).replaceAll("")), Kind.NAME);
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
    return TextNormalizer.splitWords(WORD_BOUNDARY.matcher(text).replaceAll(" "));
  }

  /** Accepts "BG", "BB" and "NB" as the first word, and "RN" (recién nacido). */
  private static boolean isNewbornCode(List<String> pieces) {
    return !pieces.isEmpty() && NEWBORN_CODES.contains(pieces.getFirst());
  }

  /** Returns the birth order after a newborn's family name, as in "Smith B", or 0. */
  static int findTrailingBirthOrder(String text) {
    List<String> words = TextNormalizer.splitWords(text);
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
    if (DIGITS.matchesAllOf(word)) {
      return "";
    }
    String replaced =
        word.replace("ph", "f").replace("rn", "m").replace("vv", "w").replace("ou", "u");
    char[] folded = new char[replaced.length()];
    int length = 0;
    for (int index = 0; index < replaced.length(); index++) {
      char character = replaced.charAt(index);
      char letter =
          character <= '9'
              ? DIGIT_LETTERS.charAt(character - '0')
              : FOLDED_LETTERS.charAt(character - 'a');
      if (length < 2 || folded[length - 1] != letter) {
        folded[length++] = letter;
      }
    }
    return new String(folded, 0, length);
  }
}
