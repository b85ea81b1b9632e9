package org.ruvale.linker.search;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Sets;
import io.grpc.Status;
import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.ruvale.linkage.Encodings;
import org.ruvale.linkage.SharedIdentities;
import org.ruvale.linker.search.SortedNeighbourhoods.Group;
import org.ruvale.linker.shard.Frame;
import org.ruvale.linker.shard.ShardReader;
import org.ruvale.linker.shard.Sharding;

/**
 * A breadth-first search of the match graph from some seeds, with one batch of shard reads for each
 * level. Two live records have an edge if they are candidates and share a whole block, or if their
 * entries in a split block are identical, or are neighbours and candidates.
 *
 * <p>A record whose identity is shared in a split block has no edges there. Two such records have
 * one in a whole block only if they have one patient number, or identical entries in the split one.
 * So a batch with one name in all rows forms no large component.
 *
 * <p>Live records with identical encodings have the same edges, so only the first is expanded.
 *
 * <p>The search also reports the earlier records that a change gave or cost an edge, unless the
 * edge leads to a new record. The components of those and of the new records are all that changed.
 */
final class ComponentSearch {
  /**
   * Blocks with fewer index entries are read in one batch; larger ones one by one. Nearly every
   * patient has fewer records.
   */
  static final int BATCH_LOOKUP_LIMIT = 4096;

  /** A block as this search knows it, once its level's batch of reads has returned. */
  private static final class LoadedBlock {
    int[] memberNodes = Block.NO_SERIALS;
    @Nullable SortedNeighbourhoods neighbourhoods;
    LongSet sharedIdentities = LongSet.of();
  }

  private final View view;
  private final ShardReader shards;
  private final RecordGraph graph;
  private final Long2ObjectOpenHashMap<LoadedBlock> blocks;
  private final Set<Group> expandedGroups = Sets.newIdentityHashSet();
  private final BitSet reachedNodes = new BitSet();
  private final BitSet expandedNodes = new BitSet();
  private final BitSet sharedIdentityNodes = new BitSet();
  private final IntSet affectedSerials = new IntOpenHashSet();

  /** For the original of each encoding, the first live node that the search has reached with it. */
  private final Int2IntMap representatives = new Int2IntOpenHashMap();

  /** The representatives that are known to have an edge to their duplicates. */
  private final BitSet selfCandidates = new BitSet();

  /** For each node, the last node that was compared with it, plus 1. */
  private int[] comparisonStamps = new int[0];

  private IntArrayList frontier = new IntArrayList();
  private long comparisonCount;

  /** Runs the search; {@code seeds} are live, or were removed since the previous clusters. */
  ComponentSearch(View view, ShardReader shards, int[] seeds, SearchMemory.Reservation memory) {
    this.view = view;
    this.shards = shards;
    graph = new RecordGraph(4 * seeds.length, memory);
    blocks = new Long2ObjectOpenHashMap<>(16 * seeds.length);
    for (int seed : seeds) {
      reachNode(graph.getOrAddNode(seed));
    }
    while (!frontier.isEmpty()) {
      graph.loadEncodings(shards);
      frontier.forEach((int node) -> requireEncoding(node));
      frontier.removeIf((int node) -> joinRepresentative(node));
      int[] nodes = frontier.toIntArray();
      frontier = new IntArrayList();
      LoadedBlock[][] blocksByNode = loadBlocks(nodes);
      graph.loadEncodings(shards);
      comparisonStamps = IntArrays.grow(comparisonStamps, graph.getNodeCount());
      for (int index = 0; index < nodes.length; index++) {
        expandNode(nodes[index], blocksByNode[index]);
      }
    }
  }

  /** Fails for a view from before a compaction, such as that of a restored epoch. */
  private void requireEncoding(int node) {
    if (Frame.isErased(graph.getEncoding(node))) {
      throw Status.DATA_LOSS
          .withDescription("The view needs a record that a compaction has erased")
          .asRuntimeException();
    }
  }

  /**
   * Returns whether {@code node} needs no expansion, because it now is connected to a live node
   * with its encoding. Their patient number's block gives that edge, whether it is whole or split.
   */
  private boolean joinRepresentative(int node) {
    if (!view.isLive(graph.getSerial(node))) {
      return false;
    }
    int representative = representatives.computeIfAbsent(graph.getOriginal(node), (int _) -> node);
    byte[] encoding = graph.getEncoding(node);
    if (representative == node
        || !(selfCandidates.get(representative)
            || (Encodings.hasPatientEntry(encoding)
                && view.getComponentLinker().isCandidate(encoding, encoding)))) {
      return false;
    }
    selfCandidates.set(representative);
    expandedNodes.set(node);
    graph.connectNodes(node, representative);
    return true;
  }

