package org.ruvale.site;

import io.grpc.Channel;
import io.grpc.StatusRuntimeException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import org.ruvale.error.ErrorCode;
import org.ruvale.error.RefusedException;
import org.ruvale.wire.SiteHistoryRequest;
import org.ruvale.wire.SiteHistoryResponse;
import org.ruvale.wire.SitePeerServiceGrpc;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Asks the site's other replicas whether control has the site's history. A replica with an empty or
 * old disk cannot detect by itself that control runs on a backup.
 */
public final class PeerHistoryCheck {
  private static final Logger LOGGER = LoggerFactory.getLogger(PeerHistoryCheck.class);
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(5);

  private final Supplier<Map<String, Channel>> peers;
  private final InitializationMarker marker;

  /** {@code peers} supplies the channels to the other replicas, by node name. */
  PeerHistoryCheck(Supplier<Map<String, Channel>> peers, InitializationMarker marker) {
    this.peers = peers;
    this.marker = marker;
  }

  /** Returns whether {@link #checkHistory} passes. */
  public boolean confirmHistory() {
    try {
      checkHistory();
      return true;
    } catch (RefusedException e) {
      return false;
    }
  }

  /**
   * Refuses unless a peer confirms the history, and it or this replica has the {@link
   * InitializationMarker}. The peer may have just recovered lost state, so only a later read of
   * control is covered.
   */
  public void checkHistory() {
    var unmarkedPeerCount = new AtomicInteger();
    List<Callable<SiteHistoryResponse>> calls =
        peers.get().values().stream().map(peer -> createCall(peer, unmarkedPeerCount)).toList();
    if (calls.isEmpty()) {
      throw createUnconfirmedException();
    }
    try (var executor = Executors.newVirtualThreadPerTaskExecutor()) {
      var _ = executor.invokeAny(calls);
    } catch (ExecutionException e) {
      if (unmarkedPeerCount.get() == calls.size()) {
        throw new RefusedException(ErrorCode.SITE_HISTORY_LOST, marker.describeAbsence());
      }
      LOGGER.warn("No peer confirms that control has the site's history: {}", e.getMessage());
      throw createUnconfirmedException();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw createUnconfirmedException();
    }
  }

  /** Refuses unless every other replica is running, and confirms the history. */
  public void checkAllPeersAnswer() {
    peers
        .get()
        .forEach((name, peer) -> {
          try {
            var _ = callPeer(peer);
          } catch (StatusRuntimeException e) {
            throw new RefusedException(
                ErrorCode.UNAVAILABLE, "Replica " + name + " must answer first: " + e.getMessage());
          }
        });
  }

  private static SiteHistoryResponse callPeer(Channel peer) {
    return SitePeerServiceGrpc.newBlockingStub(peer)
        .withDeadlineAfter(CALL_TIMEOUT)
        .checkHistory(SiteHistoryRequest.getDefaultInstance());
  }

  private Callable<SiteHistoryResponse> createCall(Channel peer, AtomicInteger unmarkedPeerCount) {
    return () -> {
      SiteHistoryResponse response = callPeer(peer);
      if (!response.getHasInitializationMarker() && !marker.isPresent()) {
        unmarkedPeerCount.incrementAndGet();
        throw new IllegalStateException("The peer has an empty disk too");
      }
      return response;
    };
  }

  private static RefusedException createUnconfirmedException() {
    return new RefusedException(
        ErrorCode.UNAVAILABLE,
        "No other replica confirms that control has the site's history; nothing was committed");
  }
}
