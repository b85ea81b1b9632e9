package org.ruvale.control.raft;

import java.util.Optional;
import org.ruvale.wire.ControlPeerPollReport;
import org.ruvale.wire.ControlPeerPollRequest;

/** Sends peer poll requests to other members. */
@FunctionalInterface
public interface PeerPollTransport {
  /** Returns the report of {@code member}; empty if it does not answer within a short timeout. */
  Optional<ControlPeerPollReport> requestReport(String member, ControlPeerPollRequest request);
}
