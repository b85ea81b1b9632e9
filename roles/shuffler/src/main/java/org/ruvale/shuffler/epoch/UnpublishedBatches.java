package org.ruvale.shuffler.epoch;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.ruvale.protocol.wire.ControlBatch;
import org.ruvale.protocol.wire.ControlWatermark;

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

  /** Returns the batches after {@code start}, a published watermark, up to {@code endSequence}. */
  synchronized List<ControlBatch> listBatches(ControlWatermark start, long endSequence) {
    long firstSequence = start.getBatchCount();
    if (endSequence <= firstSequence) {
      return List.of();
    }
    NavigableMap<Long, ControlBatch> batches =
        batchesBySite.computeIfAbsent(start.getSite(), _ -> new TreeMap<>());
    batches.headMap(firstSequence).clear();
    long nextSequence = batches.containsKey(firstSequence) ? batches.lastKey() + 1 : firstSequence;
    if (nextSequence < endSequence) {
      lister
          .listBatches(start.getSite(), nextSequence)
          .forEach(batch -> batches.put(batch.getSequence(), batch));
    }
    return List.copyOf(batches.headMap(endSequence).values());
  }
}
