package org.ruvale.aggregator;

import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import java.util.List;
import org.ruvale.config.NetworkConfig;
import org.ruvale.config.NodeDescriptor;
import org.ruvale.config.Role;
import org.ruvale.scheduling.TaskPlacement;

/** The workers of each operator that store a task's files on their disks. */
public final class TaskHomes {
  private static final int MAX_PLACEMENT_COUNT = 16;
  private static final LoadingCache<List<String>, TaskPlacement> PLACEMENTS =
      CacheBuilder.newBuilder()
          .maximumSize(MAX_PLACEMENT_COUNT)
          .build(CacheLoader.from(TaskPlacement::new));

  private TaskHomes() {}

  /**
   * Returns the workers of {@code operator} in the two home triples of {@code task}, the first home
   * first. An operator with fewer workers than the others uses the triples that it is in.
   */
  public static List<NodeDescriptor> listHomes(NetworkConfig network, String operator, int task) {
    List<NodeDescriptor> workers = network.getNodes(Role.AGGREGATOR, operator);
    List<String> keys = network.getOperators().listTripleKeys();
    return PLACEMENTS
        .getUnchecked(keys.subList(0, Math.min(keys.size(), workers.size())))
        .getHomes(task)
        .stream()
        .map(key -> workers.get(keys.indexOf(key)))
        .toList();
  }
}
