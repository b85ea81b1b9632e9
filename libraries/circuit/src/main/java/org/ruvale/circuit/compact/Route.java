package org.ruvale.circuit.compact;

import org.jspecify.annotations.Nullable;
import org.ruvale.mpc.compact.GroupSchedule;

/**
 * The compactions on a chunk's way from its records to the totals.
 *
 * @param schedule of a first-member compaction of the records, which comes first; or null
 */
public record Route(@Nullable GroupSchedule schedule, ShuffleStage shuffleStage) {
  /** Every circuit runs on every person. */
  public static final Route DENSE = new Route(null, ShuffleStage.NONE);

  /** What a shuffle compacts, if anything. */
  public enum ShuffleStage {
    NONE,
    RECORDS,
    UNITS
  }

  /** Returns whether the record circuit runs on fewer lanes than the chunk has. */
  public boolean compactsRecords() {
    return schedule != null || shuffleStage == ShuffleStage.RECORDS;
  }

  /** Returns a name of the steps, for metrics. Routes with equal names have the same rounds. */
  public String getName() {
    return switch (shuffleStage) {
      case NONE -> schedule == null ? "dense" : "first_member";
      case RECORDS -> schedule == null ? "record_shuffle" : "first_member_record_shuffle";
      case UNITS -> schedule == null ? "unit_shuffle" : "first_member_unit_shuffle";
    };
  }
}
