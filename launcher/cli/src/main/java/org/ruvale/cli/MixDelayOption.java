package org.ruvale.cli;

import org.jspecify.annotations.Nullable;
import org.ruvale.cluster.provision.MembershipRequest;
import picocli.CommandLine.Option;

/** The choice that a new site's request for admission must have. */
final class MixDelayOption {
  @Option(
      names = "--mix-delay",
      paramLabel = "S|none",
      description =
          "For a new site: seconds after which its batch is acknowledged even if the linkers can then tell which encodings are its own, or none.")
  private @Nullable String choice;

  /** Returns the valid choice, or null if the option is absent. */
  @Nullable String getChoice() {
    if (choice != null) {
      var _ = MembershipRequest.parseMixDelay(choice);
    }
    return choice;
  }
}
