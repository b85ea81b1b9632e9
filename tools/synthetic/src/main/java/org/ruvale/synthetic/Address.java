package org.ruvale.synthetic;

import java.util.random.RandomGenerator;

/**
 * A true address.
 *
 * @param position a coordinate in [0, 1) that determines the district and the nearest hospital
 */
record Address(Geography geography, String street, double position) {
  Address sampleDestination(RandomGenerator random) {
    return geography.sampleDestination(position, random);
  }

  String getCity() {
    return geography.getCity(position);
  }

  String getPostalCode() {
    return geography.getPostalCode(position);
  }
}
