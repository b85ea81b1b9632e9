package org.ruvale.verification.history;

/**
 * A query as a researcher submits it.
 *
 * @param epoch the requested epoch, or 0 for the default
 */
record Submission(String project, String query, long epoch) {
  Submission withEpoch(long newEpoch) {
    return new Submission(project, query, newEpoch);
  }
}
