package org.ruvale.verification.history;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.ruvale.cluster.LocalCluster;
import org.ruvale.cluster.NodeProcess;
import org.ruvale.verification.evaluation.LinkReader;
import org.ruvale.verification.history.Violation.Promise;
import picocli.CommandLine;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** Records one short run with faults, and then injects a violation of each promise into it. */
@SuppressWarnings("NullAway.Init")
@Tag("cluster")
@Tag("long")
class HistoryCheckerTest {
  private static final long SEED = 1;

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  static Path directory;

  private static int exitStatus;
  private static History history;

  @BeforeAll
  static void recordHistory() throws IOException {
    exitStatus =
        new CommandLine(new VerifyCommand())
            .execute(
                "--seed=" + SEED,
                "--seconds=45",
                "--people=3000",
                "--sites=2",
                "--out=" + directory,
                "--faults=kill,pause,isolate,one-way,partition,wipe,rollback,corrupt,site-outage,failpoint");
    history = History.readHistory(directory);
  }

  @Test
  void promisesHoldUnderFaults() {
    assertThat(exitStatus).as("the exit status; the report is in the test's output").isZero();
    assertThat(history.listEvents(Event.Injection.class)).isNotEmpty();
    assertThat(history.indexPublications()).hasSizeGreaterThan(2);
  }

  @Test
  void scansFindMarkersWhereTheyArePermitted() {
    assertThat(Report.summarizeSightings(history.listEvents(Event.Sighting.class)))
        .contains(
            "identifier in a file of a site",
            "identifier in a message of a site",
            "clinical_value in a message of a site",
            "encoding in a file of a linker");
  }

  @Test
  void detectsACountThatIsOffByOne() throws Exception {
    History edited =
        editLastResult(body -> {
          ObjectNode cell = body.path("cells").get(0).asObject();
          cell.put("count", cell.path("count").asLong() - 1);
        });
    assertViolation(ResultCheck.findViolations(edited), Promise.RESULTS, ".count: expected");
  }

  @Test
  void detectsAResultThatNamesAnotherEpoch() throws Exception {
    List<Violation> violations =
        ResultCheck.findViolations(editLastResult(body -> body.put("epoch", 1)));
    assertViolation(violations, Promise.RESULTS, "expected");
    assertViolation(violations, Promise.BATCHES, "but was first sent after");
  }

  @Test
  void detectsAReleasedCellOfNinePersons() throws Exception {
    History edited = editLastResult(body -> body.path("cells").get(0).asObject().put("count", 9));
    assertViolation(ResultCheck.findViolations(edited), Promise.DISCLOSURE, "released the cell");
  }

  @Test
  void detectsALostAndARepeatedBatch() {
    long rowCount = history.listUploads("hospital-01").getLast().rowCount();
    assertViolation(
        BatchCheck.findViolations(addRowsToLastEpoch(-rowCount)), Promise.BATCHES, "lacks");
    assertViolation(
        BatchCheck.findViolations(addRowsToLastEpoch(rowCount)),
        Promise.BATCHES,
        "whole batches, each once");
  }

  @Test
  void countsAgeCorrectionsAsRowsOfTheirBatch(@TempDir Path historyDirectory) throws IOException {
    Path orderFile = LinkReader.getRowOrderFile(historyDirectory, "north");
    Files.createDirectories(orderFile.getParent());
    Files.writeString(
        orderFile, "record_id,has_age,correcting_batch_row\na,1,\nb,1,\na,0,2\nc,0,\nd,1,\n");
    List<Event> events =
        new ArrayList<>(
            List.of(
                new Event.Header(History.FORMAT_VERSION, SEED, 4, List.of("north")),
                new Event.Upload(0, "north", 0, "0.csv", 2),
                new Event.Upload(0, "north", 1, "1.csv", 1),
                new Event.Upload(0, "north", 2, "2.csv", 1),
                new Event.Publication(0, 1, List.of(5L), ""),
                new Event.DeferredRows(1, "north", 1, 2, 4),
                new Event.Publication(0, 2, List.of(5L), ""),
                new Event.Receipt(0, 0, "north", 1, Event.Receipt.PUBLISHED, "id", 1, 2)));
    assertThat(BatchCheck.findViolations(new History(historyDirectory, events))).isEmpty();

    events.add(new Event.Publication(0, 3, List.of(3L), ""));
    assertViolation(
        BatchCheck.findViolations(new History(historyDirectory, events)),
        Promise.BATCHES,
        "no sequence of whole batches");
  }

  @Test
  void detectsAnEpochWithPartOfABatch() {
    long endRow = history.listUploads("hospital-01").getFirst().rowCount();
    List<Event> events = new ArrayList<>(history.events());
    events.add(new Event.DeferredRows(1, "hospital-01", 0, 1, endRow));
    assertViolation(
        BatchCheck.findViolations(new History(directory, events)), Promise.BATCHES, "only part");
  }

  @Test
  void detectsAnEpochWithoutAnAcknowledgedBatch() {
    assertThat(history.listEvents(Event.Acknowledgement.class)).isNotEmpty();
    History edited =
        editEvents(event ->
            event instanceof Event.Acknowledgement late
                ? new Event.Acknowledgement(late.site(), late.index(), 0)
                : event);
    assertViolation(BatchCheck.findViolations(edited), Promise.BATCHES, "the next epoch lacks");
  }

