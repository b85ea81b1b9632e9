package org.ruvale.encoding;

import static org.ruvale.encoding.Fingerprints.hashText;

import com.google.common.base.CharMatcher;
import com.google.common.collect.ImmutableMap;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.commons.codec.language.Soundex;
import org.jspecify.annotations.Nullable;

/**
 * The features of a given or family name, as {@link Fingerprints}. Both fields get the same
 * features, so that swapped names still meet in a block.
 *
 * @param spelling the first word, with folded spelling
 * @param root the formal name of which the first word is a nickname, or else that word
 * @param sound the Soundex code of the root
 * @param initial the first letter of the root
 * @param ending the last two letters of the last word
 * @param head the first four letters of the root; a typo in a long name spares it or the tail
 * @param tail the last four letters of the last word
 * @param letters the multiset of all letters, folded into 22 bits
 * @param placeholder whether the text was on the stop list
 */
record Name(
    String spelling,
    long firstWord,
    long root,
    long prefix,
    long sound,
    long initial,
    long ending,
    long head,
    long tail,
    int letters,
    boolean placeholder) {
  static final Name MISSING = new Name("", 0, 0, 0, 0, 0, 0, 0, 0, 0, false);
  static final Name PLACEHOLDER = new Name("", 0, 0, 0, 0, 0, 0, 0, 0, 0, true);

  private static final Set<String> PLACEHOLDER_WORDS =
      WordLists.splitToSet(
          "unknown unk unkown unidentified unnamed anonymous anon noname none null nil missing"
              + " notknown notgiven notstated notavailable test testpatient patient dummy trauma"
              + " baby babyboy babygirl boy girl infant newborn twin male female refused withheld"
              + " confidential redacted firstname lastname surname fnu lnu nn xx xxx xxxx zz zzz"
              + " zzzz zztest unbekannt inconnu inconnue desconocido desconocida onbekend");
  private static final Set<String> TITLES =
      WordLists.splitToSet("mr mrs ms miss dr prof sir dame rev jr sr jnr snr ii iii iv");
  private static final Set<String> PARTICLES =
      WordLists.splitToSet("van von der den de del della di da dos du la le el al bin mc mac st");
  private static final Map<String, String> ROOTS = loadRoots();

  private static final int AFFIX_LETTERS = 4;
  private static final String DIGIT_LETTERS = "olseasbtbg";
  private static final String FOLDED_LETTERS = "abkdefghijklmnopkrstuvwxis";

  // The bit of each letter from a to z, at its first and at any later occurrence. Frequent letters
  // have a bit of their own; rare letters and repetitions share. Folded letters do not occur.
  private static final String FIRST_BITS = "ab-defghijklmnop-qrstuvv--";
  private static final String REPEATED_BITS = "cj-fpbjbvbgugjku-bpkgjbj--";

  /**
   * Recent results, indexed by the hash of their text. Names are so skewed that most are found.
   * Threads may race on a slot, which is safe because its entries are immutable.
   */
  private static final @Nullable Parsed[] CACHE = new Parsed[1 << 14];

  private static final int MAX_CACHED_CHARACTERS = 40;

  private record Parsed(String text, Name name) {}

  static Name parse(String text) {
    if (text.length() > MAX_CACHED_CHARACTERS) {
      return parseUncached(text);
    }
    int index = HashCommon.mix(text.hashCode()) & (CACHE.length - 1);
    Parsed parsed = CACHE[index];
    if (parsed == null || !parsed.text.equals(text)) {
      parsed = new Parsed(text, parseUncached(text));
      CACHE[index] = parsed;
    }
    return parsed.name;
  }

  private static Name parseUncached(String text) {
    List<String> rawWords = TextNormalizer.splitWords(text);
    if (PLACEHOLDER_WORDS.contains(TextNormalizer.concatenateWords(rawWords))
        || (!rawWords.isEmpty() && PLACEHOLDER_WORDS.contains(rawWords.getFirst()))
        || text.strip().equalsIgnoreCase("n/a")) {
      return PLACEHOLDER;
    }
    List<String> words = groupWords(rawWords);
    if (words.isEmpty()) {
      return MISSING;
    }
    return fromWords(words);
  }

  /** Creates a name from at least one word, each with folded spelling. */
  static Name fromWords(List<String> words) {
    String first = words.getFirst();
    String root = ROOTS.getOrDefault(first, first);
    String last = words.size() == 1 ? root : words.getLast();
    return new Name(
        first,
        hashText(first),
        hashText(root),
        hashText(first.substring(0, Math.min(3, first.length()))),
        hashText(Soundex.US_ENGLISH.soundex(root)),
        hashText(root.substring(0, 1)),
        hashText(last.substring(last.length() - 2)),
        hashText(root.substring(0, Math.min(AFFIX_LETTERS, root.length()))),
        hashText(last.substring(Math.max(0, last.length() - AFFIX_LETTERS))),
        foldLetters(TextNormalizer.concatenateWords(words)),
        false);
  }

  /** Returns the folded spellings of the built-in formal names and nicknames. */
  static Set<String> getKnownSpellings() {
    return ROOTS.keySet();
  }

  /**
   * Returns this name as it was typed, but with the root and blocking features of {@code other}.
   */
  Name withRootOf(Name other) {
    return new Name(
        spelling,
        firstWord,
        other.root,
        prefix,
        other.sound,
        other.initial,
        other.ending,
        other.head,
        other.tail,
        letters,
        placeholder);
  }

  boolean isMissing() {
    return firstWord == Fingerprints.MISSING;
  }

  /** Drops titles and initials, and joins particles such as "van" to the following word. */
  private static List<String> groupWords(List<String> rawWords) {
    var words = new ArrayList<String>(rawWords.size());
    String pending = "";
    for (int index = 0; index < rawWords.size(); index++) {
      String word = rawWords.get(index);
      boolean last = index == rawWords.size() - 1;
      if (!last && (PARTICLES.contains(word) || word.equals("o"))) {
        pending += word;
      } else if (word.length() > 1 && !TITLES.contains(word)) {
        String folded = foldSpelling(pending + word);
        if (folded.length() > 1) {
          words.add(folded);
        }
        pending = "";
      }
    }
    return words;
  }

  /** Unifies spellings of one sound, and reads digits as the letters that scanners confuse. */
  private static String foldSpelling(String word) {
    if (CharMatcher.inRange('0', '9').matchesAllOf(word)) {
      return "";
    }
    String replaced = word.replace("ph", "f").replace("rn", "m").replace("vv", "w");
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

  private static int foldLetters(String letters) {
    int seen = 0;
    int bits = 0;
    for (int index = 0; index < letters.length(); index++) {
      int letter = letters.charAt(index) - 'a';
      String table = (seen & 1 << letter) == 0 ? FIRST_BITS : REPEATED_BITS;
      bits ^= 1 << (table.charAt(letter) - 'a');
      seen |= 1 << letter;
    }
    return bits;
  }

  private static Map<String, String> loadRoots() {
    var roots = new HashMap<String, String>();
    for (List<String> group : WordLists.readLines("nicknames.txt")) {
      for (String name : group) {
        roots.putIfAbsent(foldSpelling(name), foldSpelling(group.getFirst()));
      }
    }
    return ImmutableMap.copyOf(roots);
  }
}
