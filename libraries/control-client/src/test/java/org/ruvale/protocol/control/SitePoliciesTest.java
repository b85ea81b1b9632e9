package org.ruvale.protocol.control;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Sets;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.ruvale.protocol.error.RefusedException;
import org.ruvale.protocol.wire.SitePolicy;

class SitePoliciesTest {
  @Test
  void replacementNeedsTheCurrentVersionToAllowADeclinedProject() {
    List<SitePolicy> policies = new ArrayList<>();
    for (Set<String> denied : Sets.powerSet(Set.of("a", "b"))) {
      var policy = SitePolicy.newBuilder().setUpdatedAtMillis(7).addAllDeniedProjects(denied);
      policies.add(policy.build());
      for (Set<String> allowed : Sets.powerSet(Set.of("a", "b"))) {
        policies.add(policy.clone().setRestricted(true).addAllAllowedProjects(allowed).build());
      }
    }
    for (SitePolicy current : policies) {
      for (SitePolicy policy : policies) {
        boolean allowsDeclinedProject =
            Stream.of("a", "b", "unlisted")
                .anyMatch(project ->
                    SitePolicies.allowsProject(policy, project)
                        && !SitePolicies.allowsProject(current, project));
        assertThat(isAccepted(current, policy, null)).isEqualTo(!allowsDeclinedProject);
        assertThat(isAccepted(current, policy, "6")).isEqualTo(policy.equals(current));
        assertThat(isAccepted(current, policy, "7")).isTrue();
      }
    }
  }

  private static boolean isAccepted(SitePolicy current, SitePolicy policy, String version) {
    try {
      SitePolicies.checkReplacement(current, policy, version);
      return true;
    } catch (RefusedException e) {
      return false;
    }
  }
}
