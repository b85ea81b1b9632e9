package org.ruvale.control.raft;

import java.util.Optional;
import org.ruvale.protocol.wire.ControlSurveyReport;
import org.ruvale.protocol.wire.ControlSurveyRequest;

/** Sends survey requests to other members. */
@FunctionalInterface
public interface SurveyTransport {
  /** Returns the report of {@code member}; empty if it does not answer within a short timeout. */
  Optional<ControlSurveyReport> requestReport(String member, ControlSurveyRequest request);
}
