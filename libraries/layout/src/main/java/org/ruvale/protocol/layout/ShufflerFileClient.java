package org.ruvale.protocol.layout;

import com.google.protobuf.ByteString;
import io.grpc.Channel;
import io.grpc.Context;
import io.grpc.Status;
import io.grpc.StatusException;
import io.grpc.stub.BlockingClientCall;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.file.NoSuchFileException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Supplier;
import org.ruvale.protocol.wire.LayoutServiceGrpc;
import org.ruvale.protocol.wire.ShufflerFileChunk;
import org.ruvale.protocol.wire.ShufflerFileRequest;

/**
 * Fetches files from any shuffler that has them. A shuffler that stays silent is skipped after a
 * short timeout, and the shuffler that answered last is asked first. Thread-safe.
 */
public final class ShufflerFileClient implements LayoutFileSource {
  /** The limit on the silence before each chunk, for each pass over the shufflers. */
  private static final List<Duration> IDLE_TIMEOUTS =
      List.of(Duration.ofMillis(500), Duration.ofSeconds(5));

  private final Supplier<? extends List<? extends Channel>> shufflerChannels;
  private volatile int preferredIndex;

  public ShufflerFileClient(Supplier<? extends List<? extends Channel>> shufflerChannels) {
    this.shufflerChannels = shufflerChannels;
  }

  /** Throws {@link NoSuchFileException} if every shuffler answers that it lacks the file. */
  @Override
  public byte[] readFile(ByteString digest) throws IOException {
    List<? extends Channel> channels = shufflerChannels.get();
    IOException failure =
        new IOException(
            "No shuffler served file " + HexFormat.of().formatHex(digest.toByteArray()));
    int firstIndex = preferredIndex;
    int notFoundCount = 0;
    for (Duration idleTimeout : IDLE_TIMEOUTS) {
      for (int attempt = 0; attempt < channels.size(); attempt++) {
        int index = (firstIndex + attempt) % channels.size();
        try {
          byte[] content = fetchFile(channels.get(index), digest, idleTimeout);
          if (LayoutFileSource.computeDigest(content).equals(digest)) {
            preferredIndex = index;
            return content;
          }
          failure.addSuppressed(new IOException("Digest mismatch from shuffler " + index));
        } catch (StatusException | TimeoutException e) {
          failure.addSuppressed(e);
          notFoundCount += Status.fromThrowable(e).getCode() == Status.Code.NOT_FOUND ? 1 : 0;
        } catch (InterruptedException e) {
          Thread.currentThread().interrupt();
          throw new InterruptedIOException("Interrupted while fetching a layout file");
        }
      }
    }
    throw notFoundCount == IDLE_TIMEOUTS.size() * channels.size()
        ? new NoSuchFileException(failure.getMessage())
        : failure;
  }

  private static byte[] fetchFile(Channel channel, ByteString digest, Duration idleTimeout)
      throws StatusException, TimeoutException, InterruptedException {
    // Several requests can wait for one cached file, so the first one's deadline must not apply.
    Context previousContext = Context.ROOT.attach();
    BlockingClientCall<?, ShufflerFileChunk> call;
    try {
      call =
          LayoutServiceGrpc.newBlockingV2Stub(channel)
              .fetchLayoutFile(ShufflerFileRequest.newBuilder().setDigest(digest).build());
    } finally {
      Context.ROOT.detach(previousContext);
    }
    try {
      List<ByteString> parts = new ArrayList<>();
      ShufflerFileChunk chunk;
      while ((chunk = call.read(idleTimeout.toMillis(), TimeUnit.MILLISECONDS)) != null) {
        parts.add(chunk.getContent());
      }
      return ByteString.copyFrom(parts).toByteArray();
    } catch (TimeoutException | InterruptedException e) {
      call.cancel("No chunk within " + idleTimeout, e);
      throw e;
    }
  }
}
