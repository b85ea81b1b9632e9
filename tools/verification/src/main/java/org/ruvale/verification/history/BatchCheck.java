package org.ruvale.verification.history;

import static java.util.Objects.requireNonNull;

import com.google.errorprone.annotations.FormatMethod;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.IntStream;

/**
 * Checks that epochs consist of whole uploaded batches, that the next epoch has every acknowledged
 * one, and that no site is mixed alone.
 */
final class BatchCheck {
  private final History history;
  private final NavigableMap<Long, Event.Publication> publications;
  private final List<Violation> violations = new ArrayList<>();

  private BatchCheck(History history) {
    this.history = history;
    publications = history.indexPublications();
  }

  static List<Violation> findViolations(History history) {
    BatchCheck check = new BatchCheck(history);
    check.checkImmutability();
    history.listEvents(Event.ScheduledEpoch.class).forEach(check::checkMix);
    history.getHeader().sites().forEach(check::checkSite);
    return check.violations;
  }

  private void checkImmutability() {
    for (Event.Publication event : history.listEvents(Event.Publication.class)) {
      if (!event.digest().equals(requireNonNull(publications.get(event.epoch())).digest())) {
        violations.add(
            Violation.Promise.RESULTS.createViolation(
                "epoch %d changed after its publication", event.epoch()));
      }
    }
  }

  private void checkMix(Event.ScheduledEpoch event) {
    List<Long> after = requireNonNull(publications.get(event.epoch())).rowCounts();
    List<Long> before = requireNonNull(publications.get(event.epoch() - 1)).rowCounts();
    if (IntStream.range(0, after.size()).filter(site -> after.get(site) > before.get(site)).count()
        == 1) {
      reportViolation(
          "epoch %d has new rows of only one site, which has no mix delay", event.epoch());
    }
  }

  private void checkSite(String site) {
    int siteIndex = history.getHeader().sites().indexOf(site);
    List<Event.Upload> uploads = history.listUploads(site);
    List<Long> boundaries = new ArrayList<>(List.of(0L));
    uploads.forEach(upload -> boundaries.add(boundaries.getLast() + upload.rowCount()));

    // For each epoch, the number of the site's batches in it.
    NavigableMap<Long, Integer> batchCounts = new TreeMap<>(Map.of(0L, 0));
    for (Event.Publication publication : publications.values()) {
      long rowCount = publication.rowCounts().get(siteIndex);
      int batchCount = boundaries.indexOf(rowCount);
      if (batchCount < 0) {
        reportViolation(
            "epoch %d has %d rows of %s, which is no sequence of whole batches, each once",
            publication.epoch(), rowCount, site);
      } else if (batchCount < batchCounts.lastEntry().getValue()) {
        reportViolation(
            "epoch %d lacks a batch of %s that an earlier epoch has", publication.epoch(), site);
      }
      batchCounts.put(publication.epoch(), batchCount);
    }

    for (Event.Acknowledgement event : history.listEvents(Event.Acknowledgement.class)) {
      if (event.site().equals(site)
          && batchCounts.floorEntry(event.latestEpoch() + 1).getValue() <= event.index()) {
        reportViolation("the next epoch lacks the batch of %s", event);
      }
    }
    Map<Integer, String> batchIds = new HashMap<>();
    for (Event.Receipt receipt : history.listEvents(Event.Receipt.class)) {
      if (!receipt.site().equals(site) || receipt.batchId().isEmpty()) {
        continue;
      }
      if (receipt.rowCount() != uploads.get(receipt.index()).rowCount()
          || !receipt
              .batchId()
              .equals(batchIds.computeIfAbsent(receipt.index(), _ -> receipt.batchId()))) {
        reportViolation("%s differs from its upload or from an earlier receipt", receipt);
      }
      if (batchCounts.lastEntry().getValue() <= receipt.index()) {
        reportViolation("the last epoch lacks the batch of %s", receipt);
      } else if ((receipt.hasOutcome(Event.Receipt.PUBLISHED) || receipt.epoch() > 0)
          && (batchCounts.getOrDefault(receipt.epoch(), 0) <= receipt.index()
              || batchCounts.getOrDefault(receipt.epoch() - 1, 0) > receipt.index())) {
        reportViolation("%s does not name the first epoch that has the batch", receipt);
      }
    }
  }

  @FormatMethod
  private void reportViolation(String format, Object... arguments) {
    violations.add(Violation.Promise.BATCHES.createViolation(format, arguments));
  }
}
