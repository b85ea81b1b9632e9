package org.ruvale.site.http;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.ruvale.config.NetworkConfig;
import org.ruvale.config.PrivacyLimits;
import org.ruvale.controlclient.ProjectClient;
import org.ruvale.controlclient.SitePolicies;
import org.ruvale.wire.SitePolicy;

/**
 * A site's policy as its staff read and write it.
 *
 * @param allowedProjects the only projects that may query the site; null allows all
 * @param deniedProjects projects that may not query the site
 * @param mixDelaySeconds after how long the site accepts an epoch that singles it out; null for
 *     never
 * @param epochIntervalSeconds that of the network; ignored in a request
 * @param version in a request, that of the policy to replace
 */
@JsonInclude(JsonInclude.Include.ALWAYS)
record PolicyDocument(
    @Nullable List<String> allowedProjects,
    @Nullable List<String> deniedProjects,
    @Nullable Long mixDelaySeconds,
    @Nullable Long epochIntervalSeconds,
    @Nullable String version) {
  static PolicyDocument fromMessage(SitePolicy policy, NetworkConfig network) {

    return new PolicyDocument(
        policy.getRestricted() ? policy.getAllowedProjectsList() : null,
        policy.getDeniedProjectsList(),
        policy.hasMixDelayMillis()
            ? Duration.ofMillis(policy.getMixDelayMillis()).toSeconds()
            : null,
        network.getEpochInterval().toSeconds(),
        SitePolicies.getVersion(policy));
  }

  SitePolicy toMessage() {
    SitePolicy.Builder policy =
        SitePolicy.newBuilder()
            .setRestricted(allowedProjects != null)
            .addAllAllowedProjects(checkNames(allowedProjects))
            .addAllDeniedProjects(checkNames(deniedProjects));
    if (mixDelaySeconds != null) {
      PrivacyLimits.checkDelay("mix_delay_seconds", mixDelaySeconds);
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
