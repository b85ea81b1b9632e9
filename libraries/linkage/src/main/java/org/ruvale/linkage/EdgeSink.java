package org.ruvale.linkage;

/** Receives the edges of one block. */
@FunctionalInterface
public interface EdgeSink {
  /** Receives the {@link Evidence} for two entries; indexes are in the block, left &lt; right. */
  void accept(int left, int right, int evidence);
}
