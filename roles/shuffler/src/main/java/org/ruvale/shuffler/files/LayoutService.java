package org.ruvale.shuffler.files;

import static java.util.Objects.requireNonNull;

import com.google.common.util.concurrent.Striped;
import com.google.protobuf.ByteString;
import io.grpc.Status;
import io.grpc.stub.ServerCallStreamObserver;
import io.grpc.stub.StreamObserver;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.file.NoSuchFileException;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.Lock;
import org.ruvale.layout.LayoutFileSource;
import org.ruvale.storage.MappedFile;
import org.ruvale.wire.LayoutServiceGrpc;
import org.ruvale.wire.ShufflerFileChunk;
import org.ruvale.wire.ShufflerFileRequest;
import org.ruvale.wire.ShufflerRangesRequest;

/** Streams verified files to aggregators, which learn the digests of layout files only. */
public final class LayoutService extends LayoutServiceGrpc.LayoutServiceImplBase {
  /** Small enough to arrive within a client's idle timeout while many clients share a link. */
  private static final int CHUNK_BYTES = 128 << 10;

  /** Mapping a file verifies all of it, so the requests for its ranges share one mapping. */
  private static final Executor MAPPING_EXPIRY =
      CompletableFuture.delayedExecutor(10, TimeUnit.SECONDS, Thread::startVirtualThread);

  private final ShufflerFiles files;
  private final Map<ByteString, MappedFile> recentMappings = new ConcurrentHashMap<>();
  private final Striped<Lock> mappingLocks = Striped.lazyWeakLock(1024);

  public LayoutService(ShufflerFiles files) {
    this.files = files;
  }

  @Override
  public void fetchLayoutFile(
      ShufflerFileRequest request, StreamObserver<ShufflerFileChunk> observer) {
    try {
      MappedFile file = mapOwnFile(request.getDigest());
      new FileStream(file.getPayload(), file::close, observer).startSending();
    } catch (IOException | IllegalArgumentException e) {
      sendFailure(observer, request.getDigest(), e);
    }
  }

  @Override
  public void fetchLayoutRanges(
      ShufflerRangesRequest request, StreamObserver<ShufflerFileChunk> observer) {
    try {
      new FileStream(MemorySegment.ofArray(readRanges(request)), () -> {}, observer).startSending();
    } catch (IOException | IllegalArgumentException e) {
      sendFailure(observer, request.getDigest(), e);
    }
  }

  private byte[] readRanges(ShufflerRangesRequest request) throws IOException {
    ByteString digest = request.getDigest();
    Lock lock = mappingLocks.get(digest);
    lock.lock();
    try {
      MappedFile file = recentMappings.get(digest);
      if (file == null) {
        file = mapOwnFile(digest);
        recentMappings.put(digest, file);
        MAPPING_EXPIRY.execute(() -> closeMapping(digest));
      }
      return LayoutFileSource.copyRanges(file.getPayload(), request);
    } finally {
      lock.unlock();
    }
  }

  /** Refuses a file of other shufflers, which the client then asks. */
  private MappedFile mapOwnFile(ByteString digest) throws IOException {
    String name = ShufflerFiles.getFileName(digest);
    if (!files.containsFile(digest)
        && !files.listOwners(name, Duration.ZERO).contains(files.getPool().getSelfName())) {
      throw new NoSuchFileException(name);
    }
    return files.mapFile(digest);
  }

  private void closeMapping(ByteString digest) {
    Lock lock = mappingLocks.get(digest);
    lock.lock();
    try {
      requireNonNull(recentMappings.remove(digest)).close();
    } finally {
      lock.unlock();
    }
  }

  /** NOT_FOUND from all shufflers ends a paid query, so a read error must not give it. */
  private void sendFailure(StreamObserver<?> observer, ByteString digest, Exception cause) {
    Status status = Status.INVALID_ARGUMENT;
    if (cause instanceof IOException) {
      status = files.isLocalCopyLost(digest) ? Status.NOT_FOUND : Status.UNAVAILABLE;
    }
    observer.onError(status.withDescription(cause.getMessage()).asRuntimeException());
  }

  /** Sends a file as fast as the client reads it. gRPC serializes the calls to its methods. */
  private static final class FileStream {
    private final MemorySegment payload;
    private final Runnable releasePayload;
    private final ServerCallStreamObserver<ShufflerFileChunk> observer;
    private long offset;
    private boolean closed;

    FileStream(
        MemorySegment payload,
        Runnable releasePayload,
        StreamObserver<ShufflerFileChunk> observer) {
      this.payload = payload;
      this.releasePayload = releasePayload;
      this.observer = (ServerCallStreamObserver<ShufflerFileChunk>) observer;
    }

    void startSending() {
      observer.setOnCancelHandler(this::closeFile);
      observer.setOnReadyHandler(this::sendChunks);
    }

    void sendChunks() {
      while (!closed && observer.isReady()) {

        long size = Math.min(CHUNK_BYTES, payload.byteSize() - offset);
        ByteString content = ByteString.copyFrom(payload.asSlice(offset, size).asByteBuffer());
        observer.onNext(ShufflerFileChunk.newBuilder().setContent(content).build());
        offset += size;
        if (offset == payload.byteSize()) {
          closeFile();
          observer.onCompleted();
        }
      }
    }

    void closeFile() {
      if (!closed) {
        closed = true;
        releasePayload.run();
      }
    }
  }
}
