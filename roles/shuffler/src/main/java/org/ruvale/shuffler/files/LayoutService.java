package org.ruvale.shuffler.files;

import com.google.protobuf.ByteString;
import io.grpc.Status;
import io.grpc.stub.ServerCallStreamObserver;
import io.grpc.stub.StreamObserver;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import org.ruvale.protocol.wire.LayoutServiceGrpc;
import org.ruvale.protocol.wire.ShufflerFileChunk;
import org.ruvale.protocol.wire.ShufflerFileRequest;
import org.ruvale.storage.MappedFile;

/** Streams verified files to aggregators, which learn the digests of layout files only. */
public final class LayoutService extends LayoutServiceGrpc.LayoutServiceImplBase {
  private static final int CHUNK_BYTES = 1 << 20;

  private final ShufflerFiles files;

  public LayoutService(ShufflerFiles files) {
    this.files = files;
  }

  @Override
  public void fetchLayoutFile(
      ShufflerFileRequest request, StreamObserver<ShufflerFileChunk> observer) {
    try {
      FileStream stream =
          new FileStream(
              files.mapFile(request.getDigest()),
              (ServerCallStreamObserver<ShufflerFileChunk>) observer);
      stream.observer.setOnCancelHandler(stream::closeFile);
      stream.observer.setOnReadyHandler(stream::sendChunks);
    } catch (IOException | IllegalArgumentException e) {
      observer.onError(Status.NOT_FOUND.withDescription(e.getMessage()).asRuntimeException());
    }
  }

  /** Sends a file as fast as the client reads it. gRPC serializes the calls to its methods. */
  private static final class FileStream {
    private final MappedFile file;
    private final ServerCallStreamObserver<ShufflerFileChunk> observer;
    private long offset;
    private boolean closed;

    FileStream(MappedFile file, ServerCallStreamObserver<ShufflerFileChunk> observer) {
      this.file = file;
      this.observer = observer;
    }

    void sendChunks() {
      while (!closed && observer.isReady()) {
        MemorySegment payload = file.getPayload();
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
        file.close();
      }
    }
  }
}
