package org.ruvale.shuffler.runtime;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.google.common.cache.Cache;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Maps;
import com.google.common.collect.Multimaps;
import com.google.common.hash.Hashing;
import io.grpc.BindableService;
import io.grpc.CallOptions;
import io.grpc.Channel;
import io.grpc.MethodDescriptor;
import io.grpc.ServerServiceDefinition;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import io.grpc.stub.ClientCalls;
import io.grpc.stub.ServerCalls;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.ruvale.node.TaskGroup;
import org.ruvale.wire.ShufflerTaskServiceGrpc;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs tasks on the live shufflers, this one included. A task on a file goes to the file's first
 * live owner, and any other task to the shufflers in turn. Thread-safe.
 */
public final class ShufflerPool {
  private static final Logger LOGGER = LoggerFactory.getLogger(ShufflerPool.class);

  /** For a shuffler that answers pings but makes no progress. */
  private static final Duration CALL_TIMEOUT = Duration.ofMinutes(10);

  private final String selfName;
  private final Supplier<List<String>> peerNames;
  private final UnaryOperator<String> getOrganization;
  private final HealthMonitor health;
  private final Map<MethodDescriptor<?, ?>, TaskGroup.Task<?, ?>> handlers =
      new ConcurrentHashMap<>();
  private final ServerServiceDefinition.Builder service =
      ServerServiceDefinition.builder(ShufflerTaskServiceGrpc.SERVICE_NAME);
  private final Set<Cache<?, ?>> caches = ConcurrentHashMap.newKeySet();

  /** The response of one shuffler, for those of a call's files that it owns. */
  public record OwnerResponse<F, R>(List<F> files, R response) {}

  /** {@code getOrganization} returns the organization of the shuffler with a name. */
  public ShufflerPool(
      String selfName,
      Supplier<List<String>> peerNames,
      UnaryOperator<String> getOrganization,
      HealthMonitor health) {
    this.getOrganization = getOrganization;
    this.selfName = selfName;
    this.peerNames = peerNames;
    this.health = health;
  }

  public String getSelfName() {
    return selfName;
  }

  /**
   * Sets the code that runs {@code method} on this shuffler. Call it before {@link #createService}.
   */
  public <Q, R> void registerHandler(MethodDescriptor<Q, R> method, TaskGroup.Task<Q, R> handler) {
    handlers.put(method, handler);
    service.addMethod(
        method,
        ServerCalls.asyncUnaryCall((request, observer) -> {
          try {
            observer.onNext(handler.runTask(request));
            observer.onCompleted();
          } catch (IOException | InterruptedException | RuntimeException e) {
            observer.onError(Status.ABORTED.withDescription(e.toString()).asRuntimeException());
          }
        }));
  }

  public BindableService createService() {
    return service::build;
  }

  /** Returns {@code cache}, which {@link #evictExpiredEntries} cleans from now on. */
  public <K, V> Cache<K, V> registerCache(Cache<K, V> cache) {
    caches.add(cache);
    return cache;
  }

  /** Frees the expired entries of the handlers' caches, which an idle cache would keep. */
  public void evictExpiredEntries() {
    caches.forEach(Cache::cleanUp);
  }

  /** Returns the live shufflers, with this one last. */
  public List<String> listLiveShufflers() {
    return listShufflers(Duration.ZERO);
  }

  /** Returns the live shuffler whose turn is the task with {@code taskIndex}. */
  public String selectShuffler(int taskIndex) {
    List<String> shufflers = listLiveShufflers();
    return shufflers.get(taskIndex % shufflers.size());
  }

  /**
   * Orders the shufflers that have been down for {@code maxDowntime} at most, by rendezvous
   * hashing, but with those of the first one's organization last. The first two own the file, so it
   * survives the loss of an organization, and a shuffler that joins or leaves moves few files.
   */
  public List<String> rankShufflers(String fileName, Duration maxDowntime) {
    List<String> ranked = new ArrayList<>(listShufflers(maxDowntime));
    ranked.sort(Comparator.comparingLong(name -> hashRendezvous(name, fileName)));
    String organization = getOrganization.apply(ranked.getFirst());
    ranked
        .subList(1, ranked.size())
        .sort(Comparator.comparing(name -> getOrganization.apply(name).equals(organization)));
    return ranked;
  }

  /** Returns the value by which the nodes that could store a file are ordered. */
  public static long hashRendezvous(String node, String fileName) {
    return Hashing.murmur3_128().hashString(node + "/" + fileName, UTF_8).asLong();
  }

