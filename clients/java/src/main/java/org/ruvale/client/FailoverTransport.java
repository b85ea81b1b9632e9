package org.ruvale.client;

import java.io.IOException;
import java.net.Proxy;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Sends idempotent requests to one of several equivalent servers. A paused server keeps its sockets
 * open, so while a response is pending the server is probed, and abandoned when a probe times out.
 * The Python and R clients follow the same retry rules, which docs/guides/researchers.md states.
 */
final class FailoverTransport {
  private static final Duration PROBE_INTERVAL = Duration.ofMillis(250);
  private static final Duration INITIAL_PROBE_TIMEOUT = Duration.ofMillis(600);
  private static final Duration MAX_PROBE_TIMEOUT = Duration.ofSeconds(10);
  private static final Duration RETRY_DELAY = Duration.ofMillis(200);

  /** How long to retry while every attempt fails at once, as with a closed port or a wrong CA. */
  private static final Duration MAX_OUTAGE = Duration.ofSeconds(10);

  private static final Duration MAX_IMMEDIATE_FAILURE_TIME = Duration.ofMillis(500);

  /** Refusals that describe the server that sent them, not the request. */
  static final Set<String> SERVER_FAILURE_CODES = Set.of("unavailable", "control_unavailable");

  private final HttpClient http;
  private final List<URI> servers;
  private final AtomicInteger preferredIndex;

  FailoverTransport(HttpClient http, List<URI> servers) {
    this.http = http;
    this.servers = List.copyOf(servers);
    preferredIndex = new AtomicInteger(ThreadLocalRandom.current().nextInt(servers.size()));
  }

  /** Returns a 2xx response, or throws the refusal, or the last failure at {@code deadline}. */
  HttpResponse<byte[]> send(String path, HttpRequest.Builder request, Instant deadline)
      throws IOException, InterruptedException {
    Duration probeTimeout = INITIAL_PROBE_TIMEOUT;
    Instant lastContact = Instant.now();
    Instant nextRoundStart = lastContact;
    int index = preferredIndex.get();
    boolean hasAbandonedCopy = false;
    String lastRefusal = "";
    for (int attempt = 1; ; attempt++) {
      URI server = servers.get(index);
      Instant attemptStart = Instant.now();
      try {
        HttpResponse<byte[]> response =
            sendWithProbes(request.uri(server.resolve(path)).build(), probeTimeout, deadline);
        if (response.statusCode() / 100 != 2) {
          throw RefusalException.fromResponse(response);
        }
        return response;
      } catch (IOException failure) {
        if (failure instanceof RefusalException refusal
            && !SERVER_FAILURE_CODES.contains(refusal.getCode())) {
          // The ledger does not record this refusal, so it would admit a late copy.
          throw hasAbandonedCopy && refusal.isOverloaded() && !refusal.getProblem().has("debited")
              ? refusal.markOutcomeUnknown()
              : refusal;
        }
        Instant now = Instant.now();
        if (failure instanceof RefusalException refusal) {
          lastContact = now;
          hasAbandonedCopy = true;
          lastRefusal = server + " refused with " + refusal.getMessage() + "; then ";
          nextRoundStart = getLater(nextRoundStart, now.plus(refusal.getRetryDelay()));
        } else if (now.isAfter(attemptStart.plus(MAX_IMMEDIATE_FAILURE_TIME))) {
          lastContact = now;
          hasAbandonedCopy = true;
        }
        Instant nextAttemptStart = now;
        if (attempt % servers.size() == 0) {
          nextAttemptStart = getLater(nextRoundStart, now.plus(RETRY_DELAY));
        }
        if (nextAttemptStart.isAfter(deadline) || now.isAfter(lastContact.plus(MAX_OUTAGE))) {
          throw failure instanceof RefusalException
              ? failure
              : describeOutage(server, lastRefusal, failure);
        }
        Thread.sleep(Duration.between(now, nextAttemptStart));
      }
      int nextIndex = (index + 1) % servers.size();
      preferredIndex.compareAndSet(index, nextIndex);
      index = nextIndex;
      if (attempt % servers.size() == 0) {
        probeTimeout =
            probeTimeout.compareTo(MAX_PROBE_TIMEOUT) < 0
                ? probeTimeout.multipliedBy(2)
                : probeTimeout;
      }
    }
  }

  private static Instant getLater(Instant first, Instant second) {
    return first.isAfter(second) ? first : second;
  }

  private IOException describeOutage(URI server, String prefix, IOException failure) {
    boolean isProxied =
        http.proxy().stream()
            .flatMap(selector -> selector.select(server).stream())
            .anyMatch(proxy -> proxy.type() != Proxy.Type.DIRECT);
    return new IOException(
        prefix
            + "no answer from "
            + servers
            + (isProxied ? " through HTTPS_PROXY: " : ": ")
            + failure,
        failure);
  }

  private HttpResponse<byte[]> sendWithProbes(
      HttpRequest request, Duration probeTimeout, Instant deadline)
      throws IOException, InterruptedException {
    CompletableFuture<HttpResponse<byte[]>> response =
        http.sendAsync(request, HttpResponse.BodyHandlers.ofByteArray());
    HttpRequest probe =
        HttpRequest.newBuilder(request.uri().resolve("/v1/ping"))
            .HEAD()
            .timeout(probeTimeout)
            .build();
    try {
      while (Instant.now().isBefore(deadline)) {
        try {
          return response.get(PROBE_INTERVAL.toMillis(), TimeUnit.MILLISECONDS);
        } catch (TimeoutException e) {
          CompletableFuture.anyOf(
                  response, http.sendAsync(probe, HttpResponse.BodyHandlers.discarding()))
              .get();
        }
      }
      throw new IOException("timeout");
    } catch (ExecutionException e) {
      throw e.getCause() instanceof IOException failure ? failure : new IOException(e.getCause());
    } finally {
      response.cancel(true);
    }
  }
}
