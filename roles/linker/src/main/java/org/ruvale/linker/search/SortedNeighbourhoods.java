package org.ruvale.linker.search;

import com.google.common.collect.Range;
import com.google.common.primitives.Ints;
import com.google.common.primitives.Longs;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrays;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.ruvale.linkage.BlockComparator;
import org.ruvale.linkage.EncodingLayout;
import org.ruvale.linkage.Encodings;
import org.ruvale.linkage.SharedIdentities;
import org.ruvale.linker.shard.Sharding;

/**
 * An oversized block: its distinct entries in several sort orders. An entry's neighbours depend on
 * the set of live entries alone, not on the order of their arrival. Immutable.
 */
final class SortedNeighbourhoods {
  /** The number of neighbours on each side of an entry, in each order. */
  static final int WINDOW = 8;

  /**
   * One person has about 0.5 distinct entries for each record without a patient number, and several
   * for each patient number.
   */
  private static final double MIN_ENTRIES_PER_PATIENT_ID = 0.8;

  private static final int GROUP_BYTES = 160;

  private static final List<Comparator<Group>> ORDERS =
      IntStream.range(0, BlockComparator.SORT_KEY_COUNT)
          .mapToObj(order ->
              Comparator.<Group>comparingLong(group -> group.sortKeys()[order])
                  .thenComparing(Group::entry, Arrays::compareUnsigned))
          .toList();

  static final SortedNeighbourhoods EMPTY =
      new SortedNeighbourhoods(new Group[ORDERS.size()][0], 0);

  /**
   * The records that have the same entry in the block.
   *
   * @param serials ascending, removed ones included
   * @param patientTokens for each serial, the token of its patient number
   */
  record Group(
      byte[] entry, long[] sortKeys, long identityKey, int[] serials, long[] patientTokens) {
    static Group createGroup(byte[] entry, int[] serials, long[] patientTokens) {
      long[] words = new long[EncodingLayout.ENTRY_WORDS];
      Encodings.copyEntry(entry, 0, words, 0);
      long[] sortKeys = new long[ORDERS.size()];
      Arrays.setAll(sortKeys, order -> BlockComparator.getSortKey(words, 0, order));
      return new Group(
          entry, sortKeys, SharedIdentities.computeIdentityKey(words, 0), serials, patientTokens);
    }

    /** Returns the lowest live serial, or -1. */
    int findLiveSerial(View view) {
      for (int serial : serials) {
        if (view.isLive(serial)) {
          return serial;
        }
      }
      return -1;
    }
  }

  private final Group[][] orders;
  private final int recordCount;

  private SortedNeighbourhoods(Group[][] orders, int recordCount) {
    this.orders = orders;
    this.recordCount = recordCount;
  }

  static byte[] copyEntry(byte[] encoding, int slot) {
    int offset = slot * EncodingLayout.ENTRY_BYTES;
    return Arrays.copyOfRange(encoding, offset, offset + EncodingLayout.ENTRY_BYTES);
  }

  /** Returns the approximate heap usage. Records with identical entries share one group. */
  long estimateBytes() {
    return (long) recordCount * (Integer.BYTES + Long.BYTES)
        + (long) orders[0].length * GROUP_BYTES;
  }

  /** Returns this block with later records; {@code serials} ascend. */
  SortedNeighbourhoods addRecords(long blockKey, int[] serials, byte[][] encodings) {
    if (serials.length == 0) {
      return this;
    }
    Map<byte[], IntArrayList> indexesByEntry = new TreeMap<>(Arrays::compareUnsigned);
    // The identical encodings of a search share one array.
    var indexesByEncoding = new IdentityHashMap<byte[], List<IntArrayList>>();
    for (int index = 0; index < serials.length; index++) {
      for (IntArrayList indexes :
          indexesByEncoding.computeIfAbsent(
              encodings[index], encoding -> listEntryIndexes(blockKey, encoding, indexesByEntry))) {
        indexes.add(index);
      }
    }
    List<Group> changedGroups = new ArrayList<>();
    indexesByEntry.forEach((entry, indexes) -> {
      Group group = findGroup(entry);
      changedGroups.add(
          Group.createGroup(
              entry,
              Ints.concat(
                  group.serials(), indexes.intStream().map(index -> serials[index]).toArray()),
              Longs.concat(
                  group.patientTokens(),
                  indexes
                      .intStream()
                      .mapToLong(index -> Encodings.getToken(encodings[index], 0))
                      .toArray())));
    });
    Group[][] newOrders = new Group[orders.length][];
    Arrays.setAll(newOrders, order -> mergeGroups(order, changedGroups));
    return new SortedNeighbourhoods(newOrders, recordCount + serials.length);
  }

