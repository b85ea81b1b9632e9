package org.ruvale.encoding;

import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.nio.ByteBuffer;
import java.util.BitSet;

/**
 * How many people at one site have each name, birth date and locality, in a sample of its rows. A
 * name that is common at the site counts as common, whatever the name table says. Immutable.
 *
 * <p>A row is always encoded with the counts of the rows below {@link #getHorizon} of its batch, so
 * every replica gives it the same encoding at any time.
 */
public final class NameCounts {
  public static final NameCounts EMPTY = builder(0).build();

  /** Keeps early dates while a sample is read, since the sample decides whether they are real. */
  private static final NameCounts HISTORICAL =
      new NameCounts(
          new Long2IntOpenHashMap(), 0, 0, LongSet.of(SiteTrait.HISTORICAL_COHORT.toKey(0)));

  private static final long MAX_SAMPLED_ROWS = 500_000;
  private static final int ENTRY_BYTES = Long.BYTES + Integer.BYTES;
  private static final int FILTER_BITS_PER_TRAIT = 8;

  /** Keeps two equal values in a very small sample from counting as a frequent value. */
  private static final int PRIOR_PEOPLE = 500;

  /** A person with a mistyped record is in the sample twice. */
  private static final int OWN_COUNT = 2;

  private final LongTable counts;
  private final int personCount;
  private final long horizon;

  /** The keys of the {@link SiteTrait}s. */
  private final LongSet traits;

  /** A bit for each of {@link #traits}. Most lookups end here, within the core's cache. */
  private final BitSet traitFilter = new BitSet();

  private final int filterMask;

  private final boolean hasSharedIdentities;
  private final NameCounts withoutSharedIdentities;

  private NameCounts(Long2IntOpenHashMap counts, int personCount, long horizon, LongSet traits) {
    this(new LongTable(counts.keySet(), counts::get), personCount, horizon, traits, true);
  }

  private NameCounts(
      LongTable counts,
      int personCount,
      long horizon,
      LongSet traits,
      boolean hasSharedIdentities) {
    this.hasSharedIdentities = hasSharedIdentities;
    withoutSharedIdentities =
        hasSharedIdentities ? new NameCounts(counts, personCount, horizon, traits, false) : this;
    this.traits = traits;
    this.horizon = horizon;
    this.counts = counts;
    this.personCount = personCount;
    filterMask = HashCommon.nextPowerOfTwo(1 + FILTER_BITS_PER_TRAIT * traits.size()) - 1;
    traits.forEach((long key) -> traitFilter.set((int) key & filterMask));
  }

  /** Rounds a site's row count after a batch down to its three most significant bits. */
  public static long getHorizon(long siteRowCount) {
    return siteRowCount & -Math.max(1, Long.highestOneBit(siteRowCount) >> 2);
  }

  /** Restores the result of {@link #toBytes}. */
  public static NameCounts fromBytes(byte[] bytes) {
    ByteBuffer buffer = ByteBuffer.wrap(bytes);
    int personCount = buffer.getInt();
    long horizon = buffer.getLong();
    var traits = new LongOpenHashSet();
    for (int remainingCount = buffer.getInt(); remainingCount > 0; remainingCount--) {
      traits.add(buffer.getLong());
    }
    var counts = new Long2IntOpenHashMap(buffer.remaining() / ENTRY_BYTES);
    while (buffer.hasRemaining()) {
      counts.put(buffer.getLong(), buffer.getInt());
    }
    return new NameCounts(counts, personCount, horizon, traits);
  }

  /** Returns the counts in a form that is as sensitive as the names themselves. */
  public byte[] toBytes() {
    long[] keys = counts.listKeys();
    ByteBuffer buffer =
        ByteBuffer.allocate((2 + traits.size()) * Long.BYTES + keys.length * ENTRY_BYTES);
    buffer.putInt(personCount).putLong(horizon).putInt(traits.size());
    traits.longStream().forEach(buffer::putLong);
    for (long key : keys) {
      buffer.putLong(key).putInt((int) counts.getValue(key));
    }
    return buffer.array();
  }

  public static Builder builder(long horizon) {
    return new Builder(horizon);
  }

  /** Returns the fraction of people for a value's count, without the record's own person. */
  double toFrequency(int count) {
    int otherCount = Math.max(0, count - OWN_COUNT);
    return (double) otherCount / (personCount + PRIOR_PEOPLE);
  }

  /** Returns an upper bound of the share of a network's people that have a row at this site. */
  double estimateCoverage(long expectedPeople) {
    return Math.min(1, 2.0 * horizon / expectedPeople);
  }

  boolean hasTrait(SiteTrait trait, long value) {
    long key = trait.toKey(value);
    return (hasSharedIdentities || trait != SiteTrait.SHARED_IDENTITY)
        && traitFilter.get((int) key & filterMask)
        && traits.contains(key);
  }

  /**
   * Returns the counts for a batch that lists its shared identities, which the sample's may
   * contradict.
   */
  public NameCounts withoutSharedIdentities() {
    return withoutSharedIdentities;
  }

  /** Returns the sampled people with a value, or 0 if there is only one. */
  int getCount(Feature feature, long value) {
    return (int) counts.getValue(feature.toKey(value));
  }

  /** Returns the {@link #getCount} of each {@link Feature#toKey key}. */
  long[] getCounts(long[] keys) {
    return counts.getValues(keys);
  }

  /** Collects the sample. */
  public static final class Builder {
    private static final Part[] PARTS = Part.values();

    private final long horizon;
    private final long stride;
    private final Long2IntOpenHashMap counts = new Long2IntOpenHashMap();
    private final LongOpenHashSet people = new LongOpenHashSet();

    private final TraitLearner traitLearner;

    private Builder(long horizon) {
      this.horizon = horizon;
      stride = Math.max(1, Math.ceilDiv(horizon, MAX_SAMPLED_ROWS));
      traitLearner = new TraitLearner(stride);
    }

    public boolean isSampled(long rowIndex) {
      return rowIndex % stride == 0;
    }

    /** Adds a sampled row; rows must come in row order. A repeated person counts once. */
    public void add(Identity identity) {
      NormalizedIdentity normalized = NormalizedIdentity.parse(identity, HISTORICAL);
      traitLearner.addRow(identity, normalized);
      if (people.add(normalized.hashPerson())) {
        for (Part part : PARTS) {
          Feature feature = part.getFeature();
          long value = part.getValue(normalized);
          if (part.isCounted() && value != Fingerprints.MISSING) {
            counts.addTo(feature.toKey(value), 1);
          }
        }
      }
    }

    public NameCounts build() {
      var repeated = new Long2IntOpenHashMap();
      counts
          .long2IntEntrySet()
          .fastForEach(entry -> {
            if (entry.getIntValue() > 1) {
              repeated.put(entry.getLongKey(), entry.getIntValue());
            }
          });
      return new NameCounts(repeated, people.size(), horizon, traitLearner.findTraits());
    }
  }
}
