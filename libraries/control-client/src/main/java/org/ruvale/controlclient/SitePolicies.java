package org.ruvale.controlclient;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import java.time.Duration;
import java.time.Instant;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.ruvale.config.NetworkConfig;
import org.ruvale.error.ErrorCode;
import org.ruvale.error.RefusedException;
import org.ruvale.wire.ControlRegister;
import org.ruvale.wire.SitePolicy;

/** A site's project policy. It is stored in control, so it also applies to an offline site. */
public final class SitePolicies {
  private SitePolicies() {}

  public static String getRegisterKey(String site) {
    return "site/" + site + "/public/policy";
  }

  public static SitePolicy getPolicy(NetworkState state, String site) {
    return state
        .findRegister(getRegisterKey(site))
        .map(register -> parsePolicy(register.getValue()))
        .orElse(SitePolicy.getDefaultInstance());
  }

  /** Returns the site's policy; until it writes one, with the mix delay of its admission. */
  public static SitePolicy getPolicy(NetworkConfig network, NetworkState state, String site) {
    Long seconds = network.getOrganization(site).mixDelaySeconds();
    return seconds == null || state.findRegister(getRegisterKey(site)).isPresent()
        ? getPolicy(state, site)
        : SitePolicy.newBuilder().setMixDelayMillis(Duration.ofSeconds(seconds).toMillis()).build();
  }

  /** Parses a register's value. A malformed value allows no project. */
  public static SitePolicy parsePolicy(ByteString value) {
    try {
      return SitePolicy.parseFrom(value);
    } catch (InvalidProtocolBufferException e) {
      return SitePolicy.newBuilder().setRestricted(true).build();
    }
  }

  /** Returns a version that no other policy of the site has, also after a restore of control. */
  public static String getVersion(SitePolicy policy) {
    return Long.toString(policy.getUpdatedAtMillis());
  }

  /**
   * Replaces the policy of {@code site}, and returns the stored policy. Each write changes the
   * version, so that an earlier request that is still in transit is refused.
   *
   * @param expectedVersion the version from which {@code policy} was derived; if it is null, {@code
   *     policy} must allow no project that the stored policy declines
   * @param isHistoryConfirmed whether a peer has confirmed that control has the site's history; if
   *     not, {@code policy} must allow no declined project
   */
  public static SitePolicy writePolicy(
      ControlClient control,
      String site,
      SitePolicy policy,
      @Nullable String expectedVersion,
      boolean isHistoryConfirmed,
      Instant now) {
    while (true) {
      ControlRegister register = control.readRegister(getRegisterKey(site));
      SitePolicy current = parsePolicy(register.getValue());
      checkReplacement(current, policy, expectedVersion);
      SitePolicy updated = createSuccessor(current, policy, isHistoryConfirmed, now);
      try {
        control.writeRegister(register.getKey(), register.getVersion(), updated.toByteString());
        return updated;
      } catch (ControlException e) {
        if (!e.hasCode(ErrorCode.CONFLICT)) {
          throw e;
        }
      }
    }
  }

  static SitePolicy createSuccessor(
      SitePolicy current, SitePolicy policy, boolean isHistoryConfirmed, Instant now) {
    SitePolicy.Builder successor =
        policy.toBuilder()
            .setUpdatedAtMillis(Math.max(now.toEpochMilli(), current.getUpdatedAtMillis() + 1));
    if (isHistoryConfirmed) {
      return successor.clearBaseVersion().clearMixDelayVersion().build();
    }
    if (allowsDeclinedProject(current, policy)) {
      throw new RefusedException(
          ErrorCode.UNAVAILABLE,
          "No other replica confirms that control has the site's history. Until one does, the"
              + " policy cannot allow a declined project");
    }
    return successor
        .setBaseVersion(getBaseVersion(current))
        .setMixDelayVersion(
            shortensMixDelay(current, policy)
                ? successor.getUpdatedAtMillis()
                : current.getMixDelayVersion())
        .build();
  }

