package org.ruvale.verification.history;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.ruvale.verification.history.Event.Outage.Service;

class AvailabilityCheckTest {
  private static final long TIMEOUT_MILLIS = Researchers.QUERY_TIMEOUT.toMillis();
  private static final Set<Service> ALL_SERVICES = EnumSet.allOf(Service.class);

  private final List<Event> events =
      new ArrayList<>(
          List.of(
              new Event.Header(History.FORMAT_VERSION, 1, 1000, List.of("a", "b")),
              new Event.Upload(50, "b", 0, "", 1),
              createResult(60, 70, "old", "\"a\", \"b\"")));

  @Test
  void workThatBeganBeforeOrEndedAfterTheOutageProvesNothing() {
    events.addAll(
        List.of(
            createResult(110, 120, "old", "\"a\", \"b\""),
            createResult(190, 210, "late", "\"a\", \"b\""),
            new Event.Receipt(110, 120, "b", 0, Event.Receipt.ACKNOWLEDGED, "id", 1, 0),
            new Event.Publication(110, 2, List.of(), ""),
            new Event.Publication(210, 3, List.of(), "")));
    assertThat(findViolations(ALL_SERVICES)).hasSize(Service.values().length);
  }

  @Test
  void eachServiceNeedsItsOwnEvidence() {
    events.addAll(
        List.of(
            createResult(110, 120, "subset", "\"b\""),
            new Event.Upload(110, "b", 1, "", 1),
            new Event.Receipt(110, 120, "b", 1, Event.Receipt.COMMITTED, "id", 1, 0),
            new Event.Publication(110, 2, List.of(), ""),
            new Event.Publication(150, 3, List.of(), "")));
    assertThat(findViolations(ALL_SERVICES))
        .map(message -> message.replaceAll(".*: ", ""))
        .containsExactly("no QUERIES_OF_ALL_SITES", "no ACKNOWLEDGEMENTS");

    events.add(createResult(130, 140, "all", "\"a\", \"b\""));
    events.add(new Event.Receipt(130, 140, "b", 1, Event.Receipt.ACKNOWLEDGED, "id", 1, 0));
    assertThat(findViolations(ALL_SERVICES)).isEmpty();
  }

  @Test
  void refusalIsAViolationUnlessTheQueryNeedsTheSiteThatIsDown() {
    events.add(createResult(110, 120, "all", "\"a\", \"b\""));
    events.add(createRefusal("epsilon: 1", TIMEOUT_MILLIS));
    events.add(createRefusal("sites: [b]", 4000));
    assertThat(findViolations(Set.of(Service.QUERIES))).isEmpty();
    assertThat(findViolations(Set.of(Service.QUERIES, Service.QUERIES_OF_ALL_SITES))).hasSize(1);

    events.add(createRefusal("sites: [b]", TIMEOUT_MILLIS));
    assertThat(findViolations(Set.of(Service.QUERIES))).hasSize(1);
  }

  @Test
  void listsTheServicesThatAnOutageDidNotRequire() {
    events.add(new Event.Outage(100, 200, "a", "killed", ALL_SERVICES));
    events.add(new Event.Outage(300, 400, "b", "killed", Set.of(Service.QUERIES, Service.COMMITS)));

    assertThat(AvailabilityCheck.listExemptions(new History(Path.of(""), events)))
        .containsExactly(
            "while b was killed, not required: [QUERIES_OF_ALL_SITES, ACKNOWLEDGEMENTS, EPOCHS]");
  }

  private List<String> findViolations(Set<Service> services) {
    List<Event> all = new ArrayList<>(events);
    all.add(new Event.Outage(100, 200, "a", "killed", services));
    return AvailabilityCheck.findViolations(new History(Path.of(""), all)).stream()
        .map(Violation::message)
        .toList();
  }

  private static Event.Answer createResult(long start, long end, String id, String sites) {
    String body = "{\"query_id\": \"%s\", \"sites\": [%s]}".formatted(id, sites);
    return new Event.Answer(
        start, end, new Submission("p", id, 0), TIMEOUT_MILLIS, Event.Answer.RELEASED, body);
  }

  private static Event.Answer createRefusal(String query, long timeoutMillis) {
    return new Event.Answer(
        110, 120, new Submission("p", query, 0), timeoutMillis, "site_unavailable", "{}");
  }
}
