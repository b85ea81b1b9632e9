package org.ruvale.controlclient;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Sets;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.ruvale.error.RefusedException;
import org.ruvale.wire.SitePolicy;

class SitePoliciesTest {
  private static final List<String> PROJECTS = List.of("a", "b", "unlisted");

  @Test
  void replacementNeedsTheCurrentVersionToAllowADeclinedProject() {
    List<SitePolicy> policies = listPolicies();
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

  @Test
  void unconfirmedChangeOnlyRestrictsAndKeepsTheRestrictionsOfALostPolicy() {
    for (SitePolicy backup : listPolicies()) {
      for (SitePolicy request : listPolicies()) {
        if (!listAllowedProjects(backup).containsAll(listAllowedProjects(request))) {
          assertThatThrownBy(() -> createSuccessor(backup, request, false, 9))
              .isInstanceOf(RefusedException.class);
          continue;
        }
        SitePolicy first = createSuccessor(backup, request, false, 9);
        SitePolicy current = createSuccessor(first, request, false, 10);
        assertThat(SitePolicies.mergePolicies(backup, current)).isEqualTo(current);
        assertThat(SitePolicies.mergePolicies(first, current)).isEqualTo(current);
        assertThat(isAccepted(current, request, "9")).isTrue();
        for (SitePolicy other : listPolicies()) {
          SitePolicy lost = createSuccessor(backup, other, true, 8);
          SitePolicy merged = SitePolicies.mergePolicies(lost, current);
          assertThat(listAllowedProjects(merged))
              .isEqualTo(
                  Sets.intersection(listAllowedProjects(lost), listAllowedProjects(current)));
          assertThat(SitePolicies.mergePolicies(current, lost)).isEqualTo(merged);
          assertThat(SitePolicies.mergePolicies(lost, merged)).isEqualTo(merged);
          assertThat(SitePolicies.mergePolicies(current, merged)).isEqualTo(merged);
          SitePolicy confirmed = createSuccessor(merged, other, true, 20);
          assertThat(SitePolicies.mergePolicies(merged, confirmed)).isEqualTo(confirmed);
          assertThat(SitePolicies.mergePolicies(lost, confirmed)).isEqualTo(confirmed);
        }
      }
    }
  }

  @Test
  void unconfirmedChangeDoesNotRestoreAMixDelay() {
    SitePolicy backup =
        SitePolicy.newBuilder().setUpdatedAtMillis(7).setMixDelayMillis(1000).build();
    SitePolicy longer = backup.toBuilder().setMixDelayMillis(2000).build();

    SitePolicy current = createSuccessor(backup, backup, false, 9);
    SitePolicy lostLonger = createSuccessor(backup, longer, true, 8);
    SitePolicy lostRemoval = createSuccessor(backup, SitePolicy.getDefaultInstance(), true, 8);
    assertThat(SitePolicies.mergePolicies(lostLonger, current).getMixDelayMillis()).isEqualTo(2000);
    assertThat(SitePolicies.mergePolicies(lostRemoval, current).hasMixDelayMillis()).isFalse();
  }

  @Test
  void unconfirmedMixDelayOutlastsEveryOlderPolicyAndKeepsItsDenials() {
    SitePolicy backup = SitePolicy.newBuilder().setUpdatedAtMillis(7).build();
    SitePolicy lost =
        createSuccessor(backup, backup.toBuilder().addDeniedProjects("a").build(), true, 8);
    SitePolicy denial =
        createSuccessor(backup, backup.toBuilder().addDeniedProjects("b").build(), false, 9);
    SitePolicy request =
        SitePolicy.newBuilder().addDeniedProjects("b").setMixDelayMillis(0).build();
    SitePolicy delay = createSuccessor(denial, request, false, 10);
    SitePolicy current = createSuccessor(delay, request, false, 11);

    for (SitePolicy predecessor : List.of(backup, denial, delay)) {
      assertThat(SitePolicies.mergePolicies(predecessor, current)).isEqualTo(current);
    }
    assertThat(isAccepted(current, request, "9")).isTrue();
    SitePolicy merged = SitePolicies.mergePolicies(lost, current);
    assertThat(merged.hasMixDelayMillis()).isTrue();
    assertThat(merged.getDeniedProjectsList()).containsExactlyInAnyOrder("a", "b");
    for (SitePolicy predecessor : List.of(lost, denial, delay, current)) {
      assertThat(SitePolicies.mergePolicies(predecessor, merged)).isEqualTo(merged);
    }
  }

  private static SitePolicy createSuccessor(
      SitePolicy current, SitePolicy policy, boolean isHistoryConfirmed, long timeMillis) {
    return SitePolicies.createSuccessor(
        current, policy, isHistoryConfirmed, Instant.ofEpochMilli(timeMillis));
  }

  private static Set<String> listAllowedProjects(SitePolicy policy) {
    return Sets.filter(
        Set.copyOf(PROJECTS), project -> SitePolicies.allowsProject(policy, project));
  }

  private static List<SitePolicy> listPolicies() {
    List<SitePolicy> policies = new ArrayList<>();
    for (Set<String> denied : Sets.powerSet(Set.of("a", "b"))) {
      var policy = SitePolicy.newBuilder().setUpdatedAtMillis(7).addAllDeniedProjects(denied);
      policies.add(policy.build());
      for (Set<String> allowed : Sets.powerSet(Set.of("a", "b"))) {
        policies.add(policy.clone().setRestricted(true).addAllAllowedProjects(allowed).build());
      }
    }
    return policies;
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
