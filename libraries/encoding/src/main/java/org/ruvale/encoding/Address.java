package org.ruvale.encoding;

import static org.ruvale.encoding.Fingerprints.hashParts;
import static org.ruvale.encoding.Fingerprints.hashText;

import java.util.List;
import java.util.Set;

/**
 * The features of an address, as {@link Fingerprints}. One typo spares the prefix or the suffix.
 *
 * @param region the first two characters of the postal code, which most moves keep
 */
record Address(
    long houseNumber,
    long streetPrefix,
    long streetSuffix,
    long city,
    long postalCode,
    long region) {
  static final Address MISSING = new Address(0, 0, 0, 0, 0, 0);

  private static final Set<String> PLACEHOLDERS =
      WordLists.splitToSet(
          "unknown unk none null na nfa homeless nofixedabode nofixedaddress notknown"
              + " unknownaddress addressunknown xxx 0 0000 00000 99999 zz99 zz993vz zz993wz");
  private static final Set<String> STREET_TYPES =
      WordLists.splitToSet(
          "street st str strasse road rd avenue ave av lane ln drive dr court ct place pl close cl"
              + " crescent cres circuit cct circle cir boulevard blvd way terrace ter parkway pkwy"
              + " highway hwy square sq trail trl");
  private static final Set<String> IGNORED_WORDS =
      WordLists.splitToSet("n s e w ne nw se sw north south east west the rue via calle de la");
  private static final Set<String> UNIT_WORDS =
      WordLists.splitToSet("apt apartment unit flat suite ste room");

  static Address parse(String street, String city, String postalCode) {
    List<String> words = TextNormalizer.splitWords(street);
    String houseNumber = "";
    var name = new StringBuilder();
    boolean nameEnded = false;
    if (!PLACEHOLDERS.contains(TextNormalizer.concatenateWords(words))) {
      for (int index = 0; index < words.size(); index++) {
        String word = words.get(index);
        if (UNIT_WORDS.contains(word)) {
          index++;
        } else if (houseNumber.isEmpty() && isHouseNumber(word)) {
          houseNumber = word;
        } else if (STREET_TYPES.contains(word) && !name.isEmpty()) {
          nameEnded = true;
        } else if (!nameEnded && !IGNORED_WORDS.contains(word)) {
          name.append(word);
        }
      }
    }
    int length = name.length();
    String code = normalizePart(postalCode);
    return new Address(
        hashText(houseNumber),
        hashText(name.substring(0, Math.min(4, length))),
        hashText(name.substring(Math.max(0, length - 4))),
        hashText(normalizePart(city)),
        hashText(code),
        hashText(code.substring(0, Math.min(2, code.length()))));
  }

  /**
   * Returns a fingerprint of the building that needs as few typed characters as possible. Without a
   * street, it is the postal code alone.
   */
  long getLocation() {
    if (postalCode == Fingerprints.MISSING) {
      return getBuilding();
    }
    return houseNumber == Fingerprints.MISSING ? postalCode : hashParts(houseNumber, postalCode);
  }

  long getBuilding() {
    return hashParts(houseNumber, streetPrefix);
  }

  /** Accepts "12" and "12b", but not the street names "12th" and "0ak". */
  private static boolean isHouseNumber(String word) {
    return Character.isDigit(word.charAt(0))
        && Character.isDigit(word.charAt(Math.max(0, word.length() - 2)));
  }

  private static String normalizePart(String text) {
    String joined = TextNormalizer.joinWords(text);
    return PLACEHOLDERS.contains(joined) ? "" : joined;
  }
}
