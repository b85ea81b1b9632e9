package org.ruvale.protocol.site;

import java.time.Duration;
import java.time.Instant;
import java.util.Optional;
import org.ruvale.protocol.config.NetworkConfig;
import org.ruvale.protocol.control.NetworkState;
import org.ruvale.protocol.wire.SitePolicy;

/**
 * How a site's committed rows wait for <i>cover</i>: rows of other sites in the same mix. By
 * default they never go without it, and the required amount falls during the <i>cover period</i>.
 * With an explicit <i>mix delay</i> it falls to zero. Both run from the commit time in control, so
 * no restart changes them.
 */
public final class MixDelays {
  private MixDelays() {}

  /** Returns the site's mix delay or cover period; zero if the network has no other site. */
  public static Duration getDelay(NetworkConfig network, NetworkState state, String site) {
    if (network.sites().size() == 1) {
      return Duration.ZERO;
    }
    SitePolicy policy = SitePolicies.getPolicy(state, site);
    return policy.hasMixDelayMillis()
        ? Duration.ofMillis(policy.getMixDelayMillis())
        : network.getMixDelay();
  }

  /** Returns whether the site's rows are never mixed without cover. */
  public static boolean requiresCover(NetworkConfig network, NetworkState state, String site) {
    return network.sites().size() > 1
        && network.requiresCover()
        && !SitePolicies.getPolicy(state, site).hasMixDelayMillis();
  }

  /** Returns the wait of a batch, rounded up to a second; nothing without a delay. */
  public static Optional<MixWait> findWait(
      NetworkConfig network, NetworkState state, String site, long committedAtMillis) {
    return Optional.of(getDelay(network, state, site))
        .filter(Duration::isPositive)
        .map(Instant.ofEpochSecond(Math.ceilDiv(committedAtMillis, 1000))::plus)
        .map(end -> new MixWait(end, requiresCover(network, state, site)));
  }
}
