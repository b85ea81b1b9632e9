package org.ruvale.verification.timing;

import org.ruvale.config.NodeDescriptor;
import org.ruvale.config.Role;
import org.ruvale.trace.Span;

/** A node's span, with its start and end in seconds after the start of a {@link Recording}. */
record NodeSpan(NodeDescriptor node, Span span, double start, double end) {
  double getSeconds() {
    return end - start;
  }

  boolean hasRole(Role role) {
    return node.role() == role;
  }

  /** Returns the role and the phase, such as {@code aggregator select}. */
  String getLabel() {
    return node.role().getLabel() + " " + span.phase();
  }

  double getMegabytes() {
    return span.work().sentBytes() / 1e6;
  }

  double getCoreSeconds() {
    return (span.work().computeNanos() + span.work().linkNanos()) / 1e9;
  }

  /** Divides the span's elapsed time among the states, in proportion to its threads' time. */
  double getSeconds(ThreadState state) {
    Span.Work work = span.work();
    double activeSeconds = span.activeNanos() / 1e9;
    double scale = activeSeconds / Math.max(1, work.sumNanos());
    return switch (state) {
      case COMPUTING -> scale * work.computeNanos();
      case SENDING -> scale * work.linkNanos();
      case RUNNABLE -> scale * work.runQueueNanos();
      case BLOCKED -> scale * work.blockedNanos();
      case NO_THREAD -> getSeconds() - activeSeconds;
    };
  }
}
