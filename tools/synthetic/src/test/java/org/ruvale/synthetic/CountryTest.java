package org.ruvale.synthetic;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class CountryTest {
  @Test
  void postalCodesGrowWithThePopulation() {
    assertThat(countPostalCodes(1_000)).isEqualTo(1_500);
    assertThat(countPostalCodes(18_000_000)).isEqualTo(1_500);
    assertThat(countPostalCodes(72_000_000)).isEqualTo(6_000);
  }

  @Test
  void largerPopulationHasMoreRareNamesAndEquallyFrequentCommonNames() {
    Map<String, Double> standard = Country.STANDARD.familyNames().getFrequencies();
    Map<String, Double> large = Country.getCountry(72_000_000).familyNames().getFrequencies();

    assertThat(large).hasSize(2 * standard.size());
    for (String name : List.copyOf(standard.keySet()).subList(0, 10_000)) {
      assertThat(large.get(name)).isCloseTo(standard.get(name), withinPercentage(0.001));
    }
  }

  private static long countPostalCodes(long personCount) {
    Geography geography = Country.getCountry(personCount).geography();
    return IntStream.range(0, 400_000)
        .mapToObj(index -> geography.getPostalCode(index / 400_000.0))
        .distinct()
        .count();
  }
}
