package org.ruvale.encoding;

import static it.unimi.dsi.fastutil.HashCommon.murmurHash3;

import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.time.LocalDate;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/**
 * How many of a site's persons have each birth date. A row is a new person if it shares neither
 * name with an earlier row of its date, so a misspelled name adds nobody. That count saturates at
 * the number of distinct names, so on a frequent date each new pair of names is a person. Not
 * thread-safe.
 */
public final class BirthDateCounts {
  /** From this many persons on a date, different persons often share one name. */
  private static final int MIN_FREQUENT_DATE_PERSONS = 32;

  private final IntSet nameKeys = new IntOpenHashSet();
  private final Map<BirthDate, Integer> personCounts = new HashMap<>();

  /** A row's birth date, and a hash of that date with each of its names. */
  public static final class Entry {
    private final BirthDate date;
    private final int[] nameKeys;

    private Entry(BirthDate date, int[] nameKeys) {
      this.date = date;
      this.nameKeys = nameKeys;
    }

    /** Hashes the date with both names, in either order. */
    private int computePairKey() {
      return murmurHash3(Arrays.stream(nameKeys).sum());
    }
  }

  /** Returns nothing for a row without a name or a year of birth. Thread-safe. */
  public static Optional<Entry> parseEntry(Identity identity) {
    NormalizedIdentity normalized = NormalizedIdentity.parse(identity, NameCounts.EMPTY);
    BirthDate date = normalized.birthDate();
    int[] nameKeys =
        Stream.of(normalized.given(), normalized.family())
            .filter(name -> !name.isMissing())
            .mapToInt(name ->
                Long.hashCode(murmurHash3(name.sound() + murmurHash3((long) date.toNumber()))))
            .toArray();
    return date.year() == 0 || nameKeys.length == 0
        ? Optional.empty()
        : Optional.of(new Entry(date, nameKeys));
  }

  public void addEntry(Entry entry) {
    countEntry(entry, nameKeys, personCounts);
  }

  /**
   * Returns the dates that the site enters for an unknown one, according to these counts together
   * with {@code newEntries}, which are not added. A date that most persons have is a real one.
   */
  public Set<LocalDate> findDefaultDates(Stream<Entry> newEntries) {
    IntSet newKeys = new IntOpenHashSet();
    Map<BirthDate, Integer> counts = new HashMap<>(personCounts);
    newEntries.forEachOrdered(entry -> countEntry(entry, newKeys, counts));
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
        .forEach(date ->
            defaultDates.add(
                LocalDate.of(date.year(), date.getMonthDay() / 100, date.getMonthDay() % 100)));
    return defaultDates;
  }

  private void countEntry(Entry entry, IntSet addedKeys, Map<BirthDate, Integer> counts) {
    boolean isNewPerson = addKey(entry.computePairKey(), addedKeys);
    if (isNewPerson && counts.getOrDefault(entry.date, 0) < MIN_FREQUENT_DATE_PERSONS) {
      for (int key : entry.nameKeys) {
        isNewPerson &= addKey(key, addedKeys);
      }
    }
    if (isNewPerson) {
      counts.merge(entry.date, 1, Integer::sum);
    }
  }

  private boolean addKey(int key, IntSet addedKeys) {
    return !nameKeys.contains(key) && addedKeys.add(key);
  }
}
