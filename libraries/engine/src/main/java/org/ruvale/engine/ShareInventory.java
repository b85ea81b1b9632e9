package org.ruvale.engine;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.google.common.hash.HashCode;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;
import org.ruvale.circuit.record.Derivation;
import org.ruvale.engine.column.SliceShareCache;
import org.ruvale.engine.column.SliceShareCache.Entry;
import org.ruvale.engine.layout.Slice;
import org.ruvale.mpc.party.SharedPlane;
import org.ruvale.wire.ControlWatermark;

/**
 * The cached shares that one session can use. It references them, so an eviction does not affect
 * it. Its items are the lease's columns and then the circuit's derivations.
 */
final class ShareInventory {
  private final SliceShareCache cache;
  private final int columnCount;
  private final Map<Slice, Integer> firstIndexBySlice = new HashMap<>();
  private final List<SliceShareCache.Key> keys = new ArrayList<>();
  private final AtomicReferenceArray<@Nullable Entry> entries;

  /** Looks up every item in every slice of the lease. */
  ShareInventory(SliceShareCache cache, LeasedChunks leased, List<Derivation> derivations) {
    this.cache = cache;
    columnCount = leased.columns().size();
    List<HashCode> itemDigests = new ArrayList<>();
    leased.columns().forEach(column -> itemDigests.add(column.digest()));
    for (Derivation derivation : derivations) {
      itemDigests.add(Hashing.sha256().hashString("derivation " + derivation.getKey(), UTF_8));
    }
    itemDigests.replaceAll(item -> addContext(item, leased.query()));
    for (Slice slice : leased.listSlices()) {
      firstIndexBySlice.put(slice, keys.size());
      itemDigests.forEach(
          item -> keys.add(new SliceShareCache.Key(item, leased.excludedSites(), slice.getId())));
    }
    entries = new AtomicReferenceArray<>(keys.size());
    for (int i = 0; i < keys.size(); i++) {
      entries.set(i, cache.findEntry(keys.get(i)));
    }
  }

  /**
   * Each committee has its own shares. A segment can outlive a site's exclusion from the network.
   * The site's rows in it are then not fetched, so those shares must not answer an epoch in which
   * the rows are live.
   */
  private static HashCode addContext(HashCode item, LoadedQuery query) {
    Hasher hasher = Hashing.sha256().newHasher().putBytes(item.asBytes());
    hasher.putString(query.committee().getName(), UTF_8).putByte((byte) 0);
    query.epoch().getWatermarksList().stream()
        .filter(ControlWatermark::getExcluded)
        .forEach(site -> hasher.putString(site.getSite(), UTF_8).putByte((byte) 0));
    return hasher.hash();
  }

  int getDerivationItem(int derivationIndex) {
    return columnCount + derivationIndex;
  }

  /** Returns each entry's generation, or 0 where the cache has none. */
  List<Long> listGenerations() {
    List<Long> generations = new ArrayList<>(keys.size());
    for (int i = 0; i < keys.size(); i++) {
      Entry entry = entries.get(i);
      generations.add(entry == null ? 0 : entry.generation());
    }
    return generations;
  }

  /** Drops the entries that a peer lacks or has from another session, here and in the cache. */
  void retainCommonEntries(List<Long> peerGenerations) {
    for (int i = 0; i < keys.size(); i++) {
      Entry entry = entries.get(i);
      if (entry != null && entry.generation() != peerGenerations.get(i)) {
        entries.set(i, null);
        cache.removeEntry(keys.get(i), entry);
      }
    }
  }

  @Nullable List<SharedPlane> findPlanes(int item, Slice slice) {
    Entry entry = entries.get(getIndex(item, slice));
    return entry == null ? null : entry.planes();
  }

  boolean hasPlanes(int item, Slice slice) {
    return findPlanes(item, slice) != null;
  }

  /** Offers new shares to later sessions. */
  void publishEntry(int item, Slice slice, Entry entry) {
    cache.addEntry(keys.get(getIndex(item, slice)), entry);
  }

  private int getIndex(int item, Slice slice) {
    return requireNonNull(firstIndexBySlice.get(slice)) + item;
  }
}
