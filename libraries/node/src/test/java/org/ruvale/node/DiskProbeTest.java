package org.ruvale.node;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Ticker;
import java.io.IOException;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class DiskProbeTest {
  @Test
  void diskIsStalledOnlyWhileAWriteIsOverdue() {
    AtomicLong nanos = new AtomicLong();
    DiskProbe probe =
        new DiskProbe(
            new Ticker() {
              @Override
              public long read() {
                return nanos.get();
              }
            });
    probe.runProbe(() -> {
      nanos.addAndGet(DiskProbe.MAX_WRITE_DURATION.toNanos());
      assertThat(probe.isStalled()).isFalse();
      nanos.incrementAndGet();
      assertThat(probe.isStalled()).isTrue();
      throw new IOException("No space left on device");
    });
    nanos.addAndGet(2 * DiskProbe.MAX_WRITE_DURATION.toNanos());
    assertThat(probe.isStalled()).isFalse();
  }
}
