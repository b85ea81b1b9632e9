package org.ruvale.linker.search;

import static org.ruvale.linkage.EncodingLayout.ENTRY_BYTES;

import it.unimi.dsi.fastutil.Hash;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.objects.Object2IntMap;
import it.unimi.dsi.fastutil.objects.Object2IntOpenCustomHashMap;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.ruvale.linker.shard.ShardReader;

/**
 * The records that one search has met, numbered from 0 as nodes, with union-find over them.
 * Identical encodings share one array.
 */
final class RecordGraph {
  /** Hashes only the first and the last entry, which are pseudorandom and have every field. */
  private static final class EncodingHashStrategy implements Hash.Strategy<byte[]> {
    @Override
    public int hashCode(byte[] encoding) {
      ByteBuffer buffer = ByteBuffer.wrap(encoding);
      long hash = 0;
      for (int offset = 0;
          offset + Long.BYTES <= Math.min(ENTRY_BYTES, encoding.length);
          offset += Long.BYTES) {
        hash =
            31 * hash
                + buffer.getLong(offset)
                + 7 * buffer.getLong(encoding.length - Long.BYTES - offset);
      }
      return Long.hashCode(hash);
    }

    @Override
    public boolean equals(byte @Nullable [] left, byte @Nullable [] right) {
      return Arrays.equals(left, right);
    }
  }

  private final Int2IntOpenHashMap nodesBySerial;
  private final IntArrayList serials = new IntArrayList();
  private final IntArrayList parents = new IntArrayList();
  private final List<byte[]> encodings = new ArrayList<>();
  private final IntArrayList originals = new IntArrayList();

  @SuppressWarnings({"UndefinedEquals", "ArrayAsKeyOfSetOrMap"}) // The strategy compares contents.
  private final Object2IntMap<byte[]> originalsByEncoding =
      new Object2IntOpenCustomHashMap<>(new EncodingHashStrategy());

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

  /** Returns the first node with the encoding of {@code node}, which must be loaded. */
  int getOriginal(int node) {
    return originals.getInt(node);
  }

  void loadEncodings(ShardReader shards) {
    if (encodings.size() < serials.size()) {
      // Only the seeds are loaded before the size of an encoding is known.
      memory.reserveBytes(encodingBytes * serials.size() / Math.max(1, encodings.size()));
      int[] newSerials = Arrays.copyOfRange(serials.elements(), encodings.size(), serials.size());
      for (byte[] encoding : shards.readEncodings(newSerials)) {
        int original = originalsByEncoding.mergeInt(encoding, encodings.size(), Math::min);
        originals.add(original);
        encodings.add(original < encodings.size() ? encodings.get(original) : encoding);
        encodingBytes += encoding.length;
      }
    }
  }

  /** Returns a reader of {@code shards} that has only the loaded encodings, and no need to wait. */
  ShardReader createReader(ShardReader shards) {
    return new ShardReader() {
      @Override
      public int[][] findBlocks(long[] blockKeys, int limit) {
        return shards.findBlocks(blockKeys, limit);
      }

      @Override
      public byte[][] readEncodings(int[] loadedSerials) {
        byte[][] result = new byte[loadedSerials.length][];
        Arrays.setAll(result, index -> getEncoding(nodesBySerial.get(loadedSerials[index])));
        return result;
      }
    };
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
