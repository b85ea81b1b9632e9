package org.ruvale.verification.history;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;

import com.google.common.base.Ascii;
import java.io.IOException;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * What a history covers, and its violations.
 *
 * @param availabilityExemptions the services that were not required during each outage
 * @param resultCount the distinct results, each compared with the oracle
 * @param repeatedResultCount the further results, each compared with its first bytes
 * @param queryWaits of the queries sent during each kind of fault, and of all
 * @param markerSightings where markers were found, permitted or not, which shows that scans work
 */
record Report(
    long seed,
    long personCount,
    int faultCount,
    List<String> unreachedFailpoints,
    List<String> availabilityExemptions,
    int epochCount,
    int batchCount,
    long resultCount,
    long repeatedResultCount,
    Map<String, Long> queryOutcomes,
    Map<String, Long> batchOutcomes,
    Map<String, Long> chunksByRoute,
    Map<String, String> queryWaits,
    List<String> markerSightings,
    List<Violation> violations) {
  /** The detail of a failpoint that no node reached while it was armed. */
  static final String NOT_REACHED = "not reached";

  /** A query that starts this long before a fault may still run when it occurs. */
  private static final long OVERLAP_MILLIS = 500;

  static Report checkHistory(History history) throws IOException, InterruptedException {
    List<Event.Sighting> sightings = history.listEvents(Event.Sighting.class);
    List<Violation> violations =
        Stream.of(
                RecoveryCheck.findViolations(history),
                AvailabilityCheck.findViolations(history),
                ResultCheck.findViolations(history),
                BatchCheck.findViolations(history),
                LedgerCheck.findViolations(history),
                SeparationCheck.findViolations(sightings))
            .flatMap(List::stream)
            .toList();
    List<Event.Injection> injections = history.listEvents(Event.Injection.class);
    List<Event.Answer> results = history.listResults();
    long resultCount = results.stream().map(Event.Answer::parseQueryId).distinct().count();
    return new Report(
        history.getHeader().seed(),
        history.getHeader().personCount(),
        injections.size(),
        injections.stream()
            .filter(fault -> fault.detail().equals(NOT_REACHED))
            .map(Event.Injection::name)
            .toList(),
        AvailabilityCheck.listExemptions(history),
        history.indexPublications().size(),
        history.listEvents(Event.Upload.class).size(),
        resultCount,
        results.size() - resultCount,
        countValues(history.listEvents(Event.Answer.class).stream().map(Event.Answer::outcome)),
        countValues(history.listEvents(Event.Receipt.class).stream().map(Event.Receipt::outcome)),
        history.listEvents(Event.Routes.class).stream()
            .map(Event.Routes::chunkCounts)
            .findFirst()
            .orElse(Map.of()),
        summarizeWaits(history),
        summarizeSightings(sightings),
        violations);
  }

  static List<String> summarizeSightings(List<Event.Sighting> sightings) {
    return sightings.stream()
        .filter(sighting -> sighting.kind() != Markers.Kind.SITE_NAME)
        .map(sighting ->
            Ascii.toLowerCase(
                sighting.kind() + " in a " + sighting.channel() + " of a " + sighting.role()))
        .distinct()
        .sorted()
        .toList();
  }

  private static Map<String, Long> countValues(Stream<String> values) {
    return values.collect(groupingBy(value -> value, TreeMap::new, counting()));
  }

  /** Summarizes first submissions. A stored result and an exhausted budget answer at once. */
  private static Map<String, String> summarizeWaits(History history) {
    Set<Submission> seen = new HashSet<>();
    List<Event.Answer> answers =
        history.listEvents(Event.Answer.class).stream()
            .sorted(Comparator.comparingLong(Event.Answer::start))
            .filter(answer ->
                seen.add(answer.submission()) && !answer.outcome().equals("budget_exceeded"))
            .toList();
    Map<String, String> summaries = new LinkedHashMap<>(Map.of("all", formatWaits(answers)));
    history.listEvents(Event.Injection.class).stream()
        .collect(groupingBy(Event.Injection::name, TreeMap::new, Collectors.toList()))
        .forEach((name, faults) ->
            summaries.put(
                name,
                formatWaits(
                    answers.stream()
                        .filter(answer ->
                            faults.stream()
                                .anyMatch(fault ->
                                    answer.start() >= fault.start() - OVERLAP_MILLIS
                                        && answer.start() < fault.end()))
                        .toList())));
    return summaries;
  }

  private static String formatWaits(List<Event.Answer> answers) {
    long[] waits =
        answers.stream().mapToLong(answer -> answer.end() - answer.start()).sorted().toArray();
    if (waits.length == 0) {
      return "0 queries";
    }
    return "%d queries, %d refused, p50 %d ms, p99 %d ms"
        .formatted(
            waits.length,
            answers.stream().filter(answer -> !answer.hasResult()).count(),
            waits[waits.length / 2],
            waits[Math.ceilDiv(waits.length * 99, 100) - 1]);
  }
}
