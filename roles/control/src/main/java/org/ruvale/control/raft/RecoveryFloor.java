package org.ruvale.control.raft;

import java.util.Collection;
import java.util.Comparator;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.server.protocol.TermIndex;
import org.ruvale.wire.ControlPeerPollReport;

/**
 * An upper bound on what a member may have promised before it started: votes in terms up to {@code
 * term}, and acknowledgements of entries up to {@code lastEntry}.
 */
record RecoveryFloor(long term, TermIndex lastEntry) {
  static final TermIndex EMPTY_LOG = TermIndex.valueOf(0, 0);

  static RecoveryFloor fromReports(Collection<ControlPeerPollReport> reports) {
    return new RecoveryFloor(
        reports.stream().mapToLong(ControlPeerPollReport::getTerm).max().orElse(0),
        reports.stream()
            .map(report -> TermIndex.valueOf(report.getLastTerm(), report.getLastIndex()))
            .max(Comparator.naturalOrder())
            .orElse(EMPTY_LOG));
  }

  boolean isReachedBy(TermIndex entry) {
    return entry.compareTo(lastEntry) >= 0;
  }

  /** Returns whether the member may send or grant {@code request}. */
  boolean allowsVote(RequestVoteRequestProto request) {
    return (request.getPreVote() || request.getCandidateTerm() > term)
        && isReachedBy(TermIndex.valueOf(request.getCandidateLastEntry()));
  }
}
