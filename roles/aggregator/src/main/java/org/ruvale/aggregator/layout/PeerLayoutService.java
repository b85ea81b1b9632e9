package org.ruvale.aggregator.layout;

import com.google.protobuf.UnsafeByteOperations;
import io.grpc.Status;
import io.grpc.stub.StreamObserver;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import org.ruvale.config.Role;
import org.ruvale.rpc.AccessPolicy;
import org.ruvale.rpc.ResponseStreams;
import org.ruvale.security.Principal;
import org.ruvale.wire.LayoutServiceGrpc;
import org.ruvale.wire.ShufflerFileChunk;
import org.ruvale.wire.ShufflerFileRequest;
import org.ruvale.wire.ShufflerRangesRequest;

/**
 * Serves this worker's stored layout files to its operator's other workers, as a shuffler does, and
 * to a shuffler that has lost them.
 */
final class PeerLayoutService extends LayoutServiceGrpc.LayoutServiceImplBase {
  private static final int CHUNK_BYTES = 128 << 10;

  private final StoredLayouts files;

  private interface FileRead {
    byte[] readBytes() throws IOException;
  }

  PeerLayoutService(StoredLayouts files) {
    this.files = files;
  }

  static AccessPolicy createAccessPolicy(Principal self) {
    return new AccessPolicy()
        .allow(LayoutServiceGrpc.getFetchLayoutFileMethod(), Role.SHUFFLER)
        .allowPeers(LayoutServiceGrpc.getFetchLayoutFileMethod(), self)
        .allowPeers(LayoutServiceGrpc.getFetchLayoutRangesMethod(), self);
  }

  @Override
  public void fetchLayoutFile(
      ShufflerFileRequest request, StreamObserver<ShufflerFileChunk> observer) {
    sendBytes(() -> files.readStoredFile(request.getDigest()), observer);
  }

  @Override
  public void fetchLayoutRanges(
      ShufflerRangesRequest request, StreamObserver<ShufflerFileChunk> observer) {
    sendBytes(() -> files.readStoredRanges(request), observer);
  }

  private static void sendBytes(FileRead read, StreamObserver<ShufflerFileChunk> observer) {
    ResponseStreams.sendResponses(
        observer,
        Thread::startVirtualThread,
        sink -> {
          byte[] bytes;
          try {
            bytes = read.readBytes();
          } catch (IOException e) {
            Status status =
                e instanceof NoSuchFileException ? Status.NOT_FOUND : Status.UNAVAILABLE;
            throw status.withCause(e).asRuntimeException();
          }
          for (int offset = 0; offset < bytes.length; offset += CHUNK_BYTES) {
            int length = Math.min(CHUNK_BYTES, bytes.length - offset);
            sink.accept(
                ShufflerFileChunk.newBuilder()
                    .setContent(UnsafeByteOperations.unsafeWrap(bytes, offset, length))
                    .build());
          }
        });
  }
}
