package org.ruvale.shuffler.epoch;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.ruvale.controlclient.NetworkState;
import org.ruvale.wire.ControlBatch;
import org.ruvale.wire.ControlWatermark;

/** A cache of each site's committed batches that are in no epoch. Thread-safe. */
public final class UnpublishedBatches {
  /** Lists a site's committed batches in order. */
  public interface BatchLister {
    List<ControlBatch> listBatches(String site, long fromSequence);
  }

  private final BatchLister lister;
  private final Map<String, NavigableMap<Long, ControlBatch>> batchesBySite = new HashMap<>();

  public UnpublishedBatches(BatchLister lister) {
    this.lister = lister;
  }

  /** Returns the batches before {@code endSequence} of which {@code published} lacks a row. */
  synchronized List<ControlBatch> listBatches(ControlWatermark published, long endSequence) {
    long firstSequence = NetworkState.findFirstIncompleteBatch(published);
    if (endSequence <= firstSequence) {
      return List.of();
    }
    NavigableMap<Long, ControlBatch> batches =
        batchesBySite.computeIfAbsent(published.getSite(), _ -> new TreeMap<>());
    long firstCached = Math.max(0, firstSequence - 1);
    batches.headMap(firstCached).clear();
    long nextSequence = batches.containsKey(firstCached) ? batches.lastKey() + 1 : firstCached;
    if (nextSequence < endSequence) {
      lister
          .listBatches(published.getSite(), nextSequence)
          .forEach(batch -> batches.put(batch.getSequence(), batch));
    }
    return batches.headMap(endSequence).values().stream()
        .filter(batch -> !NetworkState.containsBatch(published, batch.getSequence()))
        .toList();
  }

  /** Returns the rows of {@code batch} that correct or withdraw a record. */
  synchronized long countReplacingRows(String site, ControlBatch batch) {
    if (batch.getSequence() == 0) {
      return batch.getReplacingRowCount();
    }
    // A caller with a newer epoch can have removed the predecessor from the cache.
    ControlBatch previous =
        batchesBySite.getOrDefault(site, new TreeMap<>()).get(batch.getSequence() - 1);
    if (previous == null) {
      previous = lister.listBatches(site, batch.getSequence() - 1).getFirst();
    }
    return batch.getReplacingRowCount() - previous.getReplacingRowCount();
  }
}
