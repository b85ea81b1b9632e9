package org.ruvale.transport;

import java.lang.foreign.MemorySegment;
import org.ruvale.mpc.party.Link;
import org.ruvale.mpc.party.Peer;
import org.ruvale.trace.Activity;

/**
 * Reports a lane's bytes, rounds and CPU time to an activity. A round is a receive after a flush.
 */
public final class TracedLink implements Link {
  private final Link link;
  private final Activity activity;
  private boolean hasFlushed;

  public TracedLink(Link link, Activity activity) {
    this.link = link;
    this.activity = activity;
  }

  @Override
  public void send(Peer peer, MemorySegment bytes) {
    activity.enterLink();
    link.send(peer, bytes);
    activity.exitLink(bytes.byteSize());
  }

  @Override
  public void flush() {
    activity.enterLink();
    link.flush();
    activity.exitLink(0);
    hasFlushed = true;
  }

  @Override
  public void receive(Peer peer, MemorySegment bytes) {
    activity.enterLink();
    link.receive(peer, bytes);
    activity.exitLink(0);
    if (hasFlushed) {
      hasFlushed = false;
      activity.countRound();
    }
  }
}
