package org.ruvale.site;

import io.grpc.Status;
import io.grpc.stub.StreamObserver;
import org.ruvale.wire.SiteHistoryRequest;
import org.ruvale.wire.SiteHistoryResponse;
import org.ruvale.wire.SitePeerServiceGrpc;
import org.ruvale.wire.SiteSettingsRequest;
import org.ruvale.wire.SiteSettingsResponse;

/** Answers the other replicas of the site. */
final class SitePeerService extends SitePeerServiceGrpc.SitePeerServiceImplBase {
  private final Runnable checkHistory;
  private final InitializationMarker marker;
  private final SiteSettings settings;

  /** {@code checkHistory} throws if control may lack any state of this replica. */
  SitePeerService(Runnable checkHistory, InitializationMarker marker, SiteSettings settings) {
    this.checkHistory = checkHistory;
    this.marker = marker;
    this.settings = settings;
  }

  @Override
  public void checkHistory(
      SiteHistoryRequest request, StreamObserver<SiteHistoryResponse> observer) {
    try {
      checkHistory.run();
    } catch (RuntimeException e) {
      observer.onError(Status.UNAVAILABLE.withDescription(e.getMessage()).asRuntimeException());
      return;
    }
    observer.onNext(
        SiteHistoryResponse.newBuilder().setHasInitializationMarker(marker.isPresent()).build());
    observer.onCompleted();
  }

  @Override
  public void getSettings(
      SiteSettingsRequest request, StreamObserver<SiteSettingsResponse> observer) {
    observer.onNext(
        SiteSettingsResponse.newBuilder()
            .setStandbyShares(settings.toStandbySettings().enabled())
            .build());
    observer.onCompleted();
  }
}
