package org.ruvale.verification.history;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Multimap;
import com.google.common.collect.Multimaps;
import com.google.errorprone.annotations.FormatMethod;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.BiPredicate;
import java.util.stream.Stream;

/**
 * Checks that epochs have each uploaded batch whole or not at all, that the next epoch to be cut
 * has every acknowledged one, and that no site is mixed alone.
 */
final class BatchCheck {
  private final History history;
  private final NavigableMap<Long, Event.Publication> publications;
  private final Multimap<Long, Event.DeferredRows> deferredRowsByEpoch;
  private final List<Violation> violations = new ArrayList<>();

  private BatchCheck(History history) {
    this.history = history;
    publications = history.indexPublications();
    deferredRowsByEpoch =
        Multimaps.index(history.listEvents(Event.DeferredRows.class), Event.DeferredRows::epoch);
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
    if (history.getHeader().sites().stream()
            .filter(site -> countRows(event.epoch(), site) > countRows(event.epoch() - 1, site))
            .count()
        == 1) {
      reportViolation(
          "epoch %d has new rows of only one site, which has no mix delay", event.epoch());
    }
  }

  private long countRows(long epoch, String site) {
    return requireNonNull(publications.get(epoch))
            .rowCounts()
            .get(history.getHeader().sites().indexOf(site))
        - listDeferredRows(epoch, site).mapToLong(rows -> rows.endRow() - rows.firstRow()).sum();
  }

  private Stream<Event.DeferredRows> listDeferredRows(long epoch, String site) {
    return deferredRowsByEpoch.get(epoch).stream().filter(rows -> rows.site().equals(site));
  }

  private void checkSite(String site) {
    int siteIndex = history.getHeader().sites().indexOf(site);
    List<Event.Upload> uploads = history.listUploads(site);
    List<Long> boundaries = history.listBatchBoundaries(site);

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

    for (Event.DeferredRows rows : deferredRowsByEpoch.values()) {
      if (rows.site().equals(site)
          && !(rows.index() < uploads.size()
              && rows.firstRow() == boundaries.get(rows.index())
              && rows.endRow() == boundaries.get(rows.index() + 1))) {
        reportViolation(
            "epoch %d has only part of batch %d of %s", rows.epoch(), rows.index(), site);
      }
    }
    BiPredicate<Long, Integer> containsBatch =
        (epoch, index) ->
            batchCounts.getOrDefault(epoch, 0) > index
                && listDeferredRows(epoch, site).noneMatch(rows -> rows.index() == index);
    for (Event.Acknowledgement event : history.listEvents(Event.Acknowledgement.class)) {
      if (event.site().equals(site)
          && !containsBatch.test(batchCounts.floorKey(event.latestEpoch() + 1), event.index())) {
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
      if (!containsBatch.test(batchCounts.lastKey(), receipt.index())) {
        reportViolation("the last epoch lacks the batch of %s", receipt);
      } else if ((receipt.hasOutcome(Event.Receipt.PUBLISHED) || receipt.epoch() > 0)
          && (!containsBatch.test(receipt.epoch(), receipt.index())
              || containsBatch.test(receipt.epoch() - 1, receipt.index()))) {
        reportViolation("%s does not name the first epoch that has the batch", receipt);
      }
    }
  }

  @FormatMethod
  private void reportViolation(String format, Object... arguments) {
    violations.add(Violation.Promise.BATCHES.createViolation(format, arguments));
  }
}
