package org.ruvale.layout;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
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
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.ruvale.wire.LayoutServiceGrpc;
import org.ruvale.wire.ShufflerFileChunk;
import org.ruvale.wire.ShufflerFileRequest;
import org.ruvale.wire.ShufflerRangesRequest;

/**
 * Fetches files from any shuffler that has them. A shuffler that sends nothing is skipped after a
 * short timeout, and the shuffler that last served the file, or else any file, is asked first.
 * Thread-safe.
 */
public final class ShufflerFileClient implements LayoutFileSource {
  /** The timeout for each chunk, for each pass over the shufflers. */
  private static final List<Duration> IDLE_TIMEOUTS =
      List.of(Duration.ofMillis(500), Duration.ofSeconds(5));

  private final Supplier<? extends List<? extends Channel>> shufflerChannels;

  /** Starts at random, so that the clients spread over the shufflers. */
  private volatile int preferredIndex = ThreadLocalRandom.current().nextInt(1 << 16);

  private final Cache<ByteString, Integer> indexesByDigest =
      CacheBuilder.newBuilder().maximumSize(256).build();

  private interface FileCall {
    BlockingClientCall<?, ShufflerFileChunk> startCall(
        LayoutServiceGrpc.LayoutServiceBlockingV2Stub stub);
  }

  public ShufflerFileClient(Supplier<? extends List<? extends Channel>> shufflerChannels) {
    this.shufflerChannels = shufflerChannels;
  }

  /** Throws {@link NoSuchFileException} if every shuffler answers that it lacks the file. */
  @Override
  public byte[] readFile(ByteString digest) throws IOException {
    ShufflerFileRequest request = ShufflerFileRequest.newBuilder().setDigest(digest).build();
    return readFromAnyShuffler(
        digest,
        stub -> stub.fetchLayoutFile(request),
        content -> LayoutFileSource.computeDigest(content).equals(digest));
  }

  /** The shuffler verifies the file, since a range has no digest. Throws like {@link #readFile}. */
  @Override
  public byte[] readRanges(ShufflerRangesRequest request) throws IOException {
    return readFromAnyShuffler(
        request.getDigest(), stub -> stub.fetchLayoutRanges(request), _ -> true);
  }

  private byte[] readFromAnyShuffler(
      ByteString digest, FileCall fileCall, Predicate<byte[]> isIntact) throws IOException {
    List<? extends Channel> channels = shufflerChannels.get();
    IOException failure =
        new IOException(
            "No shuffler served file " + HexFormat.of().formatHex(digest.toByteArray()));
    int firstIndex = indexesByDigest.asMap().getOrDefault(digest, preferredIndex);
    int notFoundCount = 0;
    for (Duration idleTimeout : IDLE_TIMEOUTS) {
      for (int attempt = 0; attempt < channels.size(); attempt++) {
        int index = (firstIndex + attempt) % channels.size();
        try {
          byte[] content = fetchFile(channels.get(index), fileCall, idleTimeout);
          if (isIntact.test(content)) {
            preferredIndex = index;
            indexesByDigest.put(digest, index);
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

  private static byte[] fetchFile(Channel channel, FileCall fileCall, Duration idleTimeout)
      throws StatusException, TimeoutException, InterruptedException {
    // Several requests can wait for one cached file, so the first one's deadline must not apply.
    Context previousContext = Context.ROOT.attach();
    BlockingClientCall<?, ShufflerFileChunk> call;
    try {
      call = fileCall.startCall(LayoutServiceGrpc.newBlockingV2Stub(channel));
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
