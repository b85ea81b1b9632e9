package org.ruvale.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class ResourceChecksTest {
  private final MeterRegistry metrics = new SimpleMeterRegistry();
  private final NodeHealth health = new NodeHealth(metrics);
  private Instant now = Instant.parse("2026-01-01T00:00:00Z");
  private final ResourceChecks checks = new ResourceChecks(health, metrics, () -> now);

  @Test
  void expiryIsAWarningAndThenAnError() {
    checks.addExpiryChecks(now.plus(Duration.ofDays(31)), now.plus(Duration.ofDays(200)));
    assertThat(health.listWarnings()).isEmpty();
    assertThat(metrics.get("ruvale.certificate.expiry.seconds").gauge().value())
        .isEqualTo(31 * 86_400);

    now = now.plus(Duration.ofDays(21));
    assertThat(health.listWarnings())
        .containsExactly("authority_expires_soon", "certificate_expires_soon");
    assertThat(health.listErrors()).isEmpty();

    now = now.plus(Duration.ofDays(11));
    assertThat(health.listErrors()).containsExactly("certificate_expired");
    assertThat(metrics.get("ruvale.certificate.expiry.seconds").gauge().value()).isEqualTo(-86_400);
  }

  @Test
  void fullDiskIsAnErrorThatDoesNotStopQueries() {
    AtomicLong freeBytes = new AtomicLong(100 << 20);
    checks.addDiskChecks(freeBytes::get);
    assertThat(health.listErrors()).containsExactly("disk_full");
    assertThat(health.isBlocked()).isFalse();
    assertThat(metrics.get("ruvale.health.error").tag("code", "disk_full").gauge().value()).isOne();

    freeBytes.set(1 << 30);
    assertThat(health.listErrors()).isEmpty();
    assertThat(health.listWarnings()).containsExactly("disk_low");
  }
}
