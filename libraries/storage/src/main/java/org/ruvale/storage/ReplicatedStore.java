package org.ruvale.storage;

import com.google.common.hash.HashCode;
import com.google.common.util.concurrent.Striped;
import com.google.protobuf.ByteString;
import io.grpc.BindableService;
import io.grpc.Channel;
import io.grpc.Context;
import io.grpc.Metadata;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletionService;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.Lock;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.ruvale.wire.StorageCopyRequest;
import org.ruvale.wire.StorageReadRequest;
import org.ruvale.wire.StorageReadResponse;
import org.ruvale.wire.StorageServiceGrpc;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A file store whose files are copied to peers, and repaired from them. The caller keeps the list
 * of names and digests, in control. Thread-safe.
 */
public final class ReplicatedStore {
  private static final Logger LOGGER = LoggerFactory.getLogger(ReplicatedStore.class);
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(10);
  private static final long MIN_COPY_BYTES_PER_SECOND = 5 << 20;

  private final FileStore localStore;
  private final String nodeName;
  private final Supplier<Map<String, Channel>> peers;
  private final Striped<Lock> repairLocks = Striped.lazyWeakLock(1024);

  /**
   * Creates a store for the node {@code nodeName}.
   *
   * @param peers supplies the channels to the other nodes that keep these files, by node name
   */
  public ReplicatedStore(
      FileStore localStore, String nodeName, Supplier<Map<String, Channel>> peers) {
    this.localStore = localStore;
    this.nodeName = nodeName;
    this.peers = peers;
  }

  public FileStore getLocalStore() {
    return localStore;
  }

  /** Returns the service for peers. Register it so that only peers may call it. */
  public BindableService createService() {
    return createService(_ -> {});
  }

  /**
   * Like {@link #createService()}; {@code beforeCopy} gets the name of each file that a peer sends.
   */
  public BindableService createService(Consumer<String> beforeCopy) {
    return new StorageService(this, beforeCopy);
  }

  /**
   * Asks every peer to copy a local file, and returns once one has made it durable: then two copies
   * exist. A paused peer delays nothing while another responds. Idempotent, so calling it again
   * restores a lost copy.
   *
   * @throws IOException if no peer made a copy; its cause is the last peer's gRPC status
   */
  public void replicate(StoredFile file) throws IOException, InterruptedException {
    CompletionService<Boolean> copies = new ExecutorCompletionService<>(Thread::startVirtualThread);
    Map<String, Channel> channels = peers.get();
    channels.values().forEach(channel -> copies.submit(() -> requestCopy(file, channel), true));
    Throwable failure = null;
    for (int index = 0; index < channels.size(); index++) {
      try {
        copies.take().get();
        return;
      } catch (ExecutionException e) {
        failure = e.getCause();
      }
    }
    throw new IOException(
        "No peer of %s stored a copy of %s: %s".formatted(channels.keySet(), file.name(), failure),
        failure);
  }

  /** Returns whether a peer's full disk caused {@code failure}, of a copy to that peer. */
  public static boolean isPeerDiskFull(Throwable failure) {
    Metadata trailers = Status.trailersFromThrowable(failure);
    return trailers != null && trailers.containsKey(StorageService.DISK_FULL_TRAILER);
  }

  /**
   * Returns once the given peer holds a verified, durable copy of a local file.
   *
   * @throws StatusRuntimeException if the peer is unreachable or its disk is full
   */
  public void requestCopy(StoredFile file, Channel peer) {
    long timeoutSeconds = CALL_TIMEOUT.toSeconds() + file.size() / MIN_COPY_BYTES_PER_SECOND;
    StorageServiceGrpc.newBlockingStub(peer)
        .withDeadlineAfter(timeoutSeconds, TimeUnit.SECONDS)
        .copyFile(
            StorageCopyRequest.newBuilder()
                .setName(file.name())
                .setDigest(ByteString.copyFrom(file.digest().asBytes()))
                .setSourceNode(nodeName)
                .build());
  }

