package org.ruvale.encoding;

import static it.unimi.dsi.fastutil.HashCommon.murmurHash3;
import static java.util.stream.Collectors.groupingBy;

import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToLongFunction;

/** Finds the {@link SiteTrait}s in a sample of one site's rows. Not thread-safe. */
final class TraitLearner {
  /** More birth years than the typos in one person's records give. */
  private static final int MIN_SHARED_IDENTIFIER_YEARS = 24;

  /** A default date has this many persons more than five times those of its year's next date. */
  private static final int MIN_DEFAULT_DATE_EXCESS = 10;

  static final int MIN_DEFAULT_MONTH_DAY_YEARS = 5;
  private static final int NEWBORN_YEARS = 5;
  private static final int MIN_TEMPORARY_NAME_PERSONS = 12;
  private static final int MIN_ALIAS_ROWS = 8;
  private static final int MIN_ALIAS_GIVEN_NAMES = 4;

  private static final int MIN_FREQUENT_PATIENT_ROWS = 6;

  /** One sampled row. Its birth date is missing if the built-in list has it. */
  private record Row(
      long person,
      long given,
      long givenSound,
      long family,
      BirthDate date,
      boolean hasListedDate) {}

  private final long stride;
  private final List<Row> rows = new ArrayList<>();

  /** The rows that share neither name with an earlier row of their birth date. */
  private final List<Row> persons = new ArrayList<>();

  private final LongSet namesAndDates = new LongOpenHashSet();

  /** For each patient number and extra identifier, the birth years of its rows, modulo 64. */
  private final Long2LongOpenHashMap yearMasks = new Long2LongOpenHashMap();

  private final List<IdentitySummary> summaries = new ArrayList<>();
  private final LongSet traits = new LongOpenHashSet();

  /** Creates a learner for a sample of one in {@code stride} rows. */
  TraitLearner(long stride) {
    this.stride = stride;
  }

  void addRow(Identity identity, NormalizedIdentity normalized) {
    BirthDate date = normalized.birthDate();
    long yearBit = 1L << (date.getShortYear() % Long.SIZE);
    long patientId = Fingerprints.hashText(identity.patientId());
    addIdentifier(patientId, yearBit);
    identity
        .extraIdentifiers()
        .forEach(text -> addIdentifier(Fingerprints.hashText(text), yearBit));
    if (DataQualityFlag.PLACEHOLDER_IDENTITY.isSet(normalized.flags())) {
      return;
    }
    var row =
        new Row(
            normalized.hashPerson(),
            normalized.given().firstWord(),
            normalized.given().sound(),
            normalized.family().firstWord(),
            date,
            DataQualityFlag.PLACEHOLDER_BIRTH_DATE.isSet(normalized.flags()));
    rows.add(row);
    summaries.add(IdentitySummary.summarizeIdentity(identity, normalized));
    boolean hasNewGiven = addName(normalized.given(), date);
    boolean hasNewFamily = addName(normalized.family(), date);
    if (hasNewGiven
        && hasNewFamily
        && date.year() != 0
        && (row.given | row.family) != Fingerprints.MISSING) {
      persons.add(row);
    }
  }

  /** Returns the {@link SiteTrait#toKey keys} of all traits. */
  LongSet findTraits() {
    yearMasks
        .long2LongEntrySet()
        .fastForEach(entry -> {
          if (Long.bitCount(entry.getLongValue()) >= MIN_SHARED_IDENTIFIER_YEARS) {
            addTrait(SiteTrait.SHARED_IDENTIFIER, entry.getLongKey());
          }
        });
    findDefaultDates();
    findHistoricalCohort();
    findTemporaryNames();
    findAliasNames();
    findRepeatedIdentities();
    return traits;
  }

  private void addIdentifier(long identifier, long yearBit) {
    yearMasks.mergeLong(identifier, yearBit, (left, right) -> left | right);
  }

  private boolean addName(Name name, BirthDate date) {
    return name.isMissing()
        || namesAndDates.add(name.sound() + murmurHash3((long) date.toNumber()));
  }

  private void findDefaultDates() {
    Map<Integer, Int2IntOpenHashMap> countsByYear = new HashMap<>();
    for (Row person : persons) {
      if (person.date.isComplete()) {
        countsByYear
            .computeIfAbsent(person.date.year(), _ -> new Int2IntOpenHashMap())
            .addTo(person.date.getMonthDay(), 1);
      }
    }
    findFrequentDates(countsByYear)
        .forEach((monthDay, dates) -> {
          if (dates.size() >= MIN_DEFAULT_MONTH_DAY_YEARS) {
            addTrait(SiteTrait.DEFAULT_MONTH_DAY, monthDay);
          } else {
            dates.forEach(date -> addTrait(SiteTrait.DEFAULT_DATE, date.toNumber()));
          }
        });
  }

