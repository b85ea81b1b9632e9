package org.ruvale.verification.timing;

/** What a job's threads did on a node. */
enum ThreadState {
  COMPUTING("computing"),
  SENDING("sending and receiving"),
  RUNNABLE("waiting for a core"),
  BLOCKED("waiting for peers"),
  /** The phase's name says for what: a permit, the sites, control or another shard. */
  NO_THREAD("waiting without a thread");

  private final String label;

  ThreadState(String label) {
    this.label = label;
  }

  String getLabel() {
    return label;
  }
}
