package org.ruvale.storage;

import com.google.common.hash.HashCode;
import com.google.protobuf.UnsafeByteOperations;
import io.grpc.Metadata;
import io.grpc.Status;
import io.grpc.stub.StreamObserver;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import org.ruvale.wire.StorageCopyRequest;
import org.ruvale.wire.StorageCopyResponse;
import org.ruvale.wire.StorageReadRequest;
import org.ruvale.wire.StorageReadResponse;
import org.ruvale.wire.StorageServiceGrpc;

/** Serves the peers of a {@link ReplicatedStore}. */
final class StorageService extends StorageServiceGrpc.StorageServiceImplBase {
  /** Tells a full disk from the limits that gRPC itself reports as {@code RESOURCE_EXHAUSTED}. */
  static final Metadata.Key<String> DISK_FULL_TRAILER =
      Metadata.Key.of("ruvale-disk-full", Metadata.ASCII_STRING_MARSHALLER);

  private static final int READ_BYTES = 2_000_000;

  private final ReplicatedStore store;
  private final Consumer<String> beforeCopy;

  StorageService(ReplicatedStore store, Consumer<String> beforeCopy) {
    this.store = store;
    this.beforeCopy = beforeCopy;
  }

  @Override
  public void readFile(StorageReadRequest request, StreamObserver<StorageReadResponse> observer) {
    sendResponse(observer, () -> readRange(request));
  }

  @Override
  public void copyFile(StorageCopyRequest request, StreamObserver<StorageCopyResponse> observer) {
    sendResponse(
        observer,
        () -> {
          HashCode digest = HashCode.fromBytes(request.getDigest().toByteArray());
          beforeCopy.accept(request.getName());
          store.mapOrFetch(request.getName(), digest::equals, request.getSourceNode()).close();
          // The file may stem from a process that crashed between its rename and directory sync.
          store.getLocalStore().syncDirectory();
          return StorageCopyResponse.getDefaultInstance();
        });
  }

  private StorageReadResponse readRange(StorageReadRequest request) throws IOException {
    try (RandomAccessFile file =
        new RandomAccessFile(store.getLocalStore().getPath(request.getName()).toFile(), "r")) {
      byte[] data = new byte[Math.clamp(file.length() - request.getOffset(), 0, READ_BYTES)];
      file.seek(request.getOffset());
      file.readFully(data);
      return StorageReadResponse.newBuilder()
          .setData(UnsafeByteOperations.unsafeWrap(data))
          .setFileSize(file.length())
          .build();
    }
  }

  private static <T> void sendResponse(StreamObserver<T> observer, Callable<T> createResponse) {
    try {
      observer.onNext(createResponse.call());
      observer.onCompleted();
    } catch (Exception e) {
      Status status =
          switch (e) {
            case FileNotFoundException _ -> Status.NOT_FOUND;
            case DiskFullException _ -> Status.RESOURCE_EXHAUSTED;
            case IllegalArgumentException _ -> Status.INVALID_ARGUMENT;
            default -> Status.UNAVAILABLE;
          };
      var trailers = new Metadata();
      if (e instanceof DiskFullException) {
        trailers.put(DISK_FULL_TRAILER, "true");
      }
      observer.onError(status.withDescription(e.getMessage()).asRuntimeException(trailers));
    }
  }
}
