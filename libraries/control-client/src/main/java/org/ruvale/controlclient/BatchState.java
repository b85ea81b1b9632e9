package org.ruvale.controlclient;

/** The state of a batch in control's log. It only advances; {@link BatchStates} determines it. */
public enum BatchState {
  /** Durable on two replicas of its site, in no result, and delaying no other site. */
  COMMITTED,
  /** Covered by the pending mix and stored on shufflers. The next epoch that is cut contains it. */
  ACKNOWLEDGED,
  /** Contained in the latest epoch. */
  PUBLISHED
}
