package org.ruvale.encoding;

import it.unimi.dsi.fastutil.ints.IntSet;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.BitSet;

/**
 * Finds the identities and birth dates that a site enters for unknown ones. The result is a
 * function of the rows alone, but a call groups only the {@link DatePartitions} whose digest
 * differs from the last call's. So a dry run or a conflicting batch needs no undo. Not thread-safe.
 */
public final class DefaultIdentifiers {
  private final BirthDateCounts birthDateCounts = new BirthDateCounts();
  private final long[] digests = new long[DatePartitions.COUNT];

  /** Those with an identity that other partitions' rows can make a shared one, or no longer one. */
  private final BitSet candidatePartitions = new BitSet();

  /**
   * A site's defaults.
   *
   * @param sharedIdentities see {@link SharedIdentityCounts#findSharedIdentities}
   * @param birthDates as numbers yyyymmdd
   */
  public record Defaults(LongSet sharedIdentities, IntSet birthDates) {}

  /** Returns the defaults of a site whose live rows are {@code rows}. */
  public Defaults findDefaults(IdentitySummary.Rows rows) {
    var partitions = new DatePartitions(rows);
    BitSet selected = (BitSet) candidatePartitions.clone();
    for (int partition = 0; partition < DatePartitions.COUNT; partition++) {
      if (partitions.getDigest(partition) != digests[partition]) {
        selected.set(partition);
      }
    }
    partitions.copyRows(selected);
    Long2ObjectMap<LongArrayList> candidates = new Long2ObjectOpenHashMap<>();
    selected.stream()
        .forEach(partition -> {
          Long2ObjectMap<LongArrayList> groups =
              SharedIdentityCounts.findCandidates(
                  partitions.getRows(partition), partitions.getRowCount(partition));
          candidatePartitions.set(partition, !groups.isEmpty());
          candidates.putAll(groups);
        });
    LongSet sharedIdentities = SharedIdentityCounts.selectSharedIdentities(candidates, rows);
    selected.stream()
        .forEach(partition -> {
          birthDateCounts.replacePartition(
              partition, partitions.getRows(partition), sharedIdentities);
          digests[partition] = partitions.getDigest(partition);
        });
    return new Defaults(sharedIdentities, birthDateCounts.findDefaultDates());
  }
}