  int getReachedCount() {
    return reachedNodes.cardinality();
  }

  long getComparisonCount() {
    return comparisonCount;
  }

  /** Returns, in ascending order, the affected records that are outside the found components. */
  int[] listAffectedSerials() {
    return affectedSerials
        .intStream()
        .filter(serial -> !reachedNodes.get(graph.getOrAddNode(serial)))
        .sorted()
        .toArray();
  }

  List<Component> listComponents() {
    long[] rootsAndNodes =
        reachedNodes.stream()
            .filter(node -> view.isLive(graph.getSerial(node)))
            .mapToLong(node -> (long) graph.findRoot(node) << 32 | node)
            .sorted()
            .toArray();
    List<Component> components = new ArrayList<>();
    for (int start = 0, end = 0; start < rootsAndNodes.length; start = end) {
      while (end < rootsAndNodes.length && rootsAndNodes[end] >> 32 == rootsAndNodes[start] >> 32) {
        end++;
      }
      int[] nodes = new int[end - start];
      for (int index = 0; index < nodes.length; index++) {
        nodes[index] = (int) rootsAndNodes[start + index];
      }
      components.add(createComponent(nodes));
    }
    return components;
  }

  private Component createComponent(int[] nodes) {
    IntArrays.quickSort(
        nodes,
        (left, right) -> {
          int order = Arrays.compareUnsigned(graph.getEncoding(left), graph.getEncoding(right));
          return order != 0 ? order : graph.getSerial(left) - graph.getSerial(right);
        });
    int[] serials = new int[nodes.length];
    byte[][] encodings = new byte[nodes.length][];
    for (int index = 0; index < nodes.length; index++) {
      serials[index] = graph.getSerial(nodes[index]);
      encodings[index] = graph.getEncoding(nodes[index]);
    }
    return new Component(
        serials,
        encodings,
        Arrays.stream(nodes).filter(sharedIdentityNodes::get).map(graph::getSerial).findFirst());
  }

  /** Returns the block of each slot of {@code nodes}, with its members added to the graph. */
  private LoadedBlock[][] loadBlocks(int[] nodes) {
    LoadedBlock[][] blocksByNode = new LoadedBlock[nodes.length][];
    LongArrayList newKeys = new LongArrayList();
    List<LoadedBlock> newBlocks = new ArrayList<>();
    for (int index = 0; index < nodes.length; index++) {
      byte[] encoding = graph.getEncoding(nodes[index]);
      blocksByNode[index] = new LoadedBlock[Encodings.countEntries(encoding)];
      for (int slot = 0; slot < blocksByNode[index].length; slot++) {
        long blockKey = Sharding.getBlockKey(encoding, slot);
        LoadedBlock block = blocks.get(blockKey);
        if (block == null) {
          block = new LoadedBlock();
          blocks.put(blockKey, block);
          newKeys.add(blockKey);
          newBlocks.add(block);
        }
        blocksByNode[index][slot] = block;
      }
    }
    int[][] serials = shards.findBlocks(newKeys.toLongArray(), BATCH_LOOKUP_LIMIT);
    // The split blocks of one patient have the same records, which one batch then reads once.
    var prefetchedBlocks = new BitSet();
    for (int index = 0; index < serials.length; index++) {
      if (serials[index].length > Block.MAX_WHOLE_BLOCK_RECORDS
          && serials[index].length < BATCH_LOOKUP_LIMIT
          && !view.getSplitBlocks().containsBlock(newKeys.getLong(index))) {
        prefetchedBlocks.set(index);
        for (int serial : serials[index]) {
          var _ = graph.getOrAddNode(serial);
        }
      }
    }
    if (!prefetchedBlocks.isEmpty()) {
      graph.loadEncodings(shards);
    }
    ShardReader prefetched = graph.createReader(shards);
    for (int index = 0; index < serials.length; index++) {
      if (serials[index].length > 0) {
        fillBlock(
            newBlocks.get(index),
            newKeys.getLong(index),
            serials[index],
            prefetchedBlocks.get(index) ? prefetched : shards);
      }
    }
    return blocksByNode;
  }

