package org.ruvale.site;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.ruvale.protocol.control.ControlClient;
import org.ruvale.protocol.file.AtomicFiles;
import org.ruvale.protocol.site.SitePolicies;
import org.ruvale.protocol.wire.ControlRegister;
import org.ruvale.protocol.wire.SitePolicy;

/**
 * Keeps the site's policy equal in control and in the replica's file {@code policy.v1}. The newer
 * one wins, so a restore of control cannot revert a denial. One thread synchronizes.
 */
final class PolicyCopy {
  private static final Duration POLL_INTERVAL = Duration.ofSeconds(1);

  private final String site;
  private final Path file;
  private final ControlClient control;
  private volatile boolean isSynchronized;

  PolicyCopy(String site, Path dataDirectory, ControlClient control) {
    this.site = site;
    this.control = control;
    file = dataDirectory.resolve("policy.v1");
  }

  /** Returns whether control's policy has been at least as new as the file since the start. */
  boolean isSynchronized() {
    return isSynchronized;
  }

  /** Copies the newer policy, and then waits briefly for a change. */
  void synchronizePolicy() throws IOException {
    SitePolicy stored = readStoredPolicy();
    SitePolicy current = SitePolicies.getPolicy(control.getState(), site);
    if (stored.getUpdatedAtMillis() > current.getUpdatedAtMillis()) {
      ControlRegister register = control.readRegister(SitePolicies.getRegisterKey(site));
      if (stored.getUpdatedAtMillis()
          > SitePolicies.parsePolicy(register.getValue()).getUpdatedAtMillis()) {
        control.writeRegister(register.getKey(), register.getVersion(), stored.toByteString());
      }
    }
    isSynchronized = true;
    if (current.getUpdatedAtMillis() > stored.getUpdatedAtMillis()) {
      AtomicFiles.write(file, current.toByteArray());
    }
    control.awaitState(
        state -> !SitePolicies.getPolicy(state, site).equals(current), POLL_INTERVAL);
  }

  /** A damaged file counts as older than any policy, and so is replaced. */
  private SitePolicy readStoredPolicy() throws IOException {
    return Files.exists(file)
        ? SitePolicies.parsePolicy(ByteString.copyFrom(Files.readAllBytes(file)))
        : SitePolicy.getDefaultInstance();
  }
}
