package org.ruvale.verification.history;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.Stream;
import org.ruvale.node.TaskGroup;
import org.ruvale.query.schema.DataDictionary;
import org.ruvale.verification.evaluation.LinkReader;
import org.ruvale.verification.evaluation.Oracles;
import org.ruvale.verification.oracle.EpochLinks;
import org.ruvale.verification.oracle.Oracle;
import tools.jackson.databind.JsonNode;

/** Checks each epoch's links against the uploads, and each result against the plaintext oracle. */
final class ResultCheck {
  private static final int MIN_CELL_SIZE = 10;

  private final History history;
  private final List<String> sites;
  private final Queue<Violation> violations = new ConcurrentLinkedQueue<>();
  private final List<PlantedRow> plantedRows = new ArrayList<>();

  private record PlantedRow(int siteIndex, int rowIndex, String identity) {}

  private ResultCheck(History history) {
    this.history = history;
    sites = history.getHeader().sites();
  }

  static List<Violation> findViolations(History history) throws IOException, InterruptedException {
    ResultCheck check = new ResultCheck(history);
    try (Oracle oracle =
        Oracles.createOracle(history.directory(), check.sites, DataDictionary.DEFAULT)) {
      check.loadBatches(oracle);
      check.loadEpochs(oracle);
      Set<List<String>> seenResults = new HashSet<>();
      List<Event.Answer> distinctResults =
          history.listResults().stream()
              .filter(
                  answer -> seenResults.add(List.of(answer.submission().query(), answer.body())))
              .toList();
      TaskGroup.mapConcurrently(
          distinctResults,
          4,
          answer -> {
            check.checkResult(oracle, answer);
            return answer;
          });
    }
    check.checkEpochChoices();
    return List.copyOf(check.violations);
  }

  private void loadBatches(Oracle oracle) throws IOException {
    for (int siteIndex = 0; siteIndex < sites.size(); siteIndex++) {
      String site = sites.get(siteIndex);
      Path orderFile = LinkReader.getRowOrderFile(history.directory(), site);
      List<String> recordIds = List.of();
      if (Files.exists(orderFile)) {
        oracle.setRowOrder(site, orderFile);
        recordIds = Files.readAllLines(orderFile);
        recordIds = recordIds.subList(1, recordIds.size());
      }
      List<Long> boundaries = history.listBatchBoundaries(site);
      int firstRow = 0;
      for (Event.Upload upload : history.listUploads(site)) {
        Path file = history.directory().resolve(upload.file());
        try {
          oracle.addBatch(site, file);
        } catch (IllegalStateException e) {
          violations.add(Violation.Promise.BATCHES.createViolation("%s", e));
        }
        int endRow =
            Math.min(recordIds.size(), Math.toIntExact(boundaries.get(upload.index() + 1)));
        if (upload.index() > 0) {
          addPlantedRows(siteIndex, file, firstRow, recordIds.subList(firstRow, endRow));
        }
        firstRow = endRow;
      }
    }
  }

  private void addPlantedRows(int siteIndex, Path file, int firstRow, List<String> storedIds)
      throws IOException {
    for (String line : Files.readAllLines(file)) {
      Optional<String> identity = PlantedRecords.parseIdentity(line);
      int index = identity.isEmpty() ? -1 : storedIds.indexOf(line.substring(0, line.indexOf(',')));
      if (index >= 0) {
        plantedRows.add(new PlantedRow(siteIndex, firstRow + index, identity.get()));
      }
    }
  }

  private void loadEpochs(Oracle oracle) throws IOException {
    LinkFiles files = new LinkFiles(history.directory(), sites.size());
    for (long epoch : history.indexPublications().keySet()) {
      EpochLinks links = files.readLinks(epoch);
      for (Event.DeferredRows rows : history.listEvents(Event.DeferredRows.class)) {
        if (rows.epoch() == epoch) {
          links =
              links.withDeferredRows(sites.indexOf(rows.site()), rows.firstRow(), rows.endRow());
        }
      }
      try {
        oracle.addEpoch(links);
      } catch (IllegalStateException e) {
        violations.add(Violation.Promise.BATCHES.createViolation("%s", e));
      }
      checkPlantedLinks(links);
    }
  }

