package org.ruvale.site.ingest;

import com.google.common.collect.Sets;
import java.util.List;
import java.util.Set;
import org.ruvale.encoding.SharedIdentityCounts;
import org.ruvale.site.log.StoredBatch;

/**
 * The site's {@linkplain SharedIdentityCounts shared identities} before and after a batch. A row is
 * encoded with those of its own batch, so the site repeats the live rows for which they differ.
 */
record SharedIdentityChange(Set<Long> previousKeys, Set<Long> keys) {
  /** Returns whether {@code keys} and the batch that stores a row disagree on its identity. */
  boolean changesRow(IdentityRows rows, int row, StoredBatch storedBatch) {
    Set<Long> storedKeys = storedBatch.segment().getSharedIdentities();
    if (storedKeys.isEmpty() && keys.isEmpty()) {
      return false;
    }
    long key = rows.getIdentityKey(row);
    return storedKeys.contains(key) != keys.contains(key);
  }

  List<String> listNotes() {
    int newCount = Sets.difference(keys, previousKeys).size();
    return newCount == 0
        ? List.of()
        : List.of(
            ("names and birth dates that no longer link records, because implausibly many values of"
                    + " patient_id have each: %d. If one is a real patient, give those records one"
                    + " patient_id")
                .formatted(newCount));
  }
}
