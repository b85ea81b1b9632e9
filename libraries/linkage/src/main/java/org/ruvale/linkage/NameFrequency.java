package org.ruvale.linkage;

import com.google.common.primitives.ImmutableDoubleArray;

/**
 * The four frequency classes of each name field. They are the only statement about a name that is
 * comparable across blocks, so they are coarse: the first class holds all the common names.
 */
public enum NameFrequency {
  GIVEN(
      ImmutableDoubleArray.of(5e-3, 1e-3, 1e-4), ImmutableDoubleArray.of(8e-3, 2.2e-3, 4e-4, 7e-5)),
  FAMILY(
      ImmutableDoubleArray.of(8e-4, 1.2e-4, 2e-5),
      ImmutableDoubleArray.of(2.5e-3, 3.5e-4, 5e-5, 6e-6));

  public static final int CLASS_COUNT = 4;

  private final ImmutableDoubleArray lowerBounds;
  private final ImmutableDoubleArray typicalFrequencies;

  NameFrequency(ImmutableDoubleArray lowerBounds, ImmutableDoubleArray typicalFrequencies) {
    this.lowerBounds = lowerBounds;
    this.typicalFrequencies = typicalFrequencies;
  }

  /** Returns the class of a name that the fraction {@code frequency} of people carry. */
  public int getFrequencyClass(double frequency) {
    int frequencyClass = 0;
    while (frequencyClass < lowerBounds.length() && frequency < lowerBounds.get(frequencyClass)) {
      frequencyClass++;
    }
    return frequencyClass;
  }

  public double getTypicalFrequency(int frequencyClass) {
    return typicalFrequencies.get(frequencyClass);
  }
}
