package org.ruvale.synthetic;

import de.siegmar.fastcsv.writer.CsvWriter;
import java.io.IOException;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.Map;

/** The name-frequency table of generated populations: the share of persons with each name. */
public final class NameFrequencies {
  private NameFrequencies() {}

  public static Map<String, Double> getFamilyNames() {
    return Country.STANDARD.familyNames().getFrequencies();
  }

  /** Returns the frequencies among persons of every sex. */
  public static Map<String, Double> getGivenNames() {
    Map<String, Double> frequencies = new LinkedHashMap<>();
    for (var distribution :
        new NameDistribution[] {Country.STANDARD.femaleNames(), Country.STANDARD.maleNames()}) {
      distribution
          .getFrequencies()
          .forEach((name, frequency) -> frequencies.merge(name, frequency / 2, Double::sum));
    }
    return frequencies;
  }

  /** Writes the CSV columns {@code kind} (given or family), {@code name} and {@code frequency}. */
  public static void writeTable(Path file) throws IOException {
    try (CsvWriter writer = CsvWriter.builder().build(file)) {
      writer.writeRecord("kind", "name", "frequency");
      getGivenNames().forEach((name, share) -> writer.writeRecord("given", name, share.toString()));
      getFamilyNames()
          .forEach((name, share) -> writer.writeRecord("family", name, share.toString()));
    }
  }
}
