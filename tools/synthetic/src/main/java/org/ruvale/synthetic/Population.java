package org.ruvale.synthetic;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNullElse;

import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * A generated population: a deterministic function of these parameters. Person ids are 0 to {@code
 * personCount - 1}.
 */
public record Population(
    long personCount, long seed, List<String> sites, PopulationProfile profile) {
  /** The first start date of the initial load. */
  public static final LocalDate FIRST_DAY = LocalDate.of(2023, 1, 1);

  /** The last start date of the initial load. Daily batch n has the date n days later. */
  public static final LocalDate LAST_DAY = LocalDate.of(2025, 12, 31);

  /** Fourteen hospitals and three registries. */
  public static final List<String> DEFAULT_SITES = createSiteNames(17);

  public Population {
    // The benchmark's state of release 0.3.0 has no profile.
    profile = requireNonNullElse(profile, PopulationProfile.STANDARD);
    checkArgument(
        personCount >= 1 && personCount <= profile.getMaxPersonCount(),
        "personCount must be between 1 and %s, but is %s",
        profile.getMaxPersonCount(),
        personCount);
    checkArgument(
        !sites.isEmpty() && Set.copyOf(sites).size() == sites.size(),
        "sites must be a non-empty list of distinct names, but is %s",
        sites);
    for (String site : sites) {
      checkArgument(
          site.matches("[A-Za-z0-9][A-Za-z0-9_-]*") && !Set.of("truth", "causes").contains(site),
          "site name '%s' must consist of letters, digits, '-' and '_', and not be 'truth' or 'causes'",
          site);
    }
    sites = List.copyOf(sites);
  }

  /** Creates the standard population. */
  public Population(long personCount, long seed, List<String> sites) {
    this(personCount, seed, sites, PopulationProfile.STANDARD);
  }

  /**
   * Returns hospital-01, hospital-02 and so on; from six sites on, the last three are registries.
   */
  public static List<String> createSiteNames(int siteCount) {
    List<String> registries =
        siteCount < 6
            ? List.of()
            : List.of(
                SiteNetwork.CANCER_REGISTRY,
                SiteNetwork.DEATH_REGISTRY,
                SiteNetwork.DIABETES_REGISTRY);
    return Stream.concat(
            IntStream.rangeClosed(1, siteCount - registries.size())
                .mapToObj("hospital-%02d"::formatted),
            registries.stream())
        .toList();
  }

  /** Returns the number of chunks, which can be generated independently and in parallel. */
  public int getChunkCount() {
    return (int) Math.ceilDiv(personCount, profile.getChunkPersonCount());
  }

  /** Returns the records of up to 16,384 consecutive persons, by person and then by date. */
  public List<SyntheticRecord> generateChunk(int chunkIndex) {
    SiteNetwork network = new SiteNetwork(sites);
    List<SyntheticRecord> records = new ArrayList<>();
    long start = (long) chunkIndex * profile.getChunkPersonCount();
    long end = Math.min(personCount, start + profile.getChunkPersonCount());
    for (long id = start; id < end; id += HouseholdGroup.SIZE) {
      int groupSize = (int) Math.min(HouseholdGroup.SIZE, end - id);
      for (Person person :
          HouseholdGroup.generatePersons(
              Country.getCountry(personCount), seed, id / HouseholdGroup.SIZE, groupSize)) {
        records.addAll(PersonHistory.simulateHistory(person, network, this).getRecords());
      }
    }
    return records;
  }

  /** Streams the initial load chunk by chunk. The stream may be made parallel. */
  public Stream<SyntheticRecord> streamRecords() {
    return IntStream.range(0, getChunkCount()).mapToObj(this::generateChunk).flatMap(List::stream);
  }

  /**
   * Returns the rows of a later batch, across all sites: new records, corrections and withdrawals.
   *
   * @param batchNumber 1 for the first day after the initial load
   */
  public List<SyntheticRecord> generateDailyBatch(int batchNumber, int rowCount) {
    return new DailyBatch(this, batchNumber).generateRows(rowCount, site -> true);
  }

  /** Returns a later batch whose {@code rowCount} rows all belong to one site. */
  public List<SyntheticRecord> generateSiteBatch(int batchNumber, int rowCount, int siteIndex) {
    return new DailyBatch(this, batchNumber).generateRows(rowCount, site -> site == siteIndex);
  }

  /**
   * Returns the indexes of the sites for {@link #generateSiteBatch}. Registry entries are too rare
   * among EHR records to fill a batch.
   */
  public List<Integer> listBatchSites() {
    return profile == PopulationProfile.EHR
        ? new SiteNetwork(sites).listHospitals()
        : IntStream.range(0, sites.size()).boxed().toList();
  }

  Person generatePerson(long personId) {
    int position = (int) (personId % HouseholdGroup.SIZE);
    return HouseholdGroup.generatePersons(
            Country.getCountry(personCount), seed, personId / HouseholdGroup.SIZE, position + 1)
        .getLast();
  }
}
