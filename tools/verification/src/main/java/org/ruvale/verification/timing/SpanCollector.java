package org.ruvale.verification.timing;

import com.google.common.net.HostAndPort;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.ruvale.config.NodeDescriptor;
import org.ruvale.trace.Span;
import org.ruvale.trace.SpanLog;
import org.ruvale.verification.timing.Recording.Reading;
import tools.jackson.databind.PropertyNamingStrategies;
import tools.jackson.databind.json.JsonMapper;

/**
 * Polls {@code /spans} on the monitoring ports, on any machines. A node that does not answer, or is
 * of a release without spans, is missing from the recording for that time.
 */
public final class SpanCollector implements AutoCloseable {
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(3);
  private static final long AFTER_ALL_SPANS = 1L << 59;
  private static final JsonMapper JSON =
      JsonMapper.builder().propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE).build();

  private final HttpClient http =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
  private final ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor();
  private final Map<NodeDescriptor, List<Response>> responses = new LinkedHashMap<>();
  private final long startNanos;

  /** The node read its clock between this process's {@code sentNanos} and {@code receivedNanos}. */
  record Response(long sentNanos, long receivedNanos, SpanLog.Page page) {}

  /** Takes the first readings, and then more at each {@code interval}. */
  public SpanCollector(List<NodeDescriptor> nodes, Duration interval) {
    nodes.forEach(node -> responses.put(node, new ArrayList<>()));
    pollNodes();
    // The first response of a node is slow, so it bounds its clock's offset poorly.
    pollNodes();
    startNanos = System.nanoTime();
    var _ =
        timer.scheduleWithFixedDelay(
            this::pollNodes, interval.toMillis(), interval.toMillis(), TimeUnit.MILLISECONDS);
  }

  /** Converts a value of this process's {@link System#nanoTime} to the recording's clock. */
  public double convertTime(long nanos) {
    return (nanos - startNanos) / 1e9;
  }

  public synchronized Recording finishRecording() {
    pollNodes();
    return createRecording(startNanos, responses);
  }

  @Override
  public void close() {
    timer.shutdownNow();
    http.shutdownNow();
  }

  static Recording createRecording(long startNanos, Map<NodeDescriptor, List<Response>> responses) {
    List<NodeSpan> spans = new ArrayList<>();
    Map<NodeDescriptor, List<Reading>> readings = new LinkedHashMap<>();
    responses.forEach((node, series) -> {
      long origin = startNanos + estimateClockOffset(series);
      for (Response response : series) {
        SpanLog.Page page = response.page();
        readings
            .computeIfAbsent(node, _ -> new ArrayList<>())
            .add(new Reading((page.nowNanos() - origin) / 1e9, page));
        for (Span span : page.spans()) {
          spans.add(
              new NodeSpan(
                  node,
                  span,
                  (span.startNanos() - origin) / 1e9,
                  (span.endNanos() - origin) / 1e9));
        }
      }
    });
    return new Recording(spans, readings);
  }

  /** Each response bounds the offset. It is exactly 0 on this machine, whose clock is shared. */
  private static long estimateClockOffset(List<Response> series) {
    long min =
        series.stream().mapToLong(x -> x.page().nowNanos() - x.receivedNanos()).max().orElse(0);
    long max = series.stream().mapToLong(x -> x.page().nowNanos() - x.sentNanos()).min().orElse(0);
    return min <= 0 && max >= 0 ? 0 : min + (max - min) / 2;
  }

  private synchronized void pollNodes() {
    responses.entrySet().stream()
        .map(entry -> pollNode(entry.getKey(), entry.getValue()))
        .toList()
        .forEach(CompletableFuture::join);
  }

  private CompletableFuture<Void> pollNode(NodeDescriptor node, List<Response> series) {
    long firstIndex = series.isEmpty() ? AFTER_ALL_SPANS : series.getLast().page().nextIndex();
    HttpRequest request =
        HttpRequest.newBuilder(
                URI.create(
                    "http://%s/spans?from=%d"
                        .formatted(
                            HostAndPort.fromParts(node.host(), node.monitoringPort()), firstIndex)))
            .timeout(REQUEST_TIMEOUT)
            .build();
    return CompletableFuture.runAsync(
        () -> {
          try {
            long sentNanos = System.nanoTime();
            var response = http.send(request, HttpResponse.BodyHandlers.ofByteArray());
            long receivedNanos = System.nanoTime();
            if (response.statusCode() == 200) {
              SpanLog.Page page = JSON.readValue(response.body(), SpanLog.Page.class);
              series.add(new Response(sentNanos, receivedNanos, page));
            }
          } catch (IOException e) {
            // The node is killed or paused; a later poll returns the spans that it still has.
          } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
          }
        },
        Thread::startVirtualThread);
  }
}
