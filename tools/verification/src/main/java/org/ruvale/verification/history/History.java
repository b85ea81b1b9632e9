package org.ruvale.verification.history;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.Multiset;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.ruvale.verification.evaluation.LinkReader;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.PropertyNamingStrategies;
import tools.jackson.databind.json.JsonMapper;

/** A recorded run: the events of history.jsonl, beside the batch and link files that they name. */
record History(Path directory, List<Event> events) {
  static final int FORMAT_VERSION = 3;
  static final String FILE_NAME = "history.jsonl";

  /** The outcome of a request to which the client got no response. */
  static final String NO_ANSWER = "no_answer";

  static final JsonMapper JSON =
      JsonMapper.builder()
          .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
          .enable(DeserializationFeature.USE_BIG_DECIMAL_FOR_FLOATS)
          .build();

  static History readHistory(Path directory) throws IOException {
    Path file = directory.resolve(FILE_NAME);
    try (Stream<String> lines = Files.lines(file)) {
      List<Event> events = lines.map(line -> JSON.readValue(line, Event.class)).toList();
      checkArgument(
          !events.isEmpty()
              && events.getFirst() instanceof Event.Header header
              && header.formatVersion() == FORMAT_VERSION,
          "%s is not a history of format version %s",
          file,
          FORMAT_VERSION);
      return new History(directory, events);
    }
  }

  Event.Header getHeader() {
    return (Event.Header) events.getFirst();
  }

  <T extends Event> List<T> listEvents(Class<T> type) {
    return events.stream().filter(type::isInstance).map(type::cast).toList();
  }

  List<Event.Answer> listResults() {
    return listEvents(Event.Answer.class).stream().filter(Event.Answer::hasResult).toList();
  }

  /** Returns the first observation of each epoch, by number. */
  NavigableMap<Long, Event.Publication> indexPublications() {
    NavigableMap<Long, Event.Publication> publications = new TreeMap<>();
    listEvents(Event.Publication.class)
        .forEach(event -> publications.putIfAbsent(event.epoch(), event));
    return publications;
  }

  /**
   * Returns the first row of each of a site's batches, and then the end row of the last. A batch
   * has its file's changes and the site's age corrections, which {@link ResultCheck} verifies.
   */
  List<Long> listBatchBoundaries(String site) {
    Multiset<Long> correctionCounts = LinkReader.countAgeCorrections(directory, site);
    List<Long> boundaries = new ArrayList<>(List.of(0L));
    for (Event.Upload upload : listUploads(site)) {
      long firstRow = boundaries.getLast();
      long correctionCount = upload.rowCount() == 0 ? 0 : correctionCounts.count(firstRow);
      boundaries.add(firstRow + upload.rowCount() + correctionCount);
    }
    return boundaries;
  }

  List<Event.Upload> listUploads(String site) {
    return listEvents(Event.Upload.class).stream()
        .filter(upload -> upload.site().equals(site))
        .toList();
  }
}
