package org.ruvale.node;

import com.google.common.base.Ticker;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Detects a disk on which writes hang, while its node still answers pings. Thread-safe. */
public final class DiskProbe {
  private static final Logger LOG = LoggerFactory.getLogger(DiskProbe.class);
  private static final Duration PROBE_INTERVAL = Duration.ofSeconds(2);

  /** Far longer than a sync takes behind the writes of an initial load. */
  static final Duration MAX_WRITE_DURATION = Duration.ofSeconds(30);

  private final Ticker ticker;
  private boolean writing;
  private long writeStartNanos;

  /** A synchronous write. */
  interface Write {
    void writeFile() throws IOException;
  }

  DiskProbe(Ticker ticker) {
    this.ticker = ticker;
  }

  /**
   * Probes the data directory until the returned thread is interrupted. While it hangs, peers treat
   * the node as down.
   */
  Thread startProbes(NodeContext context) {
    context.addHealthCheck("disk_stalled", this::isStalled);
    Write write =
        () ->
            Files.write(
                context.dataDirectory().resolve("probe"),
                new byte[1],
                StandardOpenOption.CREATE,
                StandardOpenOption.DSYNC);
    return Thread.ofPlatform()
        .name("disk-probe")
        .daemon()
        .start(Loops.exitOnFailure(() -> repeatProbes(write)));
  }

  public synchronized boolean isStalled() {
    return writing && ticker.read() - writeStartNanos > MAX_WRITE_DURATION.toNanos();
  }

  /** A write that fails is no stall: the node's own work fails too, and is moved. */
  void runProbe(Write write) {
    setWriting(true);
    try {
      write.writeFile();
    } catch (IOException e) {
      LOG.debug("the disk probe failed: {}", e.getMessage());
    }
    setWriting(false);
  }

  private void repeatProbes(Write write) {
    try {
      while (true) {
        runProbe(write);
        Thread.sleep(PROBE_INTERVAL);
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private synchronized void setWriting(boolean isWriting) {
    writing = isWriting;
    writeStartNanos = ticker.read();
  }
}
