package org.ruvale.encoding;

import static it.unimi.dsi.fastutil.HashCommon.murmurHash3;

import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * How many of a site's persons have each birth date, whatever the order of their rows. A row is a
 * new person if it shares neither name with a row of its date that sorts before it, so a misspelled
 * name adds nobody. That count saturates at the number of distinct names, so on a frequent date
 * each new pair of names is a person. Not thread-safe.
 */
final class BirthDateCounts {
  /** From this many persons on a date, different persons often share one name. */
  private static final int MIN_FREQUENT_DATE_PERSONS = 32;

  private final int[][] datesByPartition = new int[DatePartitions.COUNT][0];
  private final Int2IntOpenHashMap personCounts = new Int2IntOpenHashMap();

  private interface NameKeyVisitor {
    void visitRow(int date, long nameKeys);
  }

  /**
   * Returns, as numbers yyyymmdd, the dates that the site enters for an unknown one. A date that
   * most persons have is a real one.
   */
  IntSet findDefaultDates() {
    long personCount = 0;
    Map<Integer, Int2IntOpenHashMap> countsByYear = new HashMap<>();
    for (Int2IntMap.Entry entry : personCounts.int2IntEntrySet()) {
      int number = entry.getIntKey();
      var date = new BirthDate(number / 10_000, number / 100 % 100, number % 100);
      personCount += entry.getIntValue();
      if (date.isComplete()) {
        countsByYear
            .computeIfAbsent(date.year(), _ -> new Int2IntOpenHashMap())
            .addTo(date.getMonthDay(), entry.getIntValue());
      }
    }
    long maxCount = personCount / 2;
    return IntOpenHashSet.toSet(
        TraitLearner.findFrequentDates(countsByYear).values().stream()
            .filter(dates -> dates.size() < TraitLearner.MIN_DEFAULT_MONTH_DAY_YEARS)
            .flatMap(List::stream)
            .filter(date -> date.isValid() && getPersonCount(date) <= maxCount && !isBareYear(date))
            .mapToInt(BirthDate::toNumber));
  }

  /**
   * Replaces the counts of one of the {@link DatePartitions}.
   *
   * @param sharedIdentities the identities whose persons differ only in their patient numbers
   */
  void replacePartition(int partition, IdentitySummary.Rows rows, LongSet sharedIdentities) {
    for (int date : datesByPartition[partition]) {
      personCounts.remove(date);
    }
    Int2ObjectMap<LongArrayList> keysByDate = new Int2ObjectOpenHashMap<>();
    forEachNameKey(
        rows,
        sharedIdentities,
        (date, nameKeys) ->
            keysByDate.computeIfAbsent(date, (int _) -> new LongArrayList()).add(nameKeys));
    keysByDate.forEach((date, keys) -> personCounts.put((int) date, countPersons(keys)));
    datesByPartition[partition] = keysByDate.keySet().toIntArray();
  }

  /**
   * Passes a key for each name of a row, the lower one in the upper half. The pair is permuted, so
   * that sorting does not group the rows that share a name. Without a usable name, the patient hash
   * tells persons apart. Skips a row without that too, or without a year of birth.
   */
  private static void forEachNameKey(
      IdentitySummary.Rows rows, LongSet sharedIdentities, NameKeyVisitor visitor) {
    rows.forEachRow((nameAndDate, details) -> {
      int given = IdentitySummary.getGivenCode(nameAndDate);
      int family = IdentitySummary.getFamilyCode(nameAndDate);
      if ((given | family) == SoundCodes.MISSING
          || (!sharedIdentities.isEmpty()
              && sharedIdentities.contains(IdentitySummary.getIdentityKey(nameAndDate, details)))) {
        given = IdentitySummary.getPatientHash(details);
        family = given;
      }
      int date = IdentitySummary.getDateNumber(nameAndDate);
      if (date != 0 && (given | family) != 0) {
        int first = murmurHash3(date) + (given == 0 ? family : given);
        int second = murmurHash3(date) + (family == 0 ? given : family);
        long pair =
            (long) Math.min(first, second) << Integer.SIZE
                | Integer.toUnsignedLong(Math.max(first, second));
        visitor.visitRow(date, HashCommon.mix(pair));
      }
    });
  }

  /** A site that enters 1 January for a known year does so in the adjacent years too. */
  private boolean isBareYear(BirthDate date) {
    return date.isFirstOfJanuary()
        && IntStream.of(date.year() - 1, date.year() + 1)
            .map(year -> getPersonCount(new BirthDate(year, 1, 1)))
            .anyMatch(count -> 5L * count >= getPersonCount(date));
  }

  private int getPersonCount(BirthDate date) {
    return personCounts.get(date.toNumber());
  }

  private static int countPersons(LongArrayList nameKeys) {
    nameKeys.unstableSort(null);
    IntSet seenKeys = new IntOpenHashSet();
    int personCount = 0;
    for (int index = 0; index < nameKeys.size(); index++) {
      long pair = HashCommon.invMix(nameKeys.getLong(index));
      boolean isNewPerson = index == 0 || nameKeys.getLong(index) != nameKeys.getLong(index - 1);
      if (isNewPerson && personCount < MIN_FREQUENT_DATE_PERSONS) {
        int firstKey = (int) (pair >> Integer.SIZE);
        int secondKey = (int) pair;
        isNewPerson = !seenKeys.contains(firstKey) && !seenKeys.contains(secondKey);
        seenKeys.add(firstKey);
        seenKeys.add(secondKey);
      }
      personCount += isNewPerson ? 1 : 0;
    }
    return personCount;
  }
}
