package org.ruvale.verification.history;

import com.google.common.base.Ascii;
import java.util.EnumSet;
import java.util.List;
import org.ruvale.config.Role;

/** The faults that a schedule draws. docs/design/failures.md describes each. */
enum FaultKind {
  KILL,
  PAUSE,
  ISOLATE,
  ONE_WAY,
  PARTITION,
  DELAY,
  WIPE,
  ROLLBACK,
  CORRUPT,
  DISK_FULL,
  CLOCK,
  SITE_OUTAGE,
  ROLE_OUTAGE,
  WIPE_ROLE,
  RESTART_ALL,
  ROTATE_KEY,
  ADD_NODE,
  FAILPOINT;

  /** Whether the fault destroys stored data, so that the other copies must be complete first. */
  boolean losesData() {
    return this == WIPE || this == WIPE_ROLE || this == ROLLBACK || this == CORRUPT;
  }

  /**
   * Returns the roles that the fault draws from, or none if it has no single role as its target.
   */
  List<Role> listRoles() {
    return switch (this) {
      case PARTITION, SITE_OUTAGE, RESTART_ALL, ROTATE_KEY, FAILPOINT -> List.of();
      // All state of these roles can be recomputed.
      case WIPE_ROLE -> List.of(Role.LINKER, Role.AGGREGATOR, Role.GATEWAY);
      case ADD_NODE -> List.of(Role.AGGREGATOR, Role.SHUFFLER, Role.LINKER);
      default -> List.copyOf(EnumSet.complementOf(EnumSet.of(Role.ADMIN)));
    };
  }

  String getLabel() {
    return Ascii.toLowerCase(name()).replace('_', '-');
  }
}
