package org.ruvale.control.raft;

import java.util.List;
import java.util.stream.Stream;
import org.ruvale.wire.ControlPeerPollReport;

/**
 * The answers that a starting member has received from the others. With n = 2f + 1 members, every
 * acknowledged entry is on f others, so any f + 1 others with intact disks include one that has it.
 *
 * @param own the starting member's report on its own disk
 * @param reports the reports of the other members that answered
 */
record PeerPoll(int memberCount, ControlPeerPollReport own, List<ControlPeerPollReport> reports) {
  RecoveryFloor computeFloor() {
    return RecoveryFloor.fromReports(streamAllReports().toList());
  }

  boolean hasAllReports() {
    return reports.size() == memberCount - 1;
  }

  /** Returns whether the leader of the highest term answered. */
  boolean hasLeaderReport() {
    long term = computeFloor().term();
    return reports.stream().anyMatch(report -> report.getLeader() && report.getTerm() == term);
  }

  /** Returns whether every member answered and none has ever stored an entry. */
  boolean isNewNetwork() {
    return hasAllReports()
        && streamAllReports()
            .allMatch(report -> report.getLastTerm() == 0 && !report.getQuarantined());
  }

  /**
   * Returns whether the floor covers every acknowledged entry, if at most f members have failed.
   */
  boolean isSufficient() {
    int toleratedCount = (memberCount - 1) / 2;
    if (hasAllReports()) {
      return isNewNetwork()
          || streamAllReports().filter(ControlPeerPollReport::getIncomplete).count()
              <= toleratedCount;
    }
    return reports.stream().filter(report -> !report.getIncomplete()).count() > toleratedCount;
  }

  private Stream<ControlPeerPollReport> streamAllReports() {
    return Stream.concat(Stream.of(own), reports.stream());
  }
}
