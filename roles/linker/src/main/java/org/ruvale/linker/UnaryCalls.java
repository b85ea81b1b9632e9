package org.ruvale.linker;

import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import io.grpc.stub.StreamObserver;
import java.util.concurrent.Callable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Completes unary RPCs. */
final class UnaryCalls {
  private static final Logger LOGGER = LoggerFactory.getLogger(UnaryCalls.class);

  private UnaryCalls() {}

  static <T> void sendResponse(StreamObserver<T> observer, Callable<T> createResponse) {
    T response;
    try {
      response = createResponse.call();
    } catch (StatusRuntimeException e) {
      observer.onError(e);
      return;
    } catch (Exception e) {
      LOGGER.warn("A call failed", e);
      observer.onError(Status.INTERNAL.withDescription(e.toString()).asRuntimeException());
      return;
    }
    observer.onNext(response);
    observer.onCompleted();
  }
}
