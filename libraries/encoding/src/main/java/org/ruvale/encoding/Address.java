package org.ruvale.encoding;

import static org.ruvale.encoding.Fingerprints.hashBytes;
import static org.ruvale.encoding.Fingerprints.hashParts;

import it.unimi.dsi.fastutil.longs.LongSet;

/**
 * The features of an address, as {@link Fingerprints}. One typo spares the prefix or the suffix.
 *
 * @param region the first two characters of the postal code, which most moves keep
 * @param building the house number with the street
 * @param location the building, from as few typed characters as possible. Without a street, it is
 *     the postal code alone
 */
record Address(
    long houseNumber,
    long streetPrefix,
    long streetSuffix,
    long city,
    long postalCode,
    long region,
    long building,
    long location) {
  static final Address MISSING = new Address(0, 0, 0, 0, 0, 0, 0, 0);

  private static final LongSet PLACEHOLDERS =
      WordLists.splitToFingerprints(
          "unknown unk none null na nfa homeless nofixedabode nofixedaddress notknown"
              + " unknownaddress addressunknown xxx 0 0000 00000 99999 zz99 zz993vz zz993wz");
  private static final LongSet STREET_TYPES =
      WordLists.splitToFingerprints(
          "street st str strasse road rd avenue ave av lane ln drive dr court ct place pl close cl"
              + " crescent cres circuit cct circle cir boulevard blvd way terrace ter parkway pkwy"
              + " highway hwy square sq trail trl");
  private static final LongSet IGNORED_WORDS =
      WordLists.splitToFingerprints(
          "n s e w ne nw se sw north south east west the rue via calle de la");
  private static final LongSet UNIT_WORDS =
      WordLists.splitToFingerprints("apt apartment unit flat suite ste room");

  static Address parse(String street, String city, String postalCode) {
    var words = new Words(street);
    long houseNumber = Fingerprints.MISSING;
    byte[] name = new byte[words.getLength()];
    int length = 0;
    boolean nameEnded = false;
    if (!PLACEHOLDERS.contains(words.hashAll())) {
      for (int index = 0; index < words.getWordCount(); index++) {
        long word = words.hashWord(index);
        if (UNIT_WORDS.contains(word)) {
          index++;
        } else if (houseNumber == Fingerprints.MISSING && isHouseNumber(words, index)) {
          houseNumber = word;
        } else if (length > 0 && STREET_TYPES.contains(word)) {
          nameEnded = true;
        } else if (!nameEnded && !IGNORED_WORDS.contains(word)) {
          length = words.copyWord(index, name, length);
        }
      }
    }
    long streetPrefix = hashBytes(name, 0, Math.min(4, length));
    long building = hashParts(houseNumber, streetPrefix);
    var codeWords = new Words(postalCode);
    long code = hashUnlessPlaceholder(codeWords);
    boolean hasCode = code != Fingerprints.MISSING;
    return new Address(
        houseNumber,
        streetPrefix,
        hashBytes(name, Math.max(0, length - 4), length),
        hashUnlessPlaceholder(new Words(city)),
        code,
        hasCode ? codeWords.hashPrefix(2) : Fingerprints.MISSING,
        building,
        hasCode ? Fingerprints.selectPresent(hashParts(houseNumber, code), code) : building);
  }

  boolean isMissing() {
    return (houseNumber | streetPrefix | city | postalCode) == Fingerprints.MISSING;
  }

  /** Accepts "12" and "12b", but not the street names "12th" and "0ak". */
  private static boolean isHouseNumber(Words words, int index) {
    return words.isDigit(index, 0)
        && words.isDigit(index, Math.max(0, words.getWordLength(index) - 2));
  }

  private static long hashUnlessPlaceholder(Words words) {
    long fingerprint = words.hashAll();
    return PLACEHOLDERS.contains(fingerprint) ? Fingerprints.MISSING : fingerprint;
  }
}