  /** Maps a file, after fetching it from a peer if it is missing, corrupt or has another digest. */
  public MappedFile map(String name, HashCode digest, FileFormat format) throws IOException {
    return map(name, digest::equals, format);
  }

  /** As {@link #map(String, HashCode, FileFormat)}, for a caller that keeps keyed digests. */
  public MappedFile map(String name, Predicate<HashCode> isExpectedDigest, FileFormat format)
      throws IOException {
    return mapOrFetch(name, isExpectedDigest, "").requireFormat(format);
  }

  /** As {@link #map(String, HashCode, FileFormat)}, for a file with several valid versions. */
  public MappedFile mapMatching(String name, Predicate<MappedFile> isExpected, FileFormat format)
      throws IOException {
    return mapOrFetchMatching(name, isExpected, "").requireFormat(format);
  }

  /** Verifies a file, and fetches it from a peer if necessary. */
  public StoredFile repair(String name, HashCode digest) throws IOException {
    try (MappedFile file = mapOrFetch(name, digest::equals, "")) {
      return file.getFile();
    }
  }

  MappedFile mapOrFetch(String name, Predicate<HashCode> isExpectedDigest, String preferredPeer)
      throws IOException {
    return mapOrFetchMatching(
        name, file -> isExpectedDigest.test(file.getFile().digest()), preferredPeer);
  }

  private MappedFile mapOrFetchMatching(
      String name, Predicate<MappedFile> isExpected, String preferredPeer) throws IOException {
    Lock lock = repairLocks.get(name);
    lock.lock();
    try {
      try {
        return requireMatch(FileStore.mapPath(name, localStore.getPath(name)), isExpected);
      } catch (CorruptFileException e) {
        LOGGER.warn("Repairing from a peer: {}", e.getMessage());
      } catch (NoSuchFileException e) {
        LOGGER.debug("Fetching missing file {} from a peer", name);
      }
      return fetchFromPeers(name, isExpected, preferredPeer);
    } finally {
      lock.unlock();
    }
  }

  private MappedFile fetchFromPeers(
      String name, Predicate<MappedFile> isExpected, String preferredPeer) throws IOException {
    List<Map.Entry<String, Channel>> candidates = new ArrayList<>(peers.get().entrySet());
    candidates.sort(Comparator.comparing(peer -> !peer.getKey().equals(preferredPeer)));
    List<String> failures = new ArrayList<>();
    for (Map.Entry<String, Channel> peer : candidates) {
      try {
        return fetchFile(name, isExpected, peer.getValue());
      } catch (StatusRuntimeException | CorruptFileException e) {
        failures.add(peer.getKey() + ": " + e.getMessage());
      }
    }
    throw new IOException("No peer supplied an intact copy of " + name + ": " + failures);
  }

  private MappedFile fetchFile(String name, Predicate<MappedFile> isExpected, Channel peer)
      throws IOException {
    // A copy outlives the deadline of the call that caused it, so that a retry finds it finished.
    Context context = Context.current().fork();
    Context previous = context.attach();
    try (TemporaryFile file = localStore.createTemporaryFile()) {
      long offset = 0;
      StorageReadResponse response;
      do {
        response =
            StorageServiceGrpc.newBlockingStub(peer)
                .withDeadlineAfter(CALL_TIMEOUT)
                .readFile(StorageReadRequest.newBuilder().setName(name).setOffset(offset).build());
        response.getData().writeTo(file);
        offset += response.getData().size();
      } while (offset < response.getFileSize() && !response.getData().isEmpty());
      MappedFile mapped = requireMatch(FileStore.mapPath(name, file.getPath()), isExpected);
      try {
        file.moveTo(localStore.getPath(name));
      } catch (IOException e) {
        mapped.close();
        throw e;
      }
      return mapped;
    } finally {
      context.detach(previous);
    }
  }

  private static MappedFile requireMatch(MappedFile file, Predicate<MappedFile> isExpected)
      throws CorruptFileException {
    if (!isExpected.test(file)) {
      file.close();
      throw new CorruptFileException(file.getFile().name(), "its digest is not the expected one");
    }
    return file;
  }
}
