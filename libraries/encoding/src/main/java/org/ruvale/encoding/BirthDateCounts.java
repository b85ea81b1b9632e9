package org.ruvale.encoding;

import static it.unimi.dsi.fastutil.HashCommon.murmurHash3;

import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.time.LocalDate;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * How many of a site's persons have each birth date, whatever the order of their rows. A row is a
 * new person if it shares neither name with a row of its date that sorts before it, so a misspelled
 * name adds nobody. That count saturates at the number of distinct names, so on a frequent date
 * each new pair of names is a person. Not thread-safe.
 */
public final class BirthDateCounts {
  /** From this many persons on a date, different persons often share one name. */
  private static final int MIN_FREQUENT_DATE_PERSONS = 32;

  /** The keys are permuted, so that sorting does not group the rows that share a name. */
  private final Int2ObjectMap<LongArrayList> nameKeysByDate = new Int2ObjectOpenHashMap<>();

  /**
   * What is counted of a row.
   *
   * @param date the birth date as the number yyyymmdd; 0 if it has no year or is a placeholder
   * @param nameKeys a hash of each name, the lower one in the upper half; 0 if nothing identifies
   *     the person
   */
  public record Entry(int date, long nameKeys) {}

  static Entry createEntry(Identity identity, NormalizedIdentity normalized) {
    // The normalized date is missing beside a placeholder name, and incomplete on 1 January.
    BirthDate date =
        DataQualityFlag.PLACEHOLDER_BIRTH_DATE.isSet(normalized.flags())
            ? BirthDate.MISSING
            : BirthDate.parse(identity.birthDate());
    int[] keys =
        hashNames(identity, normalized)
            .mapToInt(
                hash -> Long.hashCode(murmurHash3(hash + murmurHash3((long) date.toNumber()))))
            .sorted()
            .toArray();
    return new Entry(
        date.year() == 0 ? 0 : date.toNumber(),
        keys.length == 0
            ? 0
            : (long) keys[0] << Integer.SIZE | Integer.toUnsignedLong(keys[keys.length - 1]));
  }

  /**
   * Without a usable name, the patient number tells persons apart, or for an invented name the row.
   */
  private static LongStream hashNames(Identity identity, NormalizedIdentity normalized) {
    if (!normalized.given().isMissing() || !normalized.family().isMissing()) {
      return Stream.of(normalized.given(), normalized.family())
          .filter(name -> !name.isMissing())
          .mapToLong(name -> name.sound());
    }
    if (!NormalizedIdentity.isPlaceholderIdentifier(identity.patientId())) {
      return LongStream.of(identity.patientId().hashCode());
    }
    return DataQualityFlag.PLACEHOLDER_IDENTITY.isSet(normalized.flags())
        ? LongStream.of(identity.recordId().hashCode())
        : LongStream.empty();
  }

  /** Ignores a row without a name and a patient number, or without a year of birth. */
  public void addEntry(Entry entry) {
    if (entry.date() != 0 && entry.nameKeys() != 0) {
      nameKeysByDate
          .computeIfAbsent(entry.date(), (int _) -> new LongArrayList())
          .add(HashCommon.mix(entry.nameKeys()));
    }
  }

  /**
   * Returns the dates that the site enters for an unknown one. A date that most persons have is a
   * real one.
   */
  public Set<LocalDate> findDefaultDates() {
    Map<BirthDate, Integer> counts =
        List.copyOf(nameKeysByDate.keySet()).parallelStream()
            .collect(
                Collectors.toMap(
                    date -> new BirthDate(date / 10_000, date / 100 % 100, date % 100),
                    date -> countPersons(nameKeysByDate.get(date.intValue()))));
    long personCount = counts.values().stream().mapToLong(count -> count).sum();
    Map<Integer, Int2IntOpenHashMap> countsByYear = new HashMap<>();
    counts.forEach((date, count) -> {
      if (date.isComplete()) {
        countsByYear
            .computeIfAbsent(date.year(), _ -> new Int2IntOpenHashMap())
            .addTo(date.getMonthDay(), count);
      }
    });
    Set<LocalDate> defaultDates = new HashSet<>();
    TraitLearner.findFrequentDates(countsByYear).values().stream()
        .filter(dates -> dates.size() < TraitLearner.MIN_DEFAULT_MONTH_DAY_YEARS)
        .flatMap(List::stream)
        .filter(date -> date.isValid() && 2L * counts.getOrDefault(date, 0) <= personCount)
        .filter(date -> !isBareYear(date, counts))
        .forEach(date ->
            defaultDates.add(
                LocalDate.of(date.year(), date.getMonthDay() / 100, date.getMonthDay() % 100)));
    return defaultDates;
  }

  /** A site that enters 1 January for a known year does so in the adjacent years too. */
  private static boolean isBareYear(BirthDate date, Map<BirthDate, Integer> counts) {
    return date.getMonthDay() == 101
        && IntStream.of(date.year() - 1, date.year() + 1)
            .map(year -> counts.getOrDefault(new BirthDate(year, 1, 1), 0))
            .anyMatch(count -> 5L * count >= counts.getOrDefault(date, 0));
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
