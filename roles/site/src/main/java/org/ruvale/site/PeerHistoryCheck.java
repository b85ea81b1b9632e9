package org.ruvale.site;

import io.grpc.BindableService;
import io.grpc.Channel;
import io.grpc.Status;
import io.grpc.stub.StreamObserver;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executors;
import java.util.function.Supplier;
import org.ruvale.protocol.wire.SiteHistoryRequest;
import org.ruvale.protocol.wire.SiteHistoryResponse;
import org.ruvale.protocol.wire.SitePeerServiceGrpc;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Asks the site's other replicas whether control has the site's history. A replica with an empty or
 * old disk cannot detect by itself that control runs on a backup.
 *
 * @param peers supplies the channels to the other replicas, by node name
 */
public record PeerHistoryCheck(Supplier<Map<String, Channel>> peers) {
  private static final Logger LOGGER = LoggerFactory.getLogger(PeerHistoryCheck.class);
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(5);

  /** Returns the service for peers; {@code checkHistory} throws if control may lack any state. */
  static BindableService createService(Runnable checkHistory) {
    return new SitePeerServiceGrpc.SitePeerServiceImplBase() {
      @Override
      public void checkHistory(
          SiteHistoryRequest request, StreamObserver<SiteHistoryResponse> observer) {
        try {
          checkHistory.run();
        } catch (RuntimeException e) {
          observer.onError(Status.UNAVAILABLE.withDescription(e.getMessage()).asRuntimeException());
          return;
        }
        observer.onNext(SiteHistoryResponse.getDefaultInstance());
        observer.onCompleted();
      }
    };
  }

  /**
   * Returns whether a peer confirms the history. The peer may have just recovered lost state, so
   * only a later read of control is covered.
   */
  public boolean confirmHistory() throws InterruptedException {
    List<Callable<SiteHistoryResponse>> calls =
        peers.get().values().stream().map(PeerHistoryCheck::createCall).toList();
    if (calls.isEmpty()) {
      return false;
    }
    try (var executor = Executors.newVirtualThreadPerTaskExecutor()) {
      var _ = executor.invokeAny(calls);
      return true;
    } catch (ExecutionException e) {
      LOGGER.warn("No peer confirms that control has the site's history: {}", e.getMessage());
      return false;
    }
  }

  private static Callable<SiteHistoryResponse> createCall(Channel peer) {
    return () ->
        SitePeerServiceGrpc.newBlockingStub(peer)
            .withDeadlineAfter(CALL_TIMEOUT)
            .checkHistory(SiteHistoryRequest.getDefaultInstance());
  }
}
