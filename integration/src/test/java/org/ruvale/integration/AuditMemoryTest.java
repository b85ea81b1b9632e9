package org.ruvale.integration;

import static org.assertj.core.api.Assertions.assertThat;

import io.grpc.inprocess.InProcessChannelBuilder;
import io.grpc.inprocess.InProcessServerBuilder;
import io.grpc.stub.StreamObserver;
import io.javalin.Javalin;
import java.io.InputStream;
import java.io.OutputStream;
import java.lang.management.ManagementFactory;
import java.net.URI;
import java.nio.file.Path;
import java.time.Instant;
import java.time.InstantSource;
import java.util.List;
import java.util.LongSummaryStatistics;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.ruvale.controlclient.Budget;
import org.ruvale.controlclient.ControlClient;
import org.ruvale.controlclient.ProjectClient;
import org.ruvale.site.audit.AuditApi;
import org.ruvale.site.audit.AuditLog;
import org.ruvale.wire.ControlProject;
import org.ruvale.wire.ControlQuery;
import org.ruvale.wire.ControlRequest;
import org.ruvale.wire.ControlResponse;
import org.ruvale.wire.ControlServiceGrpc;

class AuditMemoryTest {
  private static final int QUERY_COUNT = 1200;
  private static final int QUERY_BYTES = 250_000;

  @Test
  void listOfQueriesDoesNotAccumulateInTheHeap(@TempDir Path directory) throws Exception {
    var ledger = new GeneratedLedger();
    var server = InProcessServerBuilder.forName("ledger").addService(ledger).build().start();
    var channel = InProcessChannelBuilder.forName("ledger").build();
    InstantSource clock = () -> Instant.EPOCH;
    long answerBytes;
    try (var control = new ControlClient(() -> List.of("control-1"), _ -> channel, null)) {
      var api =
          new AuditApi(
              new AuditLog(directory, "north-1", clock), new ProjectClient(control), clock);
      Javalin site = Javalin.create(api::configureRoutes).start("127.0.0.1", 0);
      try (InputStream answer =
          URI.create("http://127.0.0.1:" + site.port() + "/v1/audit/queries")
              .toURL()
              .openStream()) {
        answerBytes = answer.transferTo(OutputStream.nullOutputStream());
      } finally {
        site.stop();
      }
    } finally {
      channel.shutdownNow();
      server.shutdownNow();
    }

    assertThat(answerBytes).isGreaterThan((long) QUERY_COUNT * QUERY_BYTES);
    assertThat(ledger.heapBytes.getMax() - ledger.heapBytes.getMin()).isLessThan(answerBytes / 3);
  }

  /** One project's history. Records the live heap before each page. */
  private static final class GeneratedLedger extends ControlServiceGrpc.ControlServiceImplBase {
    final LongSummaryStatistics heapBytes = new LongSummaryStatistics();
    private final ControlQuery template =
        ControlQuery.newBuilder()
            .setTitle("large")
            .setText('"' + "x".repeat(QUERY_BYTES) + '"')
            .setCost(Budget.ZERO.toMessage())
            .build();

    @Override
    public synchronized void execute(
        ControlRequest request, StreamObserver<ControlResponse> observer) {
      var response =
          ControlResponse.newBuilder().addProjects(ControlProject.newBuilder().setName("study"));
      if (request.hasListQueries()) {
        System.gc();
        heapBytes.accept(ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed());
        long beforeIndex = request.getListQueries().getBeforeIndex();
        for (long index = beforeIndex == 0 ? QUERY_COUNT : beforeIndex - 1;
            index > 0 && response.getQueriesCount() < request.getListQueries().getLimit();
            index--) {
          response.addQueries(template.toBuilder().setId("q" + index).setAdmissionIndex(index));
        }
      }
      observer.onNext(response.build());
      observer.onCompleted();
    }
  }
}
