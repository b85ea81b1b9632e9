package org.ruvale.shuffler.layout;

import org.ruvale.wire.ShufflerClusters;

/** Packs clusters into messages whose tasks have requests and responses below the message limit. */
final class ClusterBatches {
  static final int MAX_SERIAL_COUNT = 2 << 20;
  private static final int MAX_CLUSTER_COUNT = 1 << 19;

  private ClusterBatches() {}

  /** Appends a cluster, and returns whether {@code batch} is full. */
  static boolean appendCluster(ShufflerClusters.Builder batch, int[] serials) {
    batch.addSizes(serials.length);
    for (int serial : serials) {
      batch.addSerials(serial);
    }
    return batch.getSerialsCount() >= MAX_SERIAL_COUNT
        || batch.getSizesCount() == MAX_CLUSTER_COUNT;
  }
}
