package org.ruvale.encoding;

import static com.google.common.collect.ImmutableSet.toImmutableSet;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.ruvale.encoding.Fingerprints.hashBytes;
import static org.ruvale.encoding.Fingerprints.hashText;

import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.List;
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

  /** By the fingerprint of a folded spelling. */
  private static final Long2ObjectMap<byte[]> ROOTS = loadRoots();

  private static final byte[] NO_LETTERS = {};
  private static final int AFFIX_LETTERS = 4;

  // The bit of each letter from a to z, at its first and at any later occurrence. Frequent letters
  // have a bit of their own; rare letters and repetitions share. Folded letters do not occur.
  private static final String FIRST_BITS = "ab-defghijklmnop-qrstuvv--";
  private static final String REPEATED_BITS = "cj-fpbjbvbgugjku-bpkgjbj--";

  /**
   * Recent results, indexed by the hash of their text. Plain words are not cached, since parsing
   * them costs less than the lookup's cache misses. Threads may race on a slot, which is safe
   * because its entries are immutable.
   */
  private static final @Nullable Parsed[] CACHE = new Parsed[1 << 14];

  private static final int MAX_CACHED_CHARACTERS = 40;

  private record Parsed(String text, Name name) {}

  static Name parse(String text) {
    NameWords words = NameWords.parsePlainWords(text);
    return words != null ? fromWords(words) : parseWithCache(text);
  }

  private static Name parseWithCache(String text) {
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
    byte[] first = words.getFirst().getBytes(ISO_8859_1);
    long firstWord = hashBytes(first, 0, first.length);
    byte[] root = findRoot(firstWord, first);
    byte[] last = compound ? words.getLast().getBytes(ISO_8859_1) : root;
    String bareSecond = parsed.bareSecondWord();
    byte[] secondRoot =
        compound ? findRoot(hashText(bareSecond), bareSecond.getBytes(ISO_8859_1)) : NO_LETTERS;
    return new Name(
        words.getFirst(),
        bareSecond,
        firstWord,
        hashBytes(root, 0, root.length),
        compound ? hashText(words.get(1)) : Fingerprints.MISSING,
        hashBytes(secondRoot, 0, secondRoot.length),
        hashBytes(first, 0, Math.min(3, first.length)),
        SoundCodes.computeCode(root),
        hashBytes(root, 0, 1),
        hashBytes(last, last.length - 2, last.length),
        hashBytes(root, 0, Math.min(AFFIX_LETTERS, root.length)),
        hashBytes(last, Math.max(0, last.length - AFFIX_LETTERS), last.length),
        foldLetters(compound ? String.join("", words).getBytes(ISO_8859_1) : first),
        parsed.ordinal(),
        parsed.kind());
  }

  private static byte[] findRoot(long fingerprint, byte[] word) {
    byte[] root = ROOTS.get(fingerprint);
    return root == null ? word : root;
  }

  static Name createMissing(int ordinal, NameWords.Kind kind) {
    return new Name("", "", 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, ordinal, kind);
  }

  /** Returns the folded spellings of the built-in formal names and nicknames. */
  static Set<String> getKnownSpellings() {
    return readNicknameGroups().stream().flatMap(List::stream).collect(toImmutableSet());
  }

  /** Returns whether the first word is one of {@link #getKnownSpellings}. */
  boolean hasKnownSpelling() {
    return ROOTS.containsKey(firstWord);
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

  /** Returns whether the text had no word, birth order or placeholder. */
  boolean isEmpty() {
    return isMissing() && ordinal == 0 && kind == NameWords.Kind.NAME;
  }

  boolean isPlaceholder() {
    return kind == NameWords.Kind.PLACEHOLDER;
  }

  boolean isCompound() {
    return secondWord != Fingerprints.MISSING;
  }

  private static int foldLetters(byte[] letters) {
    int seen = 0;
    int bits = 0;
    for (byte character : letters) {
      int letter = character - 'a';
      String table = (seen & 1 << letter) == 0 ? FIRST_BITS : REPEATED_BITS;
      bits ^= 1 << (table.charAt(letter) - 'a');
      seen |= 1 << letter;
    }
    return bits;
  }

  private static Long2ObjectMap<byte[]> loadRoots() {
    Long2ObjectMap<byte[]> roots = new Long2ObjectOpenHashMap<>();
    for (List<String> group : readNicknameGroups()) {
      byte[] root = group.getFirst().getBytes(ISO_8859_1);
      group.forEach(spelling -> roots.putIfAbsent(hashText(spelling), root));
    }
    return roots;
  }

  /** Returns the folded spellings of each formal name and then its nicknames. */
  private static List<List<String>> readNicknameGroups() {
    return WordLists.readLines("nicknames.txt").stream()
        .map(group -> group.stream().map(NameWords::foldSpelling).toList())
        .toList();
  }
}