  /** Returns the value in {@code indexesByEntry} of each of an encoding's entries in a block. */
  private static List<IntArrayList> listEntryIndexes(
      long blockKey, byte[] encoding, Map<byte[], IntArrayList> indexesByEntry) {
    List<IntArrayList> lists = new ArrayList<>(1);
    for (int slot = Encodings.countEntries(encoding) - 1; slot >= 0; slot--) {
      if (Sharding.getBlockKey(encoding, slot) == blockKey) {
        lists.add(
            indexesByEntry.computeIfAbsent(copyEntry(encoding, slot), _ -> new IntArrayList(1)));
      }
    }
    return lists;
  }

  /** Returns the group of an entry, which is empty if the block lacks the entry. */
  Group findGroup(byte[] entry) {
    Group emptyGroup = Group.createGroup(entry, Block.NO_SERIALS, LongArrays.EMPTY_ARRAY);
    int index = Arrays.binarySearch(orders[0], emptyGroup, ORDERS.getFirst());
    return index >= 0 ? orders[0][index] : emptyGroup;
  }

  /**
   * Returns the keys of the identities that too many of the included records have: those with more
   * patient numbers and addresses than any person, and those whose many patient numbers mostly
   * differ in address.
   */
  LongSet findSharedIdentities(IntPredicate isIncluded) {
    var recordCounts = new Long2IntOpenHashMap();
    for (Group group : orders[0]) {
      for (int serial : group.serials()) {
        recordCounts.addTo(group.identityKey(), isIncluded.test(serial) ? 1 : 0);
      }
    }
    recordCounts.remove(SharedIdentities.NO_IDENTITY);
    Long2ObjectMap<LongSet> patientTokens = new Long2ObjectOpenHashMap<>();
    var entryCounts = new Long2IntOpenHashMap();
    Long2ObjectMap<IntArrayList> patientIdCounts = new Long2ObjectOpenHashMap<>();
    for (Group group : orders[0]) {
      if (recordCounts.get(group.identityKey()) > Block.MAX_WHOLE_BLOCK_RECORDS) {
        LongSet tokens =
            patientTokens.computeIfAbsent(group.identityKey(), _ -> new LongOpenHashSet());
        int previousTokenCount = tokens.size();
        boolean isPresent = false;
        for (int index = 0; index < group.serials().length; index++) {
          if (isIncluded.test(group.serials()[index])) {
            tokens.add(group.patientTokens()[index]);
            isPresent = true;
          }
        }
        entryCounts.addTo(group.identityKey(), isPresent ? 1 : 0);
        IntArrayList counts =
            patientIdCounts.computeIfAbsent(group.identityKey(), _ -> new IntArrayList());
        if (tokens.size() > previousTokenCount) {
          counts.add(tokens.size() - previousTokenCount);
        }
      }
    }
    return LongOpenHashSet.toSet(
        patientTokens
            .keySet()
            .longStream()
            .filter(key -> {
              int patientIdCount = patientTokens.get(key).size();
              return SharedIdentities.hasDispersedPatientIds(patientIdCounts.get(key).toIntArray())
                  || (patientIdCount > Block.MAX_WHOLE_BLOCK_RECORDS
                      && Range.closed(MIN_ENTRIES_PER_PATIENT_ID, 1 / MIN_ENTRIES_PER_PATIENT_ID)
                          .contains((double) entryCounts.get(key) / patientIdCount));
            }));
  }

  /** Visits the nearest live groups on both sides of one of the block's groups, in each order. */
  void forEachNeighbour(Group group, View view, Consumer<Group> visitor) {
    for (int order = 0; order < orders.length; order++) {
      Group[] groups = orders[order];
      int center = Arrays.binarySearch(groups, group, ORDERS.get(order));
      for (int step = -1; step <= 1; step += 2) {
        int remainingCount = WINDOW;
        for (int i = center + step; i >= 0 && i < groups.length && remainingCount > 0; i += step) {
          if (groups[i].findLiveSerial(view) >= 0) {
            visitor.accept(groups[i]);
            remainingCount--;
          }
        }
      }
    }
  }

  /** Inserts or replaces groups, with one binary search and one array copy for each. */
  private Group[] mergeGroups(int order, List<Group> changedGroups) {
    Group[] groups = orders[order];
    Group[] merged = new Group[groups.length + changedGroups.size()];
    int source = 0;
    int target = 0;
    for (Group group : changedGroups.stream().sorted(ORDERS.get(order)).toList()) {
      int index = Arrays.binarySearch(groups, source, groups.length, group, ORDERS.get(order));
      int length = (index >= 0 ? index : -index - 1) - source;
      System.arraycopy(groups, source, merged, target, length);
      target += length;
      merged[target++] = group;
      source += index >= 0 ? length + 1 : length;
    }
    System.arraycopy(groups, source, merged, target, groups.length - source);
    return Arrays.copyOf(merged, target + groups.length - source);
  }
}
