package org.ruvale.site.optout;

import com.google.common.hash.HashFunction;
import com.google.protobuf.ByteString;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.time.Instant;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.ruvale.site.log.ErasedRows;
import org.ruvale.wire.SiteErasedRows;
import org.ruvale.wire.SiteErasure;
import org.ruvale.wire.SiteOptOutChange;

/** A site's opt-outs and erasures after some changes. Immutable. */
public final class OptOutList {
  private final HashFunction hashFunction;
  private final int changeCount;

  private final LongSet excludedKeys = new LongOpenHashSet();
  private final LongSet includedKeys = new LongOpenHashSet();

  private final Long2IntOpenHashMap exclusionCountsByAnySpelling = new Long2IntOpenHashMap();
  private final Map<String, Erasure> erasures = new LinkedHashMap<>();
  private final ErasedRows erasedRows;

  /**
   * A requested erasure.
   *
   * @param dueAtMillis when its rows became blank; 0 while a retained epoch may have them
   */
  public record Erasure(String id, Instant requestedAt, SiteErasure request, long dueAtMillis) {
    public boolean isDue() {
      return dueAtMillis > 0;
    }
  }

  /** Applies {@code changes}, which are in the order of their times. */
  public OptOutList(HashFunction hashFunction, Collection<SiteOptOutChange> changes) {
    this.hashFunction = hashFunction;
    changeCount = changes.size();
    for (SiteOptOutChange change : changes) {
      setExclusions(change.getExcludedKeysList(), true);
      setExclusions(change.getIncludedKeysList(), false);
      String id = change.getErasureId();
      if (change.hasErasure()) {
        erasures.put(
            id,
            new Erasure(id, Instant.ofEpochMilli(change.getTimeMillis()), change.getErasure(), 0));
      } else if (change.getIsDue()) {
        erasures.computeIfPresent(
            id,
            (_, erasure) ->
                erasure.isDue()
                    ? erasure
                    : new Erasure(
                        id, erasure.requestedAt(), erasure.request(), change.getTimeMillis()));
      }
    }
    erasedRows = collectDueRows(changes);
  }

  private void setExclusions(List<Long> keys, boolean isExcluded) {
    for (int index = 0; index < keys.size(); index += 2) {
      long key = keys.get(index + 1);
      var _ = isExcluded ? includedKeys.remove(key) : includedKeys.add(key);
      if (isExcluded ? excludedKeys.add(key) : excludedKeys.remove(key)) {
        exclusionCountsByAnySpelling.addTo(keys.get(index), isExcluded ? 1 : -1);
      }
    }
  }

  private ErasedRows collectDueRows(Collection<SiteOptOutChange> changes) {
    Map<ByteString, BitSet> rowsByBatchDigest = new HashMap<>();
    for (SiteOptOutChange change : changes) {
      Erasure erasure = erasures.get(change.getErasureId());
      if (erasure != null && erasure.isDue()) {
        for (SiteErasedRows rows : change.getErasedRowsList()) {
          BitSet batchRows =
              rowsByBatchDigest.computeIfAbsent(rows.getBatchDigest(), _ -> new BitSet());
          rows.getRowsList().forEach(batchRows::set);
        }
      }
    }
    return new ErasedRows(rowsByBatchDigest);
  }

  /** Returns a version: changes are only added. */
  public int getChangeCount() {
    return changeCount;
  }

  public int getExcludedCount() {
    return excludedKeys.size();
  }

  /** Returns the number of ids that are excluded, or have been included again. */
  public int getEntryCount() {
    return excludedKeys.size() + includedKeys.size();
  }

  /**
   * Returns whether the site must keep the patient's rows out. Another spelling of an excluded id
   * is excluded too, unless it has been included explicitly.
   */
  public boolean excludesPatient(String patientId) {
    return !patientId.isEmpty()
        && exclusionCountsByAnySpelling.get(PatientKey.hashAnySpelling(hashFunction, patientId)) > 0
        && !includedKeys.contains(PatientKey.hashId(hashFunction, patientId).exact());
  }

  public boolean hasEntry(PatientKey key) {
    return hasExclusion(key) || includedKeys.contains(key.exact());
  }

  public boolean hasExclusion(PatientKey key) {
    return excludedKeys.contains(key.exact());
  }

  /** Returns the erasures in the order of their requests. */
  public List<Erasure> listErasures() {
    return List.copyOf(erasures.values());
  }

  /** Returns the rows of the erasures that are due. */
  public ErasedRows getErasedRows() {
    return erasedRows;
  }
}