  @Test
  void detectsASiteThatIsMixedAlone() {
    Event.Publication last = history.indexPublications().lastEntry().getValue();
    List<Event> events = new ArrayList<>(history.events());
    events.add(
        new Event.Publication(
            last.end(),
            last.epoch() + 1,
            List.of(last.rowCounts().getFirst() + 1, last.rowCounts().getLast()),
            ""));
    events.add(new Event.ScheduledEpoch(last.epoch() + 1));
    assertViolation(
        BatchCheck.findViolations(new History(directory, events)),
        Promise.BATCHES,
        "only one site");
  }

  @Test
  void detectsARetryWithOtherBytes() {
    Event.Answer result = history.listResults().getLast();
    List<Event> events = new ArrayList<>(history.events());
    events.add(replaceBody(result, result.body() + " "));
    assertViolation(
        LedgerCheck.findViolations(new History(directory, events)),
        Promise.DISCLOSURE,
        "other bytes");
  }

  @Test
  void detectsASecondDebitAndAMissingOne() {
    for (int change : List.of(1, -1)) {
      History edited =
          editEvents(event -> {
            if (!(event instanceof Event.Audit audit && audit.project().equals("noisy"))) {
              return event;
            }
            JsonNode document =
                audit
                    .document()
                    .deepCopy()
                    .asObject()
                    .put("epsilon_spent", audit.document().path("epsilon_spent").asLong() + change);
            return new Event.Audit(audit.project(), audit.debitedIds(), document);
          });
      assertViolation(
          LedgerCheck.findViolations(edited), Promise.DISCLOSURE, "but the final budget is");
    }
  }

  @Test
  void detectsAnExceededBudget() {
    History edited =
        editEvents(event ->
            event instanceof Event.Grant grant
                ? new Event.Grant(grant.project(), BigDecimal.ONE, grant.delta())
                : event);
    assertViolation(LedgerCheck.findViolations(edited), Promise.DISCLOSURE, "above the budget");
  }

  @Test
  void detectsAnUploadInAnAggregatorsFilesAndInASitesLog() throws IOException {
    LocalCluster cluster = LocalCluster.open(directory.resolve("cluster"));
    NodeProcess aggregator = cluster.getNode("aggregator-a-1");
    NodeProcess replica = cluster.getNode("hospital-01-1");
    byte[] upload =
        Files.readAllBytes(directory.resolve(history.listUploads("hospital-01").getLast().file()));
    Files.write(aggregator.getDirectory().getDataDirectory().resolve("leak"), upload);
    Files.write(replica.getLogFile(), upload, StandardOpenOption.APPEND);

    List<Event.Sighting> sightings = new ArrayList<>();
    Markers markers =
        new Markers(new PlantedRecords(SEED, cluster.getNetwork().sites()), sightings::add);
    markers.scanNode(aggregator);
    markers.scanNode(replica);
    List<Violation> violations = SeparationCheck.findViolations(sightings);
    assertViolation(violations, Promise.SEPARATION, "channel=FILE, kind=IDENTIFIER");
    assertViolation(violations, Promise.SEPARATION, "channel=FILE, kind=CLINICAL_VALUE");
    assertViolation(violations, Promise.SEPARATION, "channel=LOG, kind=IDENTIFIER");
  }

  @Test
  void scheduleHasEveryFailpointOfTheSources() throws IOException {
    Pattern call = Pattern.compile("Failpoints\\.hit\\(\"([^\"]+)\"");
    List<String> names = new ArrayList<>();
    for (String group : List.of("roles", "libraries")) {
      try (Stream<Path> files = Files.walk(Path.of("..", group))) {
        for (Path file :
            files.filter(path -> path.toString().matches(".*/src/main/.*[.]java")).toList()) {
          call.matcher(Files.readString(file))
              .results()
              .forEach(match -> names.add(match.group(1)));
        }
      }
    }
    assertThat(FaultSchedule.FAILPOINTS).hasSameElementsAs(names);
  }

  private static void assertViolation(List<Violation> violations, Promise promise, String text) {
    assertThat(violations)
        .anyMatch(
            violation -> violation.promise() == promise && violation.message().contains(text));
  }

  /** The last result is an exact census of the final epoch. */
  private static History editLastResult(Consumer<ObjectNode> edit) {
    Event.Answer result = history.listResults().getLast();
    ObjectNode body = result.parseBody().asObject();
    edit.accept(body);
    return editEvents(event -> event.equals(result) ? replaceBody(result, body.toString()) : event);
  }

  private static History addRowsToLastEpoch(long rowCount) {
    long lastEpoch = history.indexPublications().lastKey();
    return editEvents(event ->
        event instanceof Event.Publication publication && publication.epoch() == lastEpoch
            ? new Event.Publication(
                publication.end(),
                lastEpoch,
                List.of(
                    publication.rowCounts().getFirst() + rowCount,
                    publication.rowCounts().getLast()),
                publication.digest())
            : event);
  }

  private static Event.Answer replaceBody(Event.Answer answer, String body) {
    return new Event.Answer(
        answer.start(),
        answer.end(),
        answer.submission(),
        answer.timeoutMillis(),
        answer.outcome(),
        body);
  }

  private static History editEvents(UnaryOperator<Event> edit) {
    return new History(directory, history.events().stream().map(edit).toList());
  }
}
