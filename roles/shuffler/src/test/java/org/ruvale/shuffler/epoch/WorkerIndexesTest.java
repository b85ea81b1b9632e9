package org.ruvale.shuffler.epoch;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.grpc.ManagedChannel;
import io.grpc.Server;
import io.grpc.inprocess.InProcessChannelBuilder;
import io.grpc.inprocess.InProcessServerBuilder;
import io.grpc.stub.StreamObserver;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.FutureTask;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.ruvale.wire.AggregatorIndexRequest;
import org.ruvale.wire.AggregatorIndexResponse;
import org.ruvale.wire.AggregatorLayoutServiceGrpc;
import org.ruvale.wire.ControlEpoch;

@Timeout(60)
class WorkerIndexesTest {
  private static final ControlEpoch EPOCH =
      ControlEpoch.newBuilder().setNumber(2).setLayout(ByteString.copyFromUtf8("manifest")).build();
  private static final long LARGE_SLOT_COUNT = 5_000_000;

  private record Call(
      AggregatorIndexRequest request, StreamObserver<AggregatorIndexResponse> observer) {
    void sendAnswer() {
      observer.onNext(AggregatorIndexResponse.getDefaultInstance());
      observer.onCompleted();
    }
  }

  private final BlockingQueue<Call> calls = new LinkedBlockingQueue<>();
  private final List<Server> servers = new ArrayList<>();
  private final List<ManagedChannel> channels = new ArrayList<>();

  @AfterEach
  void stopWorkers() {
    channels.forEach(ManagedChannel::shutdownNow);
    servers.forEach(Server::shutdownNow);
  }

  @Test
  void publicationWaitsForEveryRunningWorker() throws Exception {
    startWorker();
    startWorker();
    startWorker().shutdownNow();
    FutureTask<Boolean> indexing =
        new FutureTask<>(() -> {
          new WorkerIndexes(channels, Duration.ofHours(1)).indexLayout(EPOCH, LARGE_SLOT_COUNT);
          return true;
        });
    Thread.startVirtualThread(indexing);

    Call first = calls.take();
    Call second = calls.take();
    assertThat(first.request.getEpoch()).isEqualTo(2);
    assertThat(first.request.getLayout()).isEqualTo(EPOCH.getLayout());
    first.sendAnswer();
    Thread.sleep(100);
    assertThat(indexing).isNotDone();
    second.sendAnswer();
    assertThat(indexing.get()).isTrue();
  }

  @Test
  void workerThatHangsDelaysThePublicationOnlyUntilTheTimeout() throws Exception {
    startWorker();
    long startNanos = System.nanoTime();
    new WorkerIndexes(channels, Duration.ofMillis(300)).indexLayout(EPOCH, LARGE_SLOT_COUNT);
    assertThat(Duration.ofNanos(System.nanoTime() - startNanos))
        .isBetween(Duration.ofMillis(300), Duration.ofSeconds(30));
  }

  @Test
  void smallEpochAndFirstEpochWaitForNoWorker() throws Exception {
    startWorker();
    WorkerIndexes indexes = new WorkerIndexes(channels, Duration.ofHours(1));
    indexes.indexLayout(EPOCH, 300_000);
    indexes.indexLayout(EPOCH.toBuilder().setNumber(1).build(), LARGE_SLOT_COUNT);
    assertThat(calls).isEmpty();
  }

  private Server startWorker() throws IOException {
    String name = InProcessServerBuilder.generateName();
    var service =
        new AggregatorLayoutServiceGrpc.AggregatorLayoutServiceImplBase() {
          @Override
          public void indexLayout(
              AggregatorIndexRequest request, StreamObserver<AggregatorIndexResponse> observer) {
            calls.add(new Call(request, observer));
          }
        };
    servers.add(InProcessServerBuilder.forName(name).addService(service).build().start());
    channels.add(InProcessChannelBuilder.forName(name).build());
    return servers.getLast();
  }
}