  /** Runs a task on {@code shuffler}, or on this one if that fails. */
  public <Q, R> R runTask(String shuffler, MethodDescriptor<Q, R> method, Q request)
      throws IOException, InterruptedException {
    if (!shuffler.equals(selfName)) {
      try {
        return callShuffler(shuffler, method, request);
      } catch (StatusRuntimeException e) {
        logFailure(shuffler, method, e);
      }
    }
    return callShuffler(selfName, method, request);
  }

  /** Runs a task on one file; see {@link #callOwners}. */
  public <Q, R> R callOwner(String fileName, MethodDescriptor<Q, R> method, Q request)
      throws IOException, InterruptedException {
    return callOwners(List.of(fileName), name -> name, method, _ -> request).getFirst().response();
  }

  /**
   * Runs one task on each first live owner of {@code files}, concurrently. The files of an
   * unreachable shuffler go to their next owners. A task that throws is repeated on this shuffler,
   * so that the caller gets the original exception.
   */
  public <F, Q, R> List<OwnerResponse<F, R>> callOwners(
      List<F> files,
      Function<F, String> getFileName,
      MethodDescriptor<Q, R> method,
      Function<List<F>, Q> createRequest)
      throws IOException, InterruptedException {
    List<OwnerResponse<F, R>> responses = new ArrayList<>();
    Set<String> failedShufflers = new HashSet<>();
    List<F> pendingFiles = new ArrayList<>(files);
    while (!pendingFiles.isEmpty()) {
      ListMultimap<String, F> filesByOwner =
          Multimaps.index(
              pendingFiles,
              file ->
                  rankShufflers(getFileName.apply(file), Duration.ZERO).stream()
                      .filter(name -> !failedShufflers.contains(name))
                      .findFirst()
                      .orElseThrow());
      pendingFiles.clear();
      try (TaskGroup tasks = new TaskGroup()) {
        Map<String, Future<R>> calls =
            Maps.toMap(
                filesByOwner.keySet(),
                owner ->
                    tasks.startTask(() ->
                        callShuffler(owner, method, createRequest.apply(filesByOwner.get(owner)))));
        for (Map.Entry<String, Future<R>> call : calls.entrySet()) {
          String owner = call.getKey();
          List<F> ownedFiles = filesByOwner.get(owner);
          try {
            responses.add(new OwnerResponse<>(ownedFiles, TaskGroup.awaitResult(call.getValue())));
          } catch (StatusRuntimeException e) {
            if (owner.equals(selfName)) {
              throw e;
            }
            logFailure(owner, method, e);
            failedShufflers.addAll(
                e.getStatus().getCode() == Status.Code.ABORTED ? peerNames.get() : List.of(owner));
            pendingFiles.addAll(ownedFiles);
          }
        }
      }
    }
    return responses;
  }

  /** Runs a task on exactly {@code shuffler}. */
  @SuppressWarnings("unchecked") // registerHandler pairs each method with a handler of its types.
  public <Q, R> R callShuffler(String shuffler, MethodDescriptor<Q, R> method, Q request)
      throws IOException, InterruptedException {
    if (shuffler.equals(selfName)) {
      return ((TaskGroup.Task<Q, R>) requireNonNull(handlers.get(method))).runTask(request);
    }
    CallOptions options = CallOptions.DEFAULT.withDeadlineAfter(CALL_TIMEOUT);
    return callPeer(
        shuffler, channel -> ClientCalls.blockingUnaryCall(channel, method, options, request));
  }

  /** Runs the RPCs of {@code call}, which fail as soon as {@code peer} is down. */
  public <R> R callPeer(String peer, Function<Channel, R> call) {
    return health.callWhileLive(Set.of(peer), () -> call.apply(health.getChannel(peer)));
  }

  private List<String> listShufflers(Duration maxDowntime) {
    return Stream.concat(
            peerNames.get().stream()
                .filter(peer -> health.getDowntime(peer).compareTo(maxDowntime) <= 0),
            Stream.of(selfName))
        .toList();
  }

  /** Throws instead if the call failed because this thread was interrupted. */
  private static void logFailure(
      String shuffler, MethodDescriptor<?, ?> method, StatusRuntimeException e)
      throws InterruptedException {
    if (Thread.interrupted()) {
      throw new InterruptedException();
    }
    LOGGER.warn("{} failed on {}: {}", method.getBareMethodName(), shuffler, e.getMessage());
  }
}
