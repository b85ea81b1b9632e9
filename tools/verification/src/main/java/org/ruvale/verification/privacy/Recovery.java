package org.ruvale.verification.privacy;

import java.util.Arrays;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The percentages of all records for which a guess equals the value as it was typed.
 *
 * @param identities all three fields are right, or the guess names the right listed person
 * @param identityPrecision the percentage of the named listed persons that are right
 */
record Recovery(
    double familyNames,
    double givenNames,
    double birthDates,
    double identities,
    @Nullable Double identityPrecision) {

  /** Scores {@code guesses}, and {@code fallback} wherever they have none. */
  static Recovery scoreGuesses(Plaintext truth, Guesses guesses, Guesses fallback) {
    int recordCount = truth.getRecordCount();
    byte[] masks = new byte[recordCount];
    IntStream.range(0, recordCount)
        .parallel()
        .forEach(record -> masks[record] = findRecoveredFields(truth, record, guesses, fallback));
    double[] fields =
        Arrays.stream(Field.values())
            .mapToLong(
                field -> countRecords(truth, record -> (masks[record] >> field.ordinal() & 1) != 0))
            .mapToDouble(count -> toPercent(count, recordCount))
            .toArray();
    int allFields = (1 << fields.length) - 1;
    IntPredicate isRightPerson = record -> guesses.guessPerson(record) == truth.getPersonId(record);
    long namedCount = countRecords(truth, record -> guesses.guessPerson(record) >= 0);
    return new Recovery(
        fields[Field.FAMILY_NAME.ordinal()],
        fields[Field.GIVEN_NAME.ordinal()],
        fields[Field.BIRTH_DATE.ordinal()],
        toPercent(
            countRecords(truth, isRightPerson.or(record -> masks[record] == allFields)),
            recordCount),
        namedCount == 0 ? null : toPercent(countRecords(truth, isRightPerson), namedCount));
  }

  /** Returns a percentage with three decimals. */
  static double toPercent(long count, long total) {
    return Math.round(1e5 * count / Math.max(1, total)) / 1e3;
  }

  static long countRecords(Plaintext truth, IntPredicate predicate) {
    return IntStream.range(0, truth.getRecordCount()).parallel().filter(predicate).count();
  }

  private static byte findRecoveredFields(
      Plaintext truth, int record, Guesses guesses, Guesses fallback) {
    int mask = 0;
    for (Field field : Field.values()) {
      String guess = guesses.guessValue(record, field);
      if (truth
          .getValue(record, field)
          .equals(guess != null ? guess : fallback.guessValue(record, field))) {
        mask |= 1 << field.ordinal();
      }
    }
    return (byte) mask;
  }
}
