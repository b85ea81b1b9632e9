package org.ruvale.cluster;

import com.google.common.collect.ImmutableMultiset;
import com.sun.management.OperatingSystemMXBean;
import java.lang.management.ManagementFactory;
import org.ruvale.config.NetworkConfig;
import org.ruvale.config.NodeDescriptor;
import org.ruvale.config.Role;

/**
 * The resources of a machine or container, and the nodes that share them.
 *
 * @param roles the role of each node on the machine
 */
record Machine(long memoryBytes, int processorCount, ImmutableMultiset<Role> roles) {
  private static final double ALL_HEAPS_PERCENT = 60;

  /** Workers fill their heaps with caches, so they share this part. Other heaps follow the data. */
  private static final double WORKER_HEAPS_PERCENT = 32;

  /** Describes this machine, which runs the nodes that have the host of {@code node}. */
  static Machine describeLocalMachine(NodeDescriptor node, NetworkConfig network) {
    return new Machine(
        ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize(),
        Runtime.getRuntime().availableProcessors(),
        network.nodes().stream()
            .filter(other -> other.host().equals(node.host()))
            .map(NodeDescriptor::role)
            .collect(ImmutableMultiset.toImmutableMultiset()));
  }

  /** Returns the largest heap of a node of {@code role}, in percent of the memory. */
  double computeHeapPercent(Role role) {
    double rolePercent =
        switch (role) {
          case SITE -> 10;
          case SHUFFLER, LINKER -> 25;
          case AGGREGATOR -> WORKER_HEAPS_PERCENT / roles.count(role);
          case CONTROL, GATEWAY, ADMIN -> 0;
        };
    long minHeapBytes = role == Role.AGGREGATOR ? 2L << 30 : 1L << 30;
    double percent = Math.max(rolePercent, 100.0 * minHeapBytes / memoryBytes);
    return Math.clamp(percent, ALL_HEAPS_PERCENT / roles.size(), ALL_HEAPS_PERCENT);
  }

  /** Returns a node's share of the processors, but {@code minCount} as far as they exist. */
  int countThreads(int minCount) {
    return Math.clamp(minCount, Math.ceilDiv(processorCount, roles.size()), processorCount);
  }
}
