package org.ruvale.synthetic;

import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/**
 * Assigns records to sites. The three default registries receive their registry entries; every
 * other site is a hospital, and the first hospital is 10 times as large as the last.
 */
final class SiteNetwork {
  static final String CANCER_REGISTRY = "registry-cancer";
  static final String DEATH_REGISTRY = "registry-death";
  static final String DIABETES_REGISTRY = "registry-diabetes";

  private final List<String> sites;
  private final int[] hospitals;
  private final WeightedSampler hospitalSampler;

  SiteNetwork(List<String> sites) {
    this.sites = sites;
    List<String> registries = List.of(CANCER_REGISTRY, DEATH_REGISTRY, DIABETES_REGISTRY);
    boolean onlyRegistries = registries.containsAll(sites);
    hospitals =
        IntStream.range(0, sites.size())
            .filter(index -> onlyRegistries || !registries.contains(sites.get(index)))
            .toArray();
    double lastRank = Math.max(1, hospitals.length - 1);
    hospitalSampler =
        new WeightedSampler(
            IntStream.range(0, hospitals.length)
                .mapToDouble(rank -> Math.pow(10, -rank / lastRank))
                .toArray());
  }

  List<Integer> listHospitals() {
    return IntStream.of(hospitals).boxed().toList();
  }

  int getNearestHospital(Address address) {
    return hospitals[hospitalSampler.getIndexAt(address.position())];
  }

  /** Returns a hospital other than {@code excludedSite}, unless that is the only one. */
  int sampleOtherHospital(int excludedSite, RandomGenerator random) {
    int site;
    do {
      site = hospitals[hospitalSampler.sampleIndex(random)];
    } while (site == excludedSite && hospitals.length > 1);
    return site;
  }

  /** Returns the registry's index, or the nearest hospital in a network without that registry. */
  int getRegistry(String name, Address address) {
    int site = sites.indexOf(name);
    return site >= 0 ? site : getNearestHospital(address);
  }
}
