package org.ruvale.verification.history;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Splitter;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.ruvale.synthetic.Population;
import org.ruvale.synthetic.SyntheticRecord;

/**
 * Records whose identifiers and medication are markers. Each batch assigns some of them to other
 * planted identities or withdraws them, so that persons merge and split in a known way.
 */
final class PlantedRecords {
  private static final int IDENTITY_COUNT = 40;
  private static final int RECORDS_PER_SITE = 48;
  private static final int ROWS_PER_BATCH = 12;
  private static final String RECORD_ID_PREFIX = "planted-";
  private static final Splitter CELLS = Splitter.on(',');
  private static final int FAMILY_NAME_COLUMN =
      CELLS.splitToList(SyntheticRecord.CSV_HEADER).indexOf("family_name");

  private final List<String> identities = new ArrayList<>();
  private final Map<String, String> siteMarkers = new HashMap<>();
  private final Map<String, Markers.Marker> markers = new HashMap<>();
  private final String medication;

  PlantedRecords(long seed, List<String> sites) {
    RandomGenerator random = new SplittableRandom(seed);
    Supplier<String> identifiers = () -> createMarker(random, Markers.Kind.IDENTIFIER, "");
    for (int index = 0; index < IDENTITY_COUNT; index++) {
      identities.add(
          "%s,%s,%s,%s,%d %s Street,%s,%05d"
              .formatted(
                  identifiers.get(),
                  identifiers.get(),
                  LocalDate.of(1935, 1, 13).plusDays(index * 571L),
                  index % 2 == 0 ? "female" : "male",
                  index + 1,
                  identifiers.get(),
                  identifiers.get(),
                  random.nextInt(100_000)));
    }
    sites.forEach(
        site -> siteMarkers.put(site, createMarker(random, Markers.Kind.IDENTIFIER, site)));
    medication = createMarker(random, Markers.Kind.CLINICAL_VALUE, "");
  }

  Map<String, Markers.Marker> getMarkers() {
    return markers;
  }

  /** Returns the planted CSV lines of one batch. */
  List<String> createLines(String site, RandomGenerator random) {
    String siteMarker = requireNonNull(siteMarkers.get(site));
    return random
        .ints(0, RECORDS_PER_SITE)
        .distinct()
        .limit(ROWS_PER_BATCH)
        .mapToObj(number -> {
          String recordId = RECORD_ID_PREFIX + siteMarker + number;
          if (random.nextInt(8) == 0) {
            return recordId + ",true" + ",".repeat(18) + "\n";
          }
          int identity = random.nextInt(IDENTITY_COUNT);
          LocalDate date = Population.LAST_DAY.minusDays(random.nextInt(700));
          return "%s,,%s%d,%s,inpatient,%s,%s,I50.9,,%s,,,,%d\n"
              .formatted(
                  recordId,
                  siteMarker,
                  identity,
                  identities.get(identity),
                  date,
                  date.plusDays(2),
                  medication,
                  random.nextInt(20_000));
        })
        .toList();
  }

  /** Returns a value that names the planted identity of a CSV line, if it has one. */
  static Optional<String> parseIdentity(String line) {
    return line.startsWith(RECORD_ID_PREFIX)
        ? Optional.of(CELLS.splitToList(line).get(FAMILY_NAME_COLUMN))
            .filter(name -> !name.isEmpty())
        : Optional.empty();
  }

  private String createMarker(RandomGenerator random, Markers.Kind kind, String site) {
    StringBuilder text = new StringBuilder().appendCodePoint(random.nextInt('A', 'Z' + 1));
    // Standby shares hold codes of up to 7 characters.
    int length = Markers.MARKER_BYTES - (kind == Markers.Kind.CLINICAL_VALUE ? 1 : 0);
    random.ints(length - 1, 'a', 'z' + 1).forEach(text::appendCodePoint);
    markers.put(text.toString(), new Markers.Marker(kind, site));
    return text.toString();
  }
}
