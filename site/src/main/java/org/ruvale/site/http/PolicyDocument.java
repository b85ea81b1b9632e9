package org.ruvale.site.http;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.ruvale.protocol.config.NetworkConfig;
import org.ruvale.protocol.config.PrivacyLimits;
import org.ruvale.protocol.control.ProjectClient;
import org.ruvale.protocol.wire.SitePolicy;

/**
 * A site's policy as its staff read and write it.
 *
 * @param allowedProjects the only projects that may query the site; null allows all
 * @param deniedProjects projects that may not query the site
 * @param mixDelaySeconds after how long new rows are mixed even without cover; null follows the
 *     network
 * @param networkMixDelaySeconds the network's delay, or null if it requires cover; ignored in a
 *     request
 * @param networkCoverPeriodSeconds null unless the network requires cover; ignored in a request
 */
@JsonInclude(JsonInclude.Include.ALWAYS)
record PolicyDocument(
    @Nullable List<String> allowedProjects,
    @Nullable List<String> deniedProjects,
    @Nullable Long mixDelaySeconds,
    @Nullable Long networkMixDelaySeconds,
    @Nullable Long networkCoverPeriodSeconds) {
  static PolicyDocument fromMessage(SitePolicy policy, NetworkConfig network) {
    long networkSeconds = network.getMixDelay().toSeconds();
    return new PolicyDocument(
        policy.getRestricted() ? policy.getAllowedProjectsList() : null,
        policy.getDeniedProjectsList(),
        policy.hasMixDelayMillis()
            ? Duration.ofMillis(policy.getMixDelayMillis()).toSeconds()
            : null,
        network.requiresCover() ? null : networkSeconds,
        network.requiresCover() ? networkSeconds : null);
  }

  SitePolicy toMessage() {
    SitePolicy.Builder policy =
        SitePolicy.newBuilder()
            .setRestricted(allowedProjects != null)
            .addAllAllowedProjects(checkNames(allowedProjects))
            .addAllDeniedProjects(checkNames(deniedProjects));
    if (mixDelaySeconds != null) {
      PrivacyLimits.checkMixDelay(mixDelaySeconds);
      policy.setMixDelayMillis(Duration.ofSeconds(mixDelaySeconds).toMillis());
    }
    return policy.build();
  }

  private static List<String> checkNames(@Nullable List<String> projects) {
    List<String> names = requireNonNullElse(projects, List.of());
    for (String name : names) {
      checkArgument(
          name != null && ProjectClient.NAME.matcher(name).matches(),
          "'%s' is not a valid project name",
          name);
    }
    return names;
  }
}
