package org.ruvale.gateway.execution;

import static com.google.common.base.Preconditions.checkArgument;

/**
 * A gateway's own settings.
 *
 * @param shardCount the triples that divide each query among themselves, even on shared hosts, or 0
 *     to derive that from the layout's size and the hosts
 */
public record SchedulingSettings(int shardCount) {
  public static final SchedulingSettings DEFAULT = new SchedulingSettings(0);

  public SchedulingSettings {
    checkArgument(shardCount >= 0, "shard_count must not be negative, but is %s", shardCount);
  }
}
