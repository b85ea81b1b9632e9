package org.ruvale.aggregator.session;

import io.grpc.stub.ServerCallStreamObserver;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.ruvale.node.Loops;
import org.ruvale.wire.AggregatorLoad;

/** Streams the worker's load to the gateways. A stream is cheaper than polling calls. */
final class LoadReporter {
  private static final long REPORT_INTERVAL_MILLIS = 100;

  private final Supplier<AggregatorLoad> load;
  private final Set<ServerCallStreamObserver<AggregatorLoad>> streams =
      ConcurrentHashMap.newKeySet();
  private final ScheduledExecutorService timer =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().name("load-reporter").daemon().factory());

  LoadReporter(Supplier<AggregatorLoad> load) {
    this.load = load;
    var _ =
        timer.scheduleWithFixedDelay(
            Loops.continueOnFailure(this::reportLoad),
            0,
            REPORT_INTERVAL_MILLIS,
            TimeUnit.MILLISECONDS);
  }

  /** Reports to {@code stream} until its caller cancels. */
  void addStream(ServerCallStreamObserver<AggregatorLoad> stream) {
    stream.setOnCancelHandler(() -> streams.remove(stream));
    stream.onNext(load.get());
    streams.add(stream);
  }

  private void reportLoad() {
    for (ServerCallStreamObserver<AggregatorLoad> stream : streams) {
      // A paused gateway gets no backlog of reports.
      if (stream.isReady()) {
        stream.onNext(load.get());
      }
    }
  }
}
