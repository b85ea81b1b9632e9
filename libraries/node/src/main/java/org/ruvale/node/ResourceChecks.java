package org.ruvale.node;

import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.function.LongSupplier;
import org.ruvale.node.NodeHealth.Severity;

/** The health checks and gauges of what every node can run out of: certificates and disk space. */
record ResourceChecks(NodeHealth health, MeterRegistry metrics, InstantSource clock) {
  private static final Duration CERTIFICATE_WARNING_PERIOD = Duration.ofDays(30);

  /** A rotation of the authority renews every organization's certificates. */
  private static final Duration AUTHORITY_WARNING_PERIOD = Duration.ofDays(180);

  /** Sites, shufflers and workers refuse to write files below this. */
  private static final long FULL_DISK_BYTES = 256L << 20;

  private static final long LOW_DISK_BYTES = 2L << 30;

  void addExpiryChecks(Instant certificateExpiry, Instant authorityExpiry) {
    addExpiryChecks("certificate", certificateExpiry, CERTIFICATE_WARNING_PERIOD);
    addExpiryChecks("authority", authorityExpiry, AUTHORITY_WARNING_PERIOD);
  }

  void addDiskChecks(LongSupplier freeBytes) {
    Gauge.builder("ruvale.disk.free.bytes", freeBytes::getAsLong).register(metrics);
    health.addCheck("disk_full", Severity.ERROR, () -> freeBytes.getAsLong() < FULL_DISK_BYTES);
    health.addCheck("disk_low", Severity.WARNING, () -> freeBytes.getAsLong() < LOW_DISK_BYTES);
  }

  private void addExpiryChecks(String name, Instant expiry, Duration warningPeriod) {
    Gauge.builder(
            "ruvale." + name + ".expiry.seconds",
            () -> Duration.between(clock.instant(), expiry).toSeconds())
        .register(metrics);
    health.addCheck(name + "_expired", Severity.ERROR, () -> clock.instant().isAfter(expiry));
    health.addCheck(
        name + "_expires_soon",
        Severity.WARNING,
        () -> clock.instant().plus(warningPeriod).isAfter(expiry));
  }
}
