package org.ruvale.cli;

import static com.google.common.base.Preconditions.checkArgument;

import org.jspecify.annotations.Nullable;
import org.ruvale.cluster.provision.MembershipRequest;
import picocli.CommandLine.Option;

/** The choices that a new site must make before it requests its admission. */
final class SiteChoices {
  @Option(
      names = "--mix-delay",
      paramLabel = "S|none",
      description =
          "For a new site: seconds after which its batch is acknowledged even if the linkers can then tell which encodings are its own, or none.")
  private @Nullable String mixDelay;

  @Option(
      names = "--standby-shares",
      paramLabel = "yes|no",
      description =
          "For a new site: whether the aggregators keep secret shares of its clinical columns, so that queries go on while it is offline.")
  private @Nullable String standbyShares;

  /** Returns the valid mix delay, or null if the option is absent. */
  @Nullable String getMixDelay() {
    if (mixDelay != null) {
      var _ = MembershipRequest.parseMixDelay(mixDelay);
    }
    return mixDelay;
  }

  /**
   * Returns null if the option is absent. The authority admits no new site without a mix delay, so
   * requiring this choice beside it covers every new site.
   */
  @Nullable Boolean getStandbyShares() {
    if (standbyShares == null) {
      checkArgument(
          mixDelay == null,
          "a new site needs --standby-shares: yes lets queries go on while it is offline, and lets two colluding"
              + " aggregator operators read its clinical columns; no refuses those queries");
      return null;
    }
    checkArgument(
        standbyShares.equals("yes") || standbyShares.equals("no"),
        "--standby-shares is '%s'; expected yes or no",
        standbyShares);
    return standbyShares.equals("yes");
  }
}
