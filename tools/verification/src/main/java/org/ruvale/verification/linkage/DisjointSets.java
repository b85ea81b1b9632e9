package org.ruvale.verification.linkage;

import java.util.Arrays;
import java.util.concurrent.atomic.AtomicIntegerArray;

/** A thread-safe union-find structure in which each set's root is its smallest element. */
public final class DisjointSets {
  private final AtomicIntegerArray parents;

  public DisjointSets(int size) {
    int[] identity = new int[size];
    Arrays.setAll(identity, index -> index);
    parents = new AtomicIntegerArray(identity);
  }

  public int findRoot(int element) {
    int current = element;
    for (int parent = parents.get(current); parent != current; parent = parents.get(current)) {
      int grandparent = parents.get(parent);
      if (grandparent != parent) {
        parents.compareAndSet(current, parent, grandparent);
      }
      current = grandparent;
    }
    return current;
  }

  public void joinSets(int first, int second) {
    while (true) {
      int firstRoot = findRoot(first);
      int secondRoot = findRoot(second);
      int larger = Math.max(firstRoot, secondRoot);
      if (firstRoot == secondRoot
          || parents.compareAndSet(larger, larger, Math.min(firstRoot, secondRoot))) {
        return;
      }
    }
  }

  public int[] getRoots() {
    int[] roots = new int[parents.length()];
    Arrays.parallelSetAll(roots, this::findRoot);
    return roots;
  }
}
