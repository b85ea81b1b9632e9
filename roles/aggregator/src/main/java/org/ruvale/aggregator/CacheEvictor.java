package org.ruvale.aggregator;

import static java.util.stream.Collectors.toSet;

import com.google.common.collect.Sets;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.ruvale.controlclient.ControlClient;
import org.ruvale.controlclient.ControlException;
import org.ruvale.controlclient.EpochNumber;
import org.ruvale.controlclient.NetworkState;
import org.ruvale.engine.column.SliceShareCache;
import org.ruvale.engine.layout.LayoutCache;
import org.ruvale.layout.RetainedManifests;
import org.ruvale.node.Backoff;
import org.ruvale.node.Loops;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Evicts the layouts and slice shares that no query can use, because control no longer retains an
 * epoch that has them. LRU eviction alone would keep them until the caches are full.
 */
final class CacheEvictor implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(CacheEvictor.class);
  private static final Backoff BACKOFF = new Backoff(Duration.ofSeconds(1), Duration.ofSeconds(8));

  private final ControlClient control;
  private final RetainedManifests manifests;
  private final LayoutCache layouts;
  private final SliceShareCache sliceShares;
  private final Thread thread;
  private List<EpochNumber> retainedEpochs = List.of();
  private Set<ByteString> retainedSegments = Set.of();

  CacheEvictor(ControlClient control, LayoutCache layouts, SliceShareCache sliceShares) {
    this.control = control;
    this.layouts = layouts;
    this.sliceShares = sliceShares;
    manifests = new RetainedManifests(control);
    thread =
        Thread.ofPlatform()
            .name("cache-evictor")
            .daemon()
            .unstarted(Loops.exitOnFailure(this::followRetention));
  }

  void start() {
    thread.start();
  }

  @Override
  public void close() {
    thread.interrupt();
  }

  private void followRetention() {
    int retryCount = 0;
    try {
      while (!Thread.currentThread().isInterrupted()) {
        Optional<NetworkState> state =
            control.awaitState(
                next -> !next.retainedEpochs().equals(retainedEpochs), Duration.ofMinutes(1));
        try {
          if (state.isPresent()) {
            evictExpiredEntries(state.get().retainedEpochs());
          }
          retryCount = 0;
        } catch (IOException | ControlException e) {
          LOGGER.warn("cannot read the manifests of the retained epochs: {}", e.getMessage());
          BACKOFF.sleepBeforeRetry(retryCount++);
        }
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  /** Evicts only what was retained before, since a query can use an epoch after {@code epochs}. */
  private void evictExpiredEntries(List<EpochNumber> epochs) throws IOException {
    Set<ByteString> segments =
        manifests.readManifests(epochs).stream()
            .flatMap(manifest -> manifest.getSegmentDigestsList().stream())
            .collect(toSet());
    layouts.evictEpochs(Sets.difference(Set.copyOf(retainedEpochs), Set.copyOf(epochs)));
    sliceShares.evictSegments(Sets.difference(retainedSegments, segments).immutableCopy());
    retainedEpochs = epochs;
    retainedSegments = segments;
  }
}
