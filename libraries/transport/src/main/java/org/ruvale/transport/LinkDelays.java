package org.ruvale.transport;

import com.google.common.collect.Comparators;
import java.time.Duration;

/**
 * The parts of a round trip. Each is zero while it is unknown.
 *
 * @param path the round trip of the idle link
 * @param queueing the delay that all recent pings had beyond that
 */
public record LinkDelays(Duration path, Duration queueing) {
  static final LinkDelays UNKNOWN = new LinkDelays(Duration.ZERO, Duration.ZERO);

  LinkDelays computeMaximum(LinkDelays other) {
    return new LinkDelays(
        Comparators.max(path, other.path), Comparators.max(queueing, other.queueing));
  }
}