  /** Planted identities have equal or entirely different identifiers, so each is one person. */
  private void checkPlantedLinks(EpochLinks links) {
    Map<String, Long> personIds = new HashMap<>();
    Map<Long, String> identities = new HashMap<>();
    for (PlantedRow row : plantedRows) {
      long[] sitePersons = links.personIds()[row.siteIndex()];
      if (row.rowIndex() >= sitePersons.length
          || sitePersons[row.rowIndex()] == EpochLinks.NO_PERSON) {
        continue;
      }
      long personId = sitePersons[row.rowIndex()];
      boolean isSplit = personIds.computeIfAbsent(row.identity(), _ -> personId) != personId;
      if (isSplit
          || !identities.computeIfAbsent(personId, _ -> row.identity()).equals(row.identity())) {
        violations.add(
            Violation.Promise.RESULTS.createViolation(
                "epoch %d %s: %s",
                links.epoch(),
                isSplit ? "splits a planted identity" : "merges two planted identities",
                row));
        return;
      }
    }
  }

  /** Returns the cells of all measures, and the rows of the attrition table. */
  private static Iterable<JsonNode> listCells(Event.Answer answer) {
    JsonNode result = answer.parseBody();
    return Iterables.concat(Iterables.concat(result.findValues("cells")), result.path("attrition"));
  }

  private void checkResult(Oracle oracle, Event.Answer answer) {
    for (JsonNode cell : listCells(answer)) {
      if (Stream.of("count", "excluded", "missing")
          .map(cell::path)
          .anyMatch(count -> count.isNumber() && count.asLong() < MIN_CELL_SIZE)) {
        violations.add(
            Violation.Promise.DISCLOSURE.createViolation(
                "query %s released the cell %s", answer.parseQueryId(), cell));
      }
    }
    List<String> mismatches;
    try {
      mismatches = oracle.findMismatches(answer.submission().query(), answer.body());
    } catch (RuntimeException e) {
      mismatches = List.of("cannot be checked: " + e);
    }
    for (String mismatch : Iterables.limit(mismatches, 3)) {
      Violation.Promise promise =
          mismatch.contains("is released, but")
              ? Violation.Promise.DISCLOSURE
              : Violation.Promise.RESULTS;
      violations.add(
          promise.createViolation(
              "query %s at epoch %d, answered at %d ms: %s",
              answer.parseQueryId(), answer.parseEpoch(), answer.end(), mismatch));
    }
  }

  /**
   * A result is at the requested epoch, or else has all batches acknowledged before it was asked.
   */
  private void checkEpochChoices() {
    Map<Submission, Long> firstStarts = new HashMap<>();
    history
        .listEvents(Event.Answer.class)
        .forEach(answer ->
            firstStarts.merge(answer.submission().withEpoch(0), answer.start(), Math::min));
    List<Event.Receipt> receipts = history.listEvents(Event.Receipt.class);
    for (Event.Answer answer : history.listResults()) {
      long epoch = answer.parseEpoch();
      long firstStart = requireNonNull(firstStarts.get(answer.submission().withEpoch(0)));
      if (answer.submission().epoch() != 0) {
        if (epoch != answer.submission().epoch()) {
          violations.add(
              Violation.Promise.RESULTS.createViolation(
                  "query %s asked for epoch %d, but names %d",
                  answer.parseQueryId(), answer.submission().epoch(), epoch));
        }
      } else {
        receipts.stream()
            .filter(receipt -> receipt.end() < firstStart && receipt.epoch() > epoch)
            .findFirst()
            .ifPresent(receipt ->
                violations.add(
                    Violation.Promise.BATCHES.createViolation(
                        "query %s names epoch %d, but was first sent after %s",
                        answer.parseQueryId(), epoch, receipt)));
      }
    }
  }
}
