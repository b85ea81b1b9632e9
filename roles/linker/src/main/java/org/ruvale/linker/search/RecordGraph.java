package org.ruvale.linker.search;

import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.ruvale.linker.shard.ShardReader;

/** The records that one search has met, numbered from 0 as nodes, with union-find over them. */
final class RecordGraph {
  private final Int2IntOpenHashMap nodesBySerial;
  private final IntArrayList serials = new IntArrayList();
  private final IntArrayList parents = new IntArrayList();
  private final List<byte[]> encodings = new ArrayList<>();
  private final SearchMemory.Reservation memory;
  private long encodingBytes;

  RecordGraph(int expectedNodeCount, SearchMemory.Reservation memory) {
    this.memory = memory;
    nodesBySerial = new Int2IntOpenHashMap(expectedNodeCount);
    nodesBySerial.defaultReturnValue(-1);
  }

  int getNodeCount() {
    return serials.size();
  }

  int getOrAddNode(int serial) {
    int node = nodesBySerial.putIfAbsent(serial, serials.size());
    if (node >= 0) {
      return node;
    }
    parents.add(serials.size());
    serials.add(serial);
    return serials.size() - 1;
  }

  int getSerial(int node) {
    return serials.getInt(node);
  }

  /** Returns the encoding of a node that was added before the last {@link #loadEncodings}. */
  byte[] getEncoding(int node) {
    return encodings.get(node);
  }

  void loadEncodings(ShardReader shards) {
    if (encodings.size() < serials.size()) {
      // Only the seeds are loaded before the size of an encoding is known.
      memory.reserveBytes(encodingBytes * serials.size() / Math.max(1, encodings.size()));
      int[] newSerials = Arrays.copyOfRange(serials.elements(), encodings.size(), serials.size());
      for (byte[] encoding : shards.readEncodings(newSerials)) {
        encodings.add(encoding);
        encodingBytes += encoding.length;
      }
    }
  }

  int findRoot(int node) {
    int[] parent = parents.elements();
    int root = node;
    while (parent[root] != root) {
      parent[root] = parent[parent[root]];
      root = parent[root];
    }
    return root;
  }

  void connectNodes(int left, int right) {
    int leftRoot = findRoot(left);
    int rightRoot = findRoot(right);
    parents.set(Math.max(leftRoot, rightRoot), Math.min(leftRoot, rightRoot));
  }
}
