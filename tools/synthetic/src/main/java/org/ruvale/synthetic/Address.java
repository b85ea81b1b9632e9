package org.ruvale.synthetic;

import static org.ruvale.synthetic.Randomness.pickElement;

import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/**
 * A true address in a fixed geography of 1,500 postal districts of unequal size.
 *
 * @param position a coordinate in [0, 1) that determines the district and the nearest hospital
 */
record Address(String street, double position) {
  private static final int DISTRICT_COUNT = 1500;
  private static final List<String> STREET_TYPES =
      List.of("Street", "Street", "Road", "Road", "Avenue", "Lane", "Drive", "Court", "Way");
  private static final List<String> STREET_NAMES;
  private static final WeightedSampler STREET_SAMPLER;
  private static final WeightedSampler DISTRICT_SAMPLER;
  private static final String[] CITIES = new String[DISTRICT_COUNT];
  private static final String[] POSTAL_CODES = new String[DISTRICT_COUNT];

  static {
    RandomGenerator random = new SplittableRandom(1);
    NameComposer composer = new NameComposer("place-name-parts.txt");
    STREET_NAMES =
        Stream.generate(
                () -> composer.composeName(random) + " " + pickElement(random, STREET_TYPES))
            .distinct()
            .limit(4000)
            .toList();
    STREET_SAMPLER = WeightedSampler.createZipf(STREET_NAMES.size());
    double[] districtSizes = new double[DISTRICT_COUNT];
    for (int district = 0; district < DISTRICT_COUNT; district++) {
      districtSizes[district] = Math.exp(0.65 * random.nextGaussian());
      // Cities get smaller along the coordinate: the first ones span dozens of districts.
      boolean startsCity = district == 0 || random.nextInt(DISTRICT_COUNT) < 20 + district / 2;
      CITIES[district] = startsCity ? composer.composeName(random) : CITIES[district - 1];
      POSTAL_CODES[district] = Integer.toString(10_000 + 59 * district + random.nextInt(59));
    }
    DISTRICT_SAMPLER = new WeightedSampler(districtSizes);
  }

  static Address sampleAddress(RandomGenerator random) {
    return new Address(sampleStreet(random), random.nextDouble());
  }

  /** Returns the address after a move: 60% stay within about 15 districts, the rest go anywhere. */
  Address sampleDestination(RandomGenerator random) {
    double distance =
        random.nextDouble() < 0.6 ? random.nextDouble(-0.01, 0.01) : random.nextDouble();
    return new Address(sampleStreet(random), (position + distance + 1) % 1);
  }

  String getCity() {
    return CITIES[DISTRICT_SAMPLER.getIndexAt(position)];
  }

  String getPostalCode() {
    return POSTAL_CODES[DISTRICT_SAMPLER.getIndexAt(position)];
  }

  private static String sampleStreet(RandomGenerator random) {
    int houseNumber = 1 + (int) (60 * random.nextExponential());
    return houseNumber + " " + STREET_NAMES.get(STREET_SAMPLER.sampleIndex(random));
  }
}
