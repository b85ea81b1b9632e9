package org.ruvale.encoding;

import static org.ruvale.encoding.Fingerprints.hashText;

import com.google.common.collect.ImmutableMap;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The features of a given or family name, as {@link Fingerprints}. Both fields get the same
 * features, so that swapped names still meet in a block.
 *
 * @param spelling the first word, with folded spelling
 * @param secondSpelling the second word without its particles, or empty
 * @param root the formal name of which the first word is a nickname, or else that word
 * @param secondWord the second of several words; missing for a single word
 * @param secondRoot the root of that word without its particles
 * @param soundCode the root's number in {@link SoundCodes}
 * @param initial the first letter of the root
 * @param ending the last two letters of the last word
 * @param head the first four letters of the root; a typo in a long name spares it or the tail
 * @param tail the last four letters of the last word
 * @param letters the multiset of all letters, folded into 22 bits
 * @param ordinal see {@link NameWords#ordinal}
 */
record Name(
    String spelling,
    String secondSpelling,
    long firstWord,
    long root,
    long secondWord,
    long secondRoot,
    long prefix,
    int soundCode,
    long initial,
    long ending,
    long head,
    long tail,
    int letters,
    int ordinal,
    NameWords.Kind kind) {
  static final Name MISSING = createMissing(0, NameWords.Kind.NAME);
  static final Name PLACEHOLDER = createMissing(0, NameWords.Kind.PLACEHOLDER);

  private static final Map<String, String> ROOTS = loadRoots();
  private static final int AFFIX_LETTERS = 4;

  // The bit of each letter from a to z, at its first and at any later occurrence. Frequent letters
  // have a bit of their own; rare letters and repetitions share. Folded letters do not occur.
  private static final String FIRST_BITS = "ab-defghijklmnop-qrstuvv--";
  private static final String REPEATED_BITS = "cj-fpbjbvbgugjku-bpkgjbj--";

  /**
   * Recent results, indexed by the hash of their text. Names are so skewed that most are found.
   * Threads may race on a slot, which is safe because its entries are immutable.
   */
  private static final @Nullable Parsed[] CACHE = new Parsed[1 << 16];

  private static final int MAX_CACHED_CHARACTERS = 40;

  private record Parsed(String text, Name name) {}

  static Name parse(String text) {
    if (text.length() > MAX_CACHED_CHARACTERS) {
      return fromWords(NameWords.parse(text));
    }
    int index = HashCommon.mix(text.hashCode()) & (CACHE.length - 1);
    Parsed parsed = CACHE[index];
    if (parsed == null || !parsed.text.equals(text)) {
      parsed = new Parsed(text, fromWords(NameWords.parse(text)));
      CACHE[index] = parsed;
    }
    return parsed.name;
  }

  /** Creates a name of one word, whose spelling is folded already. */
  static Name fromSpelling(String spelling) {
    return fromWords(new NameWords(List.of(spelling), "", 0, NameWords.Kind.NAME));
  }

  private static Name fromWords(NameWords parsed) {
    List<String> words = parsed.words();
    if (words.isEmpty()) {
      return createMissing(parsed.ordinal(), parsed.kind());
    }
    boolean compound = words.size() > 1;
    String first = words.getFirst();
    String root = ROOTS.getOrDefault(first, first);
    String last = compound ? words.getLast() : root;
    String bareSecond = parsed.bareSecondWord();
    return new Name(
        first,
        bareSecond,
        hashText(first),
        hashText(root),
        hashText(compound ? words.get(1) : ""),
        hashText(compound ? ROOTS.getOrDefault(bareSecond, bareSecond) : ""),
        hashText(first.substring(0, Math.min(3, first.length()))),
        SoundCodes.computeCode(root),
        hashText(root.substring(0, 1)),
        hashText(last.substring(last.length() - 2)),
        hashText(root.substring(0, Math.min(AFFIX_LETTERS, root.length()))),
        hashText(last.substring(Math.max(0, last.length() - AFFIX_LETTERS))),
        foldLetters(TextNormalizer.concatenateWords(words)),
        parsed.ordinal(),
        parsed.kind());
  }

  static Name createMissing(int ordinal, NameWords.Kind kind) {
    return new Name("", "", 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, ordinal, kind);
  }

  /** Returns the folded spellings of the built-in formal names and nicknames. */
  static Set<String> getKnownSpellings() {
    return ROOTS.keySet();
  }

  /** Returns this name as it was typed, but with the roots and blocking features of other words. */
  Name withRootsOf(Name other, long otherSecondRoot) {
    return new Name(
        spelling,
        secondSpelling,
        firstWord,
        other.root,
        secondWord,
        otherSecondRoot,
        prefix,
        other.soundCode,
        other.initial,
        other.ending,
        other.head,
        other.tail,
        letters,
        ordinal,
        kind);
  }

  /** Returns the fingerprint of the root's Soundex code. */
  long sound() {
    return SoundCodes.getFingerprint(soundCode);
  }

  boolean isMissing() {
    return firstWord == Fingerprints.MISSING;
  }

  boolean isPlaceholder() {
    return kind == NameWords.Kind.PLACEHOLDER;
  }

  boolean isCompound() {
    return secondWord != Fingerprints.MISSING;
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
        roots.putIfAbsent(NameWords.foldSpelling(name), NameWords.foldSpelling(group.getFirst()));
      }
    }
    return ImmutableMap.copyOf(roots);
  }
}