  /**
   * Returns the newer policy. If that was derived from a backup of control that lacks the older
   * one, returns a new version with the restrictions of both.
   */
  public static SitePolicy mergePolicies(SitePolicy stored, SitePolicy current) {
    boolean isStoredNewer = stored.getUpdatedAtMillis() > current.getUpdatedAtMillis();
    SitePolicy newer = isStoredNewer ? stored : current;
    SitePolicy older = isStoredNewer ? current : stored;
    // A mix delay that was set after the older policy is the site's choice, whatever was lost.
    boolean isMixDelayNewer = newer.getMixDelayVersion() > older.getUpdatedAtMillis();
    boolean isLost =
        getBaseVersion(older) > getBaseVersion(newer)
            || (older.getUpdatedAtMillis() > getBaseVersion(newer)
                && (allowsDeclinedProject(older, newer)
                    || (!isMixDelayNewer && shortensMixDelay(older, newer))));
    if (!isLost) {
      return newer;
    }
    SitePolicy.Builder merged =
        SitePolicy.newBuilder()
            .setUpdatedAtMillis(newer.getUpdatedAtMillis() + 1)
            .setBaseVersion(Math.max(getBaseVersion(older), getBaseVersion(newer)))
            .setRestricted(older.getRestricted() || newer.getRestricted());
    Stream.concat(older.getDeniedProjectsList().stream(), newer.getDeniedProjectsList().stream())
        .distinct()
        .forEach(merged::addDeniedProjects);
    Stream.concat(older.getAllowedProjectsList().stream(), newer.getAllowedProjectsList().stream())
        .distinct()
        .filter(project -> allowsProject(older, project) && allowsProject(newer, project))
        .forEach(merged::addAllowedProjects);
    if (isMixDelayNewer && newer.hasMixDelayMillis()) {
      merged
          .setMixDelayMillis(newer.getMixDelayMillis())
          .setMixDelayVersion(newer.getMixDelayVersion());
    } else if (older.hasMixDelayMillis() && newer.hasMixDelayMillis()) {
      merged.setMixDelayMillis(Math.max(older.getMixDelayMillis(), newer.getMixDelayMillis()));
    }
    return merged.build();
  }

  /** Returns the newest version that {@code policy} is known to supersede, or to be. */
  private static long getBaseVersion(SitePolicy policy) {
    return policy.hasBaseVersion() ? policy.getBaseVersion() : policy.getUpdatedAtMillis();
  }

  private static boolean shortensMixDelay(SitePolicy current, SitePolicy policy) {
    return policy.hasMixDelayMillis()
        && (!current.hasMixDelayMillis()
            || policy.getMixDelayMillis() < current.getMixDelayMillis());
  }

  static void checkReplacement(
      SitePolicy current, SitePolicy policy, @Nullable String expectedVersion) {
    if (expectedVersion == null) {
      if (allowsDeclinedProject(current, policy)) {
        throw new RefusedException(
            ErrorCode.POLICY_VERSION_REQUIRED,
            "The policy would allow a project that the current policy declines. GET /v1/policy,"
                + " edit that document, and PUT it with its version");
      }
      return;
    }
    // The retry of a request that has taken effect has the previous version and an equal policy.
    boolean isEqual =
        policy.toBuilder()
            .setUpdatedAtMillis(current.getUpdatedAtMillis())
            .build()
            .equals(current.toBuilder().clearBaseVersion().clearMixDelayVersion().build());
    if (!expectedVersion.equals(getVersion(current)) && !isEqual) {
      throw new RefusedException(
          ErrorCode.POLICY_CHANGED,
          "version is %s, but the policy has version %s. GET /v1/policy, and edit it again"
              .formatted(expectedVersion, getVersion(current)));
    }
  }

  private static boolean allowsDeclinedProject(SitePolicy current, SitePolicy policy) {
    return (current.getRestricted() && !policy.getRestricted())
        || Stream.concat(
                current.getDeniedProjectsList().stream(), policy.getAllowedProjectsList().stream())
            .anyMatch(
                project -> allowsProject(policy, project) && !allowsProject(current, project));
  }

  public static boolean allowsProject(SitePolicy policy, String project) {
    return !policy.getDeniedProjectsList().contains(project)
        && (!policy.getRestricted() || policy.getAllowedProjectsList().contains(project));
  }
}
