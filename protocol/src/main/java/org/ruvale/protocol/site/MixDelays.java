package org.ruvale.protocol.site;

import java.time.Duration;
import java.time.Instant;
import java.util.Optional;
import org.ruvale.protocol.config.NetworkConfig;
import org.ruvale.protocol.control.NetworkState;
import org.ruvale.protocol.wire.SitePolicy;

/**
 * How long a site's committed rows may wait for rows of other sites. A batch's <i>mix deadline</i>
 * is its commit time in control plus that delay, so no restart changes it.
 */
public final class MixDelays {
  private MixDelays() {}

  /** Returns the site's own delay, else the network's; zero if the network has no other site. */
  public static Duration getDelay(NetworkConfig network, NetworkState state, String site) {
    if (network.sites().size() == 1) {
      return Duration.ZERO;
    }
    SitePolicy policy = SitePolicies.getPolicy(state, site);
    return policy.hasMixDelayMillis()
        ? Duration.ofMillis(policy.getMixDelayMillis())
        : network.getMixDelay();
  }

  /** Returns the mix deadline of a batch, rounded up to a second; nothing without a delay. */
  public static Optional<Instant> findDeadline(
      NetworkConfig network, NetworkState state, String site, long committedAtMillis) {
    return Optional.of(getDelay(network, state, site))
        .filter(Duration::isPositive)
        .map(Instant.ofEpochSecond(Math.ceilDiv(committedAtMillis, 1000))::plus);
  }
}
