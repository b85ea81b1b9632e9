package org.ruvale.engine;

import org.ruvale.transport.SessionLinks;

/**
 * The links and the clock of one lease or release. Its steps run on a virtual thread, which hands
 * all computation to platform threads.
 */
public record Session(
    Worker worker,
    Assignment assignment,
    SessionLinks links,
    TripleChannel channel,
    PhaseTimer timer) {
  static Session open(Worker worker, long id, Assignment assignment, String queryId) {
    SessionLinks links = worker.links().openSession(id, assignment.listAllPeers());
    return new Session(
        worker,
        assignment,
        links,
        new TripleChannel(assignment, links),
        new PhaseTimer(worker.metrics(), queryId));
  }

  /** {@code tripleCount} triples share the links between the operators during the query. */
  BatchRunner createRunner(LoadedQuery query, int tripleCount) {
    return new BatchRunner(
        worker,
        assignment,
        links,
        channel,
        timer.getTrace(),
        tripleCount,
        query.plan().digest().asLong());
  }
}
