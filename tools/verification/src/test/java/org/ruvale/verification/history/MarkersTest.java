package org.ruvale.verification.history;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.github.luben.zstd.Zstd;
import com.google.common.primitives.Bytes;
import java.io.IOException;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.ruvale.config.NodeDescriptor;
import org.ruvale.config.Role;
import org.ruvale.synthetic.Population;
import org.ruvale.synthetic.SyntheticRecord;

class MarkersTest {
  private static final List<String> SITES = Population.createSiteNames(2);

  private final PlantedRecords planted = new PlantedRecords(1, SITES);
  private final List<Event.Sighting> sightings = new ArrayList<>();
  private final byte[] plantedLines =
      String.join("", planted.createLines("hospital-01", new SplittableRandom(1))).getBytes(UTF_8);

  @Test
  void findsMarkersThatSpanWrites() throws IOException {
    try (OutputStream scanner = openScanner(Role.GATEWAY, "gateway")) {
      for (int offset = 0; offset < plantedLines.length; offset++) {
        scanner.write(plantedLines, offset, 1);
      }
    }
    assertThat(sightings)
        .extracting(Event.Sighting::kind)
        .containsOnly(Markers.Kind.IDENTIFIER, Markers.Kind.CLINICAL_VALUE);
    assertThat(SeparationCheck.findViolations(sightings)).hasSameSizeAs(sightings);
  }

  @Test
  void findsMarkersInACompressedFrameBetweenOtherBytes() throws IOException {
    try (OutputStream scanner = openScanner(Role.SHUFFLER, "shuffler")) {
      scanner.write(Bytes.concat(new byte[5], Zstd.compress(plantedLines), new byte[9]));
    }
    assertThat(sightings)
        .extracting(Event.Sighting::kind)
        .containsOnly(Markers.Kind.IDENTIFIER, Markers.Kind.CLINICAL_VALUE);
  }

  @Test
  void aSiteMaySeeOnlyItsOwnIdentifiers() throws IOException {
    try (OutputStream scanner = openScanner(Role.SITE, "hospital-01")) {
      scanner.write(plantedLines);
    }
    assertThat(SeparationCheck.findViolations(sightings)).isEmpty();
    try (OutputStream scanner = openScanner(Role.SITE, "hospital-02")) {
      scanner.write(plantedLines);
    }
    assertThat(SeparationCheck.findViolations(sightings)).hasSize(1);
  }

  @Test
  void generatedRecordsHaveNoMarker() throws IOException {
    try (OutputStream scanner = openScanner(Role.LINKER, "linker")) {
      for (SyntheticRecord record : new Population(5000, 1, SITES).generateChunk(0)) {
        scanner.write(record.formatCsvLine().getBytes(UTF_8));
      }
    }
    assertThat(sightings).isEmpty();
  }

  private OutputStream openScanner(Role role, String organization) {
    return new Markers(planted, sightings::add)
        .openScanner(
            new NodeDescriptor(organization + "-1", role, organization, "localhost", 0),
            Markers.Channel.MESSAGE,
            "test");
  }
}
