package org.ruvale.verification.history;

import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.ruvale.config.ConfigFiles;
import org.ruvale.verification.history.Event.Outage.Service;
import tools.jackson.databind.JsonNode;

/** Checks that what must survive the outage of an organization went on during it. */
final class AvailabilityCheck {
  /** The outcomes of a query that no failure causes. */
  private static final Set<String> REGULAR_OUTCOMES =
      Set.of(Event.Answer.RELEASED, "budget_exceeded", "epoch_expired", "overloaded");

  private AvailabilityCheck() {}

  static List<Violation> findViolations(History history) {
    return history.listEvents(Event.Outage.class).stream()
        .flatMap(outage ->
            Stream.concat(
                    listMissingServices(history, outage).stream().map(service -> "no " + service),
                    listFailedQueries(history, outage)
                        .map(answer ->
                            "the query of " + answer.start() + " ms got " + answer.body()))
                .map(cause ->
                    Violation.Promise.AVAILABILITY.createViolation(
                        "while %s was %s, from %d to %d ms: %s",
                        outage.organization(), outage.mode(), outage.start(), outage.end(), cause)))
        .toList();
  }

  /** Describes each outage during which a service was not required. */
  static List<String> listExemptions(History history) {
    return history.listEvents(Event.Outage.class).stream()
        .filter(outage -> outage.services().size() < Service.values().length)
        .map(outage ->
            "while %s was %s, not required: %s"
                .formatted(
                    outage.organization(),
                    outage.mode(),
                    Stream.of(Service.values())
                        .filter(service -> !outage.services().contains(service))
                        .toList()))
        .toList();
  }

  /** Returns the required services that did not begin and finish any work within the outage. */
  static List<Service> listMissingServices(History history, Event.Outage outage) {
    return outage.services().stream()
        .sorted()
        .filter(service -> !hasWorked(service, history, outage))
        .toList();
  }

  private static boolean hasWorked(Service service, History history, Event.Outage outage) {
    return switch (service) {
      case QUERIES -> listNewResults(history, outage).findAny().isPresent();
      case QUERIES_OF_ALL_SITES ->
          listNewResults(history, outage)
              .anyMatch(answer ->
                  answer.parseBody().path("sites").size() == history.getHeader().sites().size());
      case COMMITS -> hasNewReceipt(history, outage, receipt -> !receipt.batchId().isEmpty());
      case ACKNOWLEDGEMENTS ->
          hasNewReceipt(
              history,
              outage,
              receipt ->
                  receipt.hasOutcome(Event.Receipt.ACKNOWLEDGED)
                      || receipt.hasOutcome(Event.Receipt.PUBLISHED));
      case EPOCHS -> hasNewEpoch(history, outage);
    };
  }

  /** A repeated query needs only control, so only results that are new count. */
  private static Stream<Event.Answer> listNewResults(History history, Event.Outage outage) {
    Set<String> seenIds = new HashSet<>();
    return history.listResults().stream()
        .sorted(Comparator.comparingLong(Event.Answer::start))
        .filter(answer -> seenIds.add(answer.parseQueryId()))
        .filter(answer -> isWithin(answer.start(), answer.end(), outage));
  }

  /** A short timeout can be over before a failure is detected. */
  private static Stream<Event.Answer> listFailedQueries(History history, Event.Outage outage) {
    return history.listEvents(Event.Answer.class).stream()
        .filter(answer ->
            isWithin(answer.start(), answer.end(), outage)
                && answer.timeoutMillis() >= Researchers.QUERY_TIMEOUT.toMillis()
                && !REGULAR_OUTCOMES.contains(answer.outcome()))
        .filter(answer ->
            outage.services().contains(Service.QUERIES_OF_ALL_SITES)
                || (outage.services().contains(Service.QUERIES)
                    && omitsSite(answer.submission(), outage.organization())));
  }

  private static boolean omitsSite(Submission submission, String site) {
    JsonNode sites = ConfigFiles.parseTree(submission.query()).path("sites");
    return sites.isArray() && sites.valueStream().map(JsonNode::asString).noneMatch(site::equals);
  }

  private static boolean hasNewReceipt(
      History history, Event.Outage outage, Predicate<Event.Receipt> isExpected) {
    return history.listEvents(Event.Receipt.class).stream()
        .filter(isExpected)
        .anyMatch(receipt ->
            isWithin(
                history.listUploads(receipt.site()).get(receipt.index()).start(),
                receipt.end(),
                outage));
  }

  /** The first epoch that is seen in the outage can have been built before it. */
  private static boolean hasNewEpoch(History history, Event.Outage outage) {
    return history.indexPublications().values().stream()
            .filter(epoch -> isWithin(epoch.end(), epoch.end(), outage))
            .count()
        >= 2;
  }

  private static boolean isWithin(long start, long end, Event.Outage outage) {
    return start >= outage.start() && end <= outage.end();
  }
}
