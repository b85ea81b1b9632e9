package org.ruvale.linkage;

/** Comparison vectors with chosen levels, for names of the second frequency class. */
final class TestEvidence {
  static final LinkageModel LARGE_MODEL = LinkageModel.createDefault(18_000_000);
  static final int SAME_ADDRESS = 12;

  private TestEvidence() {}

  static int createEvidence(int given, int family, int date, int address) {
    return Evidence.GIVEN_NAME.packValue(addClass(given))
        | Evidence.FAMILY_NAME.packValue(addClass(family))
        | Evidence.BIRTH_DATE.packValue(date)
        | Evidence.ADDRESS.packValue(address)
        | Evidence.PRIVATE_ADDRESS.packValue(address > Evidence.DIFFERENT ? 1 : 0);
  }

  private static int addClass(int level) {
    return level * NameFrequency.CLASS_COUNT + (level > Evidence.DIFFERENT ? 1 : 0);
  }
}
