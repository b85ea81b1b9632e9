package org.ruvale.protocol.control;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import java.time.Instant;
import org.ruvale.protocol.wire.ControlRegister;
import org.ruvale.protocol.wire.SitePolicy;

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

  /** Parses a register's value. A malformed value allows no project. */
  public static SitePolicy parsePolicy(ByteString value) {
    try {
      return SitePolicy.parseFrom(value);
    } catch (InvalidProtocolBufferException e) {
      return SitePolicy.newBuilder().setRestricted(true).build();
    }
  }

  /** Replaces the policy of {@code site}; fails with {@code CONFLICT} on a concurrent change. */
  public static void writePolicy(
      ControlClient control, String site, SitePolicy policy, Instant now) {
    ControlRegister register = control.readRegister(getRegisterKey(site));
    long updatedAtMillis =
        Math.max(now.toEpochMilli(), parsePolicy(register.getValue()).getUpdatedAtMillis() + 1);
    control.writeRegister(
        register.getKey(),
        register.getVersion(),
        policy.toBuilder().setUpdatedAtMillis(updatedAtMillis).build().toByteString());
  }

  public static boolean allowsProject(SitePolicy policy, String project) {
    return !policy.getDeniedProjectsList().contains(project)
        && (!policy.getRestricted() || policy.getAllowedProjectsList().contains(project));
  }
}