  /** Returns, by month and day, the dates with far more persons than the others of their year. */
  static Map<Integer, List<BirthDate>> findFrequentDates(
      Map<Integer, Int2IntOpenHashMap> countsByYear) {
    Map<Integer, List<BirthDate>> datesByMonthDay = new HashMap<>();
    countsByYear.forEach((year, counts) -> {
      int[] sorted = counts.values().intStream().sorted().toArray();
      int minCount =
          MIN_DEFAULT_DATE_EXCESS + 5 * (sorted.length > 1 ? sorted[sorted.length - 2] : 0);
      counts
          .int2IntEntrySet()
          .fastForEach(entry -> {
            int monthDay = entry.getIntKey();
            if (entry.getIntValue() >= minCount) {
              datesByMonthDay
                  .computeIfAbsent(monthDay, _ -> new ArrayList<>())
                  .add(new BirthDate(year, monthDay / 100, monthDay % 100));
            }
          });
    });
    return datesByMonthDay;
  }

  /** Counts only complete dates, since a default date is often 1 January of an early year. */
  private void findHistoricalCohort() {
    List<Row> dated =
        persons.stream()
            .filter(person -> person.date.isComplete() && !hasDefaultDate(person))
            .toList();
    if (dated.stream().filter(person -> person.date.year() < BirthDate.MIN_LIVING_YEAR).count()
        > 0.05 * dated.size() + 2) {
      addTrait(SiteTrait.HISTORICAL_COHORT, 0);
    }
  }

  /** A convention names at least 1% of the youngest persons, and hardly anyone else. */
  private void findTemporaryNames() {
    var yearCounts = new Int2IntOpenHashMap();
    persons.forEach(person -> yearCounts.addTo(person.date.year(), 1));
    // Mistyped years are too rare to count as the latest.
    int latestYear =
        yearCounts
            .keySet()
            .intStream()
            .filter(year -> yearCounts.get(year) > 2 + 0.003 * persons.size())
            .max()
            .orElse(0);
    var counts = new Long2IntOpenHashMap();
    var youngCounts = new Long2IntOpenHashMap();
    for (Row person : persons) {
      counts.addTo(person.given, 1);
      if (person.date.year() > latestYear - NEWBORN_YEARS) {
        youngCounts.addTo(person.given, 1);
      }
    }
    int youngCount = youngCounts.values().intStream().sum();
    if (youngCount > 0.4 * persons.size()) {
      return;
    }
    youngCounts
        .long2IntEntrySet()
        .fastForEach(entry -> {
          int count = entry.getIntValue();
          if (entry.getLongKey() != Fingerprints.MISSING
              && count >= Math.max(MIN_TEMPORARY_NAME_PERSONS, 0.01 * youngCount)
              && count >= 0.9 * counts.get(entry.getLongKey())) {
            addTrait(SiteTrait.TEMPORARY_NAME, entry.getLongKey());
          }
        });
  }

  /** An alias has a default birth date far more often than other names do. */
  private void findAliasNames() {
    List<Row> undated = rows.stream().filter(this::hasDefaultDate).toList();
    if (undated.size() > rows.size() / 2) {
      return;
    }
    double minShare = Math.min(0.95, 0.3 + 5.0 * undated.size() / rows.size());
    var counts = new Long2IntOpenHashMap();
    rows.forEach(row -> counts.addTo(row.family, 1));
    undated.stream()
        .filter(row -> row.family != Fingerprints.MISSING)
        .collect(groupingBy(Row::family))
        .forEach((family, group) -> {
          if (group.size() >= Math.max(MIN_ALIAS_ROWS, minShare * counts.get((long) family))
              && countDistinct(group, Row::givenSound) >= MIN_ALIAS_GIVEN_NAMES) {
            addTrait(SiteTrait.ALIAS_NAME, family);
          }
        });
  }

  private void findRepeatedIdentities() {
    var counts = new Long2IntOpenHashMap();
    rows.stream().filter(row -> row.date.year() != 0).forEach(row -> counts.addTo(row.person, 1));
    counts
        .long2IntEntrySet()
        .fastForEach(entry -> {
          if (entry.getIntValue() > 1
              && entry.getIntValue() * stride >= MIN_FREQUENT_PATIENT_ROWS) {
            addTrait(SiteTrait.FREQUENT_PATIENT, entry.getLongKey());
          }
        });
    // The batches of earlier releases, and an evaluation in memory, have no list of their own.
    SharedIdentityCounts.findSharedIdentities(IdentitySummary.toRows(summaries), summaries.size())
        .forEach((long person) -> addTrait(SiteTrait.SHARED_IDENTITY, person));
  }

  private boolean hasDefaultDate(Row row) {
    return row.hasListedDate
        || (row.date.getMonthDay() == 0
            && row.date.year() != 0
            && row.date.year() < BirthDate.MIN_LIVING_YEAR
            && !traits.contains(SiteTrait.HISTORICAL_COHORT.toKey(0)))
        || traits.contains(SiteTrait.DEFAULT_DATE.toKey(row.date.toNumber()));
  }

  private void addTrait(SiteTrait trait, long value) {
    traits.add(trait.toKey(value));
  }

  private static long countDistinct(List<Row> group, ToLongFunction<Row> getValue) {
    return LongOpenHashSet.toSet(group.stream().mapToLong(getValue)).size();
  }
}
