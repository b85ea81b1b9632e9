package org.ruvale.site.http;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.ruvale.protocol.control.ProjectClient;
import org.ruvale.protocol.wire.SitePolicy;

/**
 * A site's policy as its staff read and write it.
 *
 * @param allowedProjects the only projects that may query the site; null allows all
 * @param deniedProjects projects that may not query the site
 * @param mixDelaySeconds how long new rows may wait to be mixed with rows of other sites
 */
@JsonInclude(JsonInclude.Include.ALWAYS)
record PolicyDocument(
    @Nullable List<String> allowedProjects,
    @Nullable List<String> deniedProjects,
    @Nullable Long mixDelaySeconds) {
  private static final long MAX_MIX_DELAY_SECONDS = Duration.ofDays(7).toSeconds();

  static PolicyDocument fromMessage(SitePolicy policy) {
    return new PolicyDocument(
        policy.getRestricted() ? policy.getAllowedProjectsList() : null,
        policy.getDeniedProjectsList(),
        Duration.ofMillis(policy.getMixDelayMillis()).toSeconds());
  }

  SitePolicy toMessage() {
    long delaySeconds = requireNonNullElse(mixDelaySeconds, 0L);
    checkArgument(
        delaySeconds >= 0 && delaySeconds <= MAX_MIX_DELAY_SECONDS,
        "mix_delay_seconds is %s; expected 0 to %s",
        delaySeconds,
        MAX_MIX_DELAY_SECONDS);
    return SitePolicy.newBuilder()
        .setRestricted(allowedProjects != null)
        .addAllAllowedProjects(checkNames(allowedProjects))
        .addAllDeniedProjects(checkNames(deniedProjects))
        .setMixDelayMillis(Duration.ofSeconds(delaySeconds).toMillis())
        .build();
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