  private void fillBlock(LoadedBlock loaded, long blockKey, int[] serials, ShardReader reader) {
    Block block =
        serials.length <= Block.MAX_WHOLE_BLOCK_RECORDS
            ? Block.createWhole(serials, view)
            : view.getSplitBlocks()
                .loadBlock(
                    blockKey, serials.length < BATCH_LOOKUP_LIMIT ? serials : null, view, reader);
    loaded.neighbourhoods = block.neighbourhoods();
    loaded.sharedIdentities = block.sharedIdentities();
    loaded.memberNodes = new int[block.members().length];
    Arrays.setAll(loaded.memberNodes, index -> graph.getOrAddNode(block.members()[index]));
    for (int serial : block.affectedSerials()) {
      addAffectedSerial(serial);
    }
  }

  private void expandNode(int node, LoadedBlock[] blocksBySlot) {
    byte[] encoding = graph.getEncoding(node);
    boolean live = view.isLive(graph.getSerial(node));
    expandedNodes.set(node, live);
    List<byte[]> sharedEntries = List.of();
    for (int slot = 0; slot < blocksBySlot.length; slot++) {
      SortedNeighbourhoods neighbourhoods = blocksBySlot[slot].neighbourhoods;
      if (neighbourhoods != null) {
        Group group = neighbourhoods.findGroup(SortedNeighbourhoods.copyEntry(encoding, slot));
        LongSet sharedIdentities = blocksBySlot[slot].sharedIdentities;
        if (!live) {
          addAffectedSerial(group.findLiveSerial(view));
          addAffectedNeighbours(neighbourhoods, group);
        } else if (sharedIdentities.contains(group.identityKey())) {
          sharedIdentityNodes.set(node);
          sharedEntries =
              ImmutableList.<byte[]>builder().addAll(sharedEntries).add(group.entry()).build();
          if (expandedGroups.add(group) && view.isNew(group.findLiveSerial(view))) {
            addAffectedNeighbours(neighbourhoods, group);
          }
        } else if (expandedGroups.add(group)) {
          expandGroup(node, neighbourhoods, group, sharedIdentities);
        }
      }
    }
    for (LoadedBlock block : blocksBySlot) {
      for (int member : block.memberNodes) {
        visitMember(node, live, member, sharedEntries);
      }
    }
  }

  private void visitMember(int node, boolean live, int member, List<byte[]> sharedEntries) {
    if (comparisonStamps[member] == node + 1
        || (live
            && (expandedNodes.get(member) || graph.findRoot(member) == graph.findRoot(node)))) {
      return;
    }
    comparisonStamps[member] = node + 1;
    byte[] encoding = graph.getEncoding(node);
    byte[] other = graph.getEncoding(member);
    boolean isSeparated =
        !sharedEntries.isEmpty()
            && Encodings.getToken(encoding, 0) != Encodings.getToken(other, 0)
            && sharedEntries.stream()
                .anyMatch(entry -> SharedIdentities.differsOnlyOutsideIdentity(entry, other));
    if (!isSeparated && isCandidate(encoding, other)) {
      if (live) {
        addEdge(node, member);
      } else {
        addAffectedSerial(graph.getSerial(member));
      }
    }
  }

  private void expandGroup(
      int node, SortedNeighbourhoods neighbourhoods, Group group, LongSet sharedIdentities) {
    for (int serial : group.serials()) {
      if (view.isLive(serial)) {
        addEdge(node, graph.getOrAddNode(serial));
      }
    }
    neighbourhoods.forEachNeighbour(
        group,
        view,
        neighbour -> {
          if (!expandedGroups.contains(neighbour)
              && !sharedIdentities.contains(neighbour.identityKey())
              && isCandidate(group.entry(), neighbour.entry())) {
            addEdge(node, graph.getOrAddNode(neighbour.findLiveSerial(view)));
          }
        });
    if (view.isNew(group.findLiveSerial(view))) {
      addAffectedNeighbours(neighbourhoods, group);
    }
  }

  /** A group that appears or disappears moves its neighbours out of or into each other's window. */
  private void addAffectedNeighbours(SortedNeighbourhoods neighbourhoods, Group group) {
    neighbourhoods.forEachNeighbour(
        group, view, neighbour -> addAffectedSerial(neighbour.findLiveSerial(view)));
  }

  private void addAffectedSerial(int serial) {
    if (serial >= 0 && !view.isNew(serial)) {
      affectedSerials.add(serial);
    }
  }

  private boolean isCandidate(byte[] left, byte[] right) {
    comparisonCount++;
    return view.getComponentLinker().isCandidate(left, right);
  }

  private void addEdge(int node, int neighbour) {
    graph.connectNodes(node, neighbour);
    reachNode(neighbour);
  }

  private void reachNode(int node) {
    if (!reachedNodes.get(node)) {
      reachedNodes.set(node);
      frontier.add(node);
    }
  }
}
