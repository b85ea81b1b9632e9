package org.ruvale.synthetic;

import static org.ruvale.synthetic.Randomness.pickElement;

import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/**
 * Postal districts of unequal size along a coordinate in [0, 1). A larger population has more
 * districts and cities of the same sizes, and the same street names.
 */
final class Geography {
  private static final int STANDARD_DISTRICT_COUNT = 1500;

  /** The five-digit codes for each standard district, which also limit the scale. */
  private static final int POSTAL_CODE_INTERVAL = 59;

  private static final List<String> STREET_TYPES =
      List.of("Street", "Street", "Road", "Road", "Avenue", "Lane", "Drive", "Court", "Way");

  private final int scale;
  private final List<String> streetNames;
  private final WeightedSampler streetSampler;
  private final WeightedSampler districtSampler;
  private final String[] cities;
  private final String[] postalCodes;

  Geography(int scale) {
    this.scale = scale;
    RandomGenerator random = new SplittableRandom(1);
    NameComposer composer = new NameComposer("place-name-parts.txt");
    streetNames =
        Stream.generate(
                () -> composer.composeName(random) + " " + pickElement(random, STREET_TYPES))
            .distinct()
            .limit(4000)
            .toList();
    streetSampler = WeightedSampler.createZipf(streetNames.size());
    double[] districtSizes = new double[STANDARD_DISTRICT_COUNT * scale];
    cities = new String[districtSizes.length];
    postalCodes = new String[districtSizes.length];
    for (int district = 0; district < districtSizes.length; district++) {
      districtSizes[district] = Math.exp(0.65 * random.nextGaussian());
      // Cities get smaller along the coordinate: the first ones span dozens of districts.
      boolean startsCity =
          district == 0 || random.nextInt(STANDARD_DISTRICT_COUNT) < 20 + district / scale / 2;
      cities[district] = startsCity ? composer.composeName(random) : cities[district - 1];
      postalCodes[district] =
          Integer.toString(
              10_000
                  + POSTAL_CODE_INTERVAL * district / scale
                  + random.nextInt(POSTAL_CODE_INTERVAL / scale));
    }
    districtSampler = new WeightedSampler(districtSizes);
  }

  Address sampleAddress(RandomGenerator random) {
    return new Address(this, sampleStreet(random), random.nextDouble());
  }

  /** Returns the address after a move: 60% stay within about 15 districts, the rest go anywhere. */
  Address sampleDestination(double position, RandomGenerator random) {
    double distance =
        random.nextDouble() < 0.6 ? random.nextDouble(-0.01, 0.01) / scale : random.nextDouble();
    return new Address(this, sampleStreet(random), (position + distance + 1) % 1);
  }

  String getCity(double position) {
    return cities[districtSampler.getIndexAt(position)];
  }

  String getPostalCode(double position) {
    return postalCodes[districtSampler.getIndexAt(position)];
  }

  private String sampleStreet(RandomGenerator random) {
    int houseNumber = 1 + (int) (60 * random.nextExponential());
    return houseNumber + " " + streetNames.get(streetSampler.sampleIndex(random));
  }
}
